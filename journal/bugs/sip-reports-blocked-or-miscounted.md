# The SIP gateway delayed, withheld and miscounted reports

- **Found by** independent testers of the clients (models).
- **Symptom.** A softphone that refused one report got no later one. One that restarted on its port got a report 5 minutes late. 20 missed calls gave 16 reports, and the further counts 1 and 4.
- **Cause.** One report was in delivery for all softphones, whose transactions were indexed by socket. The count of dropped calls was fixed in the text when it first became nonzero, and its acknowledgment was void once it had risen.
- **Fix.** Each registered contact has its own queue, which a refusal or a timeout advances. A registration queues every pending report again. The count follows the phone's status while no MESSAGE with it is pending, and its acknowledgment now subtracts it.
- **Cost.** A softphone that refuses all messages gets up to 256 at each registration, instead of one.
- **Tests.** `TestRefusedReportDoesNotBlockLaterOnes`, `TestSoftphoneThatRestartsOnItsPortGetsAPendingReport`, `TestDroppedCallsAreCountedOnce`, `TestEverySoftphoneGetsEachReportOnce`.
