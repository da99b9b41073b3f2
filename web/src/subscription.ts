import { hasErrorCode, type Phone } from "@vanterra/mist";
import type { Session } from "./session.ts";

/** Reports whether the browser has dropped or replaced the subscription that `session` has stored. */
export async function hasSubscriptionChanged(session: Session, manager: PushManager): Promise<boolean> {
  const format = ({ endpoint, keys }: PushSubscriptionJSON = {}) => String([endpoint, keys?.p256dh, keys?.auth]);
  const current = await manager.getSubscription();
  return !current || format(current.toJSON()) !== format(session.data.subscription);
}

/** Gives the network a push subscription that is valid for its current key. The phone must be online. */
export async function updateSubscription(session: Session, phone: Phone, manager: PushManager): Promise<void> {
  const applicationServerKey = await phone.getVAPIDKey();
  const current = await manager.getSubscription();
  const hasCurrentKey = String(new Uint8Array(current?.options.applicationServerKey ?? new ArrayBuffer(0))) === String(applicationServerKey);
  const isGone = phone.status.isSubscriptionGone;
  if (!hasCurrentKey || isGone) await current?.unsubscribe();
  const subscription = (await manager.subscribe({ userVisibleOnly: true, applicationServerKey })).toJSON();
  await session.changeData({ subscription }); // A suspension during the upload must not restore the previous one.
  // The SDK refuses an ended subscription once, also if the browser has just issued it again.
  await phone.setPushSubscription(subscription).catch((error) => {
    if (!hasErrorCode(error, "subscription_gone")) throw error;
    return isGone ? phone.setPushSubscription(subscription) : updateSubscription(session, phone, manager);
  });
}
