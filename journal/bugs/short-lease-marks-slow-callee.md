# A suspension's short lease showed a callee on a slow link

- **Found by** an independent tester of privacy (a model), in the dumps of real portals. 8bd45e4d had no short lease.
- **Symptom.** From a round trip of 2 s, a portal had the callee's address with a lease of 4 to 7 s, up to 12 s after the call and without any loss. From 600 ms, three lost detaches had the same effect.
- **Cause.** A wake and its suspension take five to six round trips. The [short lease](lost-detach-marks-slow-callee.md) that makes a lost detach harmless therefore started, or ended, too late.
- **Fix.** A phone with a round trip over 1.5 s keeps its ordinary lease. On every slow link, the suspension waits for the resets that the portals already sent for the copies of a detach, and repeats the detaches once if one is missing.
  An attachment without a confirmation becomes a [predecessor](killed-phone-leaves-attachments.md), also if [the wait is interrupted](interrupted-departure.md).
- **Result.** Real dumps showed no short lease for 30 callees with round trips of 0.6 to 3.3 s, of which 9 lost three detaches to each portal. They had shown 15.
  At 3.3 s, a repair still shows the wake 10.2 s after the call, as before.
- **Rejected.** A shorter wake cannot help, because a handshake, a registration, a fetch and a suspension take 14 s at a round trip of 3.5 s. A confirmation on every link would add packets to every call.
- **Cost.** On a link with a repair timeout over 400 ms, `Suspend` returns one round trip later, or one repair timeout after a loss. It sends no further packet without a loss, and above 1.5 s it sends fewer.
- **Tests.** Those of `departure_test.go`, and `TestLossOfAllDetachesOnASlowLinkDoesNotProlongTheTraceOfACall`.
