import { hasSameKey, type Peer } from "@vanterra/mist";
import type { Member, Session } from "../session.ts";
import type { View } from "./view.ts";

/** What the screens of a device that has joined work with. */
export interface Context {
  readonly view: View;
  readonly session: Session;
  readonly member: Member;
}

export function dial({ view, session, member }: Context, peer: Peer, isWithheld = false): void {
  if (hasSameKey(peer.address, member.profile.address)) view.showNotice("error_invalid_callee");
  else view.app.line.dial(session, member.phone, peer, isWithheld);
}
