# A callback request lost the position of its call

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A request made while an operator rang was skipped for 2 minutes. One made during a takeover by an instance without state went to the end.
- **Cause.** The hang-up of the replaced call counted as that of an answered callback, and a ticket without a record was ignored.
- **Fix.** Only a referral for the present confirmations delays a callback, and an unknown authentic ticket gives its position.
- **Cost.** None.
- **Tests.** `TestCallbackKeepsThePositionOfAnUnknownTicketAndOfARingingCall`.
