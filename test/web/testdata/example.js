// A page that uses the package, as docs/web-sdk.md describes.
import { AudioCall, Client, EncryptedStorage, Ownership, startInWorker } from "./mist/index.js";

export async function answerCalls(bootstrap, invitationCode) {
  const ownership = await Ownership.acquire("example", { handleRequest: () => false, handleLoss: () => client.close() });
  const storage = await EncryptedStorage.open(ownership);
  const module = WebAssembly.compileStreaming(fetch("mist/mist.wasm"));
  const client = await Client.open(startInWorker(new Worker("mist/worker.js"), module), storage);

  const profile = await client.createProfile();
  await profile.installBootstrap(bootstrap);
  await profile.enroll(invitationCode);

  const phone = await profile.startPhone();
  phone.on("incoming", async (incoming) => {
    const call = await AudioCall.receive(phone, incoming);
    document.querySelector("audio").srcObject = call.remoteStream;
    call.answer();
  });
  await phone.resume();
  return profile.address;
}
