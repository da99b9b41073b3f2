# An end was lost if it went by identity while its recipient's binding was lost

- **Found by** seed 220471 of the explorer at 7dea9c02 (`no-recovery`).
- **Cause.** A group that has lost all disks gives no receipt for an end by handle. Between homes the sender then tries by identity, and that receipt is the same for an identity that does not exist. The sender discarded the end, and the
  callee of an anonymous call, which cannot send a query, stayed in it for good.
- **Fix.** After such a receipt the sender keeps the end in memory for 15 minutes. It sends nothing by itself, and responds with it to the peer's next message.
- **Test.** `TestEndThatMeetsALostBindingArrivesAfterItsRestoration`.
- **A related case.** In seed 3011462 of the explorer, a paused process restored the emptied group's binding with an earlier tenure. The leader stored and confirmed a hang-up for the later tenure, that process acknowledged it, and the
  true recipient stayed connected for good. A leader now neither stores nor confirms an end whose recipient's tenure it lacks (`TestEndIsNotStoredForAnEarlierTenureThanItsRecipients`).
