# A loss of all disks during a wake's fence ended its call as `superseded`

- **Found by** an independent tester who checked the clients' requests against the promises (a model).
- **Symptom.** A call connected at the commit of a wake, and the group lost its disks before the acknowledgment. In half of the cases the callee's call ended, and the caller stayed connected.
- **Cause.** The phone retransmitted its request, which named the version from before its commit. The empty group committed that with an earlier tenure. If the random version was higher, the phone's next request was no restoration, and kept that tenure.
- **Fix.** A request that continues a tenure keeps the later of the group's and the one that the phone holds. Without a loss, a phone never holds a later one.
- **What remains.** A takeover that is repeated in this way gets a later tenure, which ends a call that was dialed before its acknowledgment.
- **Test.** `TestCallOfAWakeStaysConnectedIfItsGroupLosesAllDisksDuringTheFence`.
