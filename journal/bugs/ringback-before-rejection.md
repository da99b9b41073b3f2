# A busy gateway caused a ringback

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** Every caller of a busy SIP gateway got 180 before 486, although nothing rang.
- **Cause.** The caller took any first record but a few for evidence of a ring. With `DeferRinging`, REJECT_BUSY is none. Neither is REJECT, which a softphone's immediate 603 causes.
- **First attempt.** No rejection caused a ringback. But a quick rejection can replace or overtake RINGING, so callers missed real rings: on wide-area links,
  `site-cut.toml` counted 0.2% fewer of them, and only half of those of its roll call.
- **Fix.** A rejection before `ConfirmRinging` has the optional field 0xA0, and only that one causes no ringback.
- **Cost.** Two bytes. The ringback stays if either phone has an older version.
- **Test.** The cases "before the ringback" of `TestCalls` in `client`, and `TestRejectionOfARingingCallReplacesItsLostRingback`.
