# A phone that stopped during a long invite got no push

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A subscribed phone was killed or frozen while an invite of 3 to 16 KB arrived over a thin link. No push followed for 16 of 17 killed
  phones and 14 of 14 frozen ones, so the call neither rang nor was shown as missed.
- **Cause.** After a FRAGMENT_ACK the caller repeated only missing fragments or a request for an acknowledgment. Only a repeated first fragment
  causes a push, because it names the caller. At 3 KB this was a regression: 569f4cb pushed for any fragment.
- **Fix.** Once a callee that has responded is silent for `MaxRoundTrip` (3.5 s), each timeout sends the first fragment.
- **Failed attempt.** Sending it at every second timeout delayed a ring over a link of 10 kbit/s, and `TestLargeDescriptionsConnectOverAThinLink` failed.
- **Rejected.** A push for any fragment would leave the lighthouses no first fragment to hold, so a killed phone could not show the call.
- **Cost.** That transmission has the full size. A running callee that is silent for that long gets a push. A caller of 569f4cb keeps the bug.
- **Test.** `TestPhoneStoppedDuringALongInviteGetsAPush`.
