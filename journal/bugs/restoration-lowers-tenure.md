# A restored binding returned to an earlier tenure

- **Found by** seed 201671 of the explorer at a1934f90 (`live-acknowledgment`).
- **Trigger.** Two processes run on one profile, and the group loses all disks after it has committed the second. The first restores its binding and begins a new tenure, and then the second registers.
- **Cause.** A new tenure adds a random offset to the version, so the second process was still ahead. The group restored its tenure too, which was lower than the stored one. The first process ignored the notice of its displacement, and showed `online`.
- **Fix.** A registration that restores a binding over a later tenure begins a new one.
- **Not changed.** A binding refresh has no reply, and so cannot tell the phone a new tenure. It still restores the old one, because the phone would otherwise be unreachable.
- **Test.** `TestRestoredBindingDoesNotReturnToAnEarlierTenure`.
