# A takeover was acknowledged before its tombstone had left the group

- **Found by** a review, which listed it as a limit.
- **Cause.** Tombstones leave for the spines once a second, and the acknowledgment did not wait for that. The displaced device then restored its binding, displaced the acknowledged one, and rang.
- **Fix.** A member is clear of a displaced device only 1.3 s after it has applied the row. The fence carries that over to later versions and leaders.
- **Options.** A tombstone that leaves at once would arrive with the acknowledgment, and show a running spine the region of that takeover. A confirmation by a spine would let a silent spine, or a member who floods the queue of tombstones, delay every takeover.
- **Cost.** A login on another device takes 1.3 s longer, unless the fence delays it anyway. The wait does not cover a queue of more than 64 tombstones.
- **Wrong guess.** Seed 100326 of the explorer at a1934f90 (`displaced-ring`) loses all disks 8 ms after an acknowledgment, and looked like this bug. It still failed with the fix. The device that rang had never held the identity: it logged in to the emptied group, was
  acknowledged under a higher version, and the other device was told so. P2 held, and the oracle had mistaken that login for a restoration. It now tells them apart by the device's first commit, and a new scenario mutant without tombstones shows that it still finds a displaced device's ring.
- **Test.** `TestDisplacedDeviceStaysDisplacedIfAllDisksAreLostJustAfterTheTakeover`.
