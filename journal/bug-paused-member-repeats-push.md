# A paused lighthouse repeats a push that another has completed (open)

- **Found by** an independent tester of the push fixes (a model), in 12 of 18 calls.
- **Symptom.** A push service responded with 503 for 2 s, and the member with the pending push was paused for 12 s. The phone got a second push when it resumed.
- **Cause.** The other members [continue its push](bug-short-call-gets-no-push.md), and rely on one gateway to merge the requests. After failures the members can be at different
  gateways, and the paused one has missed the notice of completion.
- **Why the adoption stays.** Without it the push waits for the end of the pause, or is lost with a crash.
- **Not tried.** A member that was paused could ask the others before its next request, which needs a new exchange. Merely dropping its overdue pushes would lose them if all members were paused.
- **Test.** `TestPausedMemberDoesNotRepeatAnAdoptedPush` is expected to fail.
