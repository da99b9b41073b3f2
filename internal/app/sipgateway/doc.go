// Package sipgateway lets a SIP softphone use the overlay. The gateway is part of the phone: it runs on
// the user's own device, and is the registrar and the peer of the user's softphones.
//
// It terminates SIP on its side. Only the session description crosses the overlay, so no header can
// reveal an address, a user agent or a call ID. Package mediarelay does the same for the media.
//
// # Responses and failures
//
// The softphone's 486 or 600 reaches the caller as "busy". 403, 433, 603 and baresip's 486 Rejected mean "declined",
// and 415, 488 and 606 mean "unsupported media". After any other failure, such as a PBX's 480, the caller times out,
// or gets "gone" if it has heard a ring.
//
// A re-INVITE or UPDATE gets 488 if the peer rejects it, 491 if the peer's own has priority, and 504 after 30 s
// without a response. The call continues in each case.
//
//   - The softphone exits in a call or a ring: It stops responding to OPTIONS, and the call ends within 42 s.
//   - The softphone restarts at the same address, and does not register: Within 10 s its closed media port, or its
//     response to an empty INFO, causes a re-INVITE, whose failure ends the connected call. If it does not allow INFO
//     and its port is not visible, it gets an INFO after every 30 s without relayed media, and a re-INVITE if it refuses that.
//     Without relayed media and a visible port, an INFO that it ignores for 32 s causes a re-INVITE as well.
//   - The softphone restarts, and registers or dials: The old call ends within 5 s, or within 33 s if its old socket
//     is silent but not known to be closed, as on another host. An incoming call reaches it while the caller waits.
//   - The softphone stalls for less than 32 s: The call continues, also if another softphone registers or dials.
//   - The softphone's address or connection changes: The call follows its next REGISTER or request in the dialog.
//   - The gateway restarts: It reads sip-state.json in the profile, or else sip-state-copy.json. It keeps the
//     registrations unless the password has changed, and ends interrupted calls with BYE, CANCEL or 487. The file names no peer.
//   - The gateway stops during a ring: The caller gets "gone".
//   - The softphone answers, but no TURN server does: It gets BYE, and a caller who has heard it ring gets "unsupported media".
//
// Requests go to the address from which the softphone's own requests came, whatever its Contact says.
package sipgateway
