# One member fills a portal and a region's redirects for good

- **Found by** an independent reviewer of the known issues (a model), by reading. A modified client then showed it on unchanged routers.
- **Symptom.** A revoked member's client attached again and again, and requested a redirect for each attachment. After 3 minutes the relays refused every new redirect, and after 5 the portal had 1,048,576 attachments and completed no handshake.
  With the removed fix the same client held at most about 840,000 at 3,500 handshakes a second, and met no full table.
  A member could hold all of a portal's WebSockets in the same way.
- **Cause.** One uplink handle marked any number of attachments as registered, and nothing ever removed that mark.
- **Fix.** None. A [validation](../validation.md) by the member's lighthouse was built, and removed because it leaked.
- **Test.** `TestPortalThatOneMemberHasFilledHasRoomForAPhone`, which is expected to fail.
