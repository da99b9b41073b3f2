import type { Phone } from "@vanterra/mist";
import type { Session } from "./session.ts";

/** Gives the network a push subscription that is valid for its current key. The phone must be online. */
export async function updateSubscription(session: Session, phone: Phone, manager: PushManager): Promise<void> {
  const applicationServerKey = await phone.getVAPIDKey();
  const current = await manager.getSubscription();
  const hasCurrentKey = String(new Uint8Array(current?.options.applicationServerKey ?? new ArrayBuffer(0))) === String(applicationServerKey);
  if (!hasCurrentKey || phone.status.isSubscriptionGone) await current?.unsubscribe();
  const subscription = (await manager.subscribe({ userVisibleOnly: true, applicationServerKey })).toJSON();
  await phone.setPushSubscription(subscription);
  await session.changeData({ subscription });
}
