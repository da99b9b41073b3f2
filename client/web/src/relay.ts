import { MistError } from "./errors.ts";
import type { Phone } from "./phone.ts";

/** The number of TURN servers that one offer tries. */
const maxServerCount = 3;
const credentialTimeoutMillis = 20_000;
/** Covers an allocation over TCP, five round trips, on a link whose round trip is 2 s. */
const allocationTimeoutMillis = 10_000;

export function createConnection(): RTCPeerConnection {
  return new RTCPeerConnection({ iceTransportPolicy: "relay" });
}

/** Starts a new ICE generation, and returns its offer with the first relayed candidate. The SDK would send no other. */
export async function createRelayedOffer(phone: Phone, connection: RTCPeerConnection): Promise<string> {
  for (let attempt = 0; attempt < maxServerCount; attempt++) {
    connection.restartIce();
    const offer = await allocateRelay(phone, connection);
    if (offer) return offer;
  }
  throw new MistError("no_turn_server", "no TURN server gave a relayed candidate");
}

/** Only an offer can start a new ICE generation. So if the server fails, the answer has no candidate, and a restart tries another. */
export async function createRelayedAnswer(phone: Phone, connection: RTCPeerConnection): Promise<string> {
  return (await allocateRelay(phone, connection)) ?? connection.localDescription?.sdp ?? "";
}

/** Sets the local description, and returns it once it has a relayed candidate. */
async function allocateRelay(phone: Phone, connection: RTCPeerConnection): Promise<string | undefined> {
  const iceServers = await phone.getICEServers(credentialTimeoutMillis);
  connection.setConfiguration({ ...connection.getConfiguration(), iceServers });
  await connection.setLocalDescription();
  const description = await waitForCandidate(connection);
  if (!description && connection.signalingState !== "closed") await phone.reportICEServerFailure(iceServers[0]?.urls ?? "");
  return description;
}

/**
 * Resolves to undefined if the server fails. The end of gathering does not show that by itself, because the event names no ICE
 * generation: Chromium sends it for an offer that was rolled back, while the answer is still gathering.
 */
function waitForCandidate(connection: RTCPeerConnection): Promise<string | undefined> {
  return new Promise((resolve) => {
    let hasServerError = false;
    const checkDescription = () => {
      const description = connection.localDescription?.sdp;
      if (description?.includes(" typ relay")) resolve(description);
    };
    connection.onicecandidateerror = () => {
      hasServerError = true;
    };
    connection.onicecandidate = (event) => {
      checkDescription();
      if (!event.candidate && hasServerError) resolve(undefined);
    };
    checkDescription();
    setTimeout(resolve, allocationTimeoutMillis);
  });
}
