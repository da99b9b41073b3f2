import { hasErrorCode, type Profile, type Status } from "@vanterra/mist";
import type { Member, Session } from "../session.ts";

export async function fetchSiteBootstrap(): Promise<string> {
  const response = await fetch(BOOTSTRAP_PATH);
  if (!response.ok) throw new Error(`${BOOTSTRAP_PATH} has the HTTP status ${response.status}`);
  return response.text();
}

/** The site's file decides whom the phone trusts, as its scripts do. Each is installed once, so that it never replaces a later one from the user. */
async function installSiteBootstrap(session: Session, profile: Profile): Promise<void> {
  if (session.data.siteBootstrapPath === BOOTSTRAP_PATH) return;
  await profile.installBootstrap(await fetchSiteBootstrap());
  await session.changeData({ siteBootstrapPath: BOOTSTRAP_PATH });
}

/** Returns a profile that trusts the site's network, and so refuses the portal links of any other. */
export async function openOrCreateProfile(session: Session): Promise<Profile> {
  const profile = await session.client.openProfile().catch(async (error) => {
    if (!hasErrorCode(error, "no_identity")) throw error;
    await session.changeData({ siteBootstrapPath: undefined }); // A failed import has erased the previous profile.
    return session.client.createProfile();
  });
  await installSiteBootstrap(session, profile);
  await session.restorePortals(profile);
  return profile;
}

/** Brings back a phone whose portals were all replaced while it was off, provided that the browser has a newer build. */
export function installBootstrapOnceUnreachable(session: Session, { profile, phone }: Member): void {
  const installed = new AbortController();
  const handleStatus = ({ errorCode }: Status) => {
    if (errorCode !== "unreachable") return;
    installed.abort();
    installSiteBootstrap(session, profile).catch(console.warn);
  };
  phone.on("status", handleStatus, installed.signal);
}
