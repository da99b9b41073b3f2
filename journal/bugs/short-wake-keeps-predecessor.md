# A short wake that ended by a second kill left two attachments

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** A killed or frozen phone was woken by a call, and killed or frozen again within 3 s. One portal then had two attachments with its IP address for minutes, for 12 of 12 callees.
- **Cause.** The wake's first acknowledgment carried a lease, but its first [neighbor request](../attachment-proofs.md#the-attachments-of-a-killed-phone) left after 2 s.
- **Fix.** A wake with predecessors sends no lease until that exchange has ended or the proof is due. The new attachment of a shorter wake expires within 9 s.
  An earlier request would only have shortened the interval to about 1 s, because a portal answers at its sweep, and would compete with the ring on a thin link.
- **Cost.** Such a wake loses its attachments, and registers again, if a gap in coverage begins in its first 4 s and lasts until its eighth second.
  An independent tester (a model) measured that at a round trip of 0.8 s. After the gap, an answer connected in 10.5 s instead of 0.4 s, and a second call rang in 8.6 s instead of 1.2 s.
  The fix was kept, because a portal cannot tell that gap from a second kill, and the alternative is a leak.
- **Left open.** The proof at 4 s does not wait, because the phone would lose its attachments to a slow link. A kill between that proof and the end of the exchange still leaves both.
- **Tests.** Those of `short_wake_test.go`.
