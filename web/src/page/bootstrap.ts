import { hasErrorCode, type Profile } from "@vanterra/mist";
import type { Member, Session } from "../session.ts";

// The site's bootstrap file is the only one that the page accepts. A pasted one could make the phone trust another network.

async function installBootstrap(profile: Profile): Promise<void> {
  const response = await fetch(BOOTSTRAP_PATH);
  await profile.installBootstrap(await response.text());
}

/** Returns a profile that trusts the site's network, and so refuses the portal links of any other. */
export async function openOrCreateProfile({ client }: Session): Promise<Profile> {
  const profile = await client.openProfile().catch((error) => {
    if (hasErrorCode(error, "no_identity")) return client.createProfile();
    throw error;
  });
  await installBootstrap(profile);
  return profile;
}

/** Brings back a phone whose portals were all replaced while it was off, provided that the browser has a newer build. */
export function installBootstrapOnceUnreachable({ profile, phone }: Member): void {
  const installed = new AbortController();
  phone.on(
    "status",
    ({ errorCode }) => {
      if (errorCode !== "unreachable") return;
      installed.abort();
      installBootstrap(profile).catch(console.warn);
    },
    installed.signal,
  );
}
