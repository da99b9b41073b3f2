# Open: an invite with an unconfirmed age is also lost for a phone that was not killed

- **Found by** the explorer (`lost-call`), in 6 of 16,614 seeds.
- **Symptom.** After restarts, partitions or clock stops around its lighthouses, a phone registers, and a held call neither rings nor is shown as missed.
- **Cause.** That of [the loss for a killed phone](bug-link-outage-loses-held-call.md): no holder can confirm the invite's age. A phone shows such an invite
  only by the record of the suspension during which it arrived, and only in that tenure.
  - Seed 9005790: the phone was cut off and had not suspended, so the lighthouse never sends the invite.
  - Seeds 9004657 and 9013069: the suspended phone logged in without its record.
  - Seeds 9005537 and 9007693: the phone woke, and was killed before the invite's release.
  - Seed 9004615: the phone woke, and began another suspension with a new tenure before the release.
- **No fix was tried.** Without that record, the phone cannot tell whether it has shown the call and forgotten it.
- **Tests.** `TestUnreachablePhoneShowsAnInviteWithAnUnconfirmedAge` and `TestLoginAfterASuspensionShowsAnInviteWithAnUnconfirmedAge` are expected to fail.
  Both pass without the reboot of the neighbors. Only the seeds show the last two cases.
