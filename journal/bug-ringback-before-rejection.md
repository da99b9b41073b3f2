# A busy gateway caused a ringback

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** Every caller of a busy SIP gateway got 180 before 486, although nothing rang.
- **Cause.** The caller took any first record but a few for evidence of a ring. With `DeferRinging`, REJECT_BUSY is none. Neither is REJECT, which a softphone's immediate 603 causes.
- **Fix.** No record that rejects an attempt causes a ringback.
- **Cost.** If RINGING is lost or overtaken by the rejection, the caller sees only the rejection. Callers of older versions still report the ringback.
- **Test.** The cases "before the ringback" of `TestCalls` in `client`.
