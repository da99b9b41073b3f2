# Open: a superseded phone rings after its own clock has stopped

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone runs in a virtual machine that is paused across a call and a takeover. A device that merely sleeps counts the time.
- **Cause.** The phone judges a deadline by its bound on the portal's clock, which the stop has made too low.
- **Partial fix.** No frame reaches a portal with more than 4 s to live. A later deadline therefore reveals the stop, and the phone drops the frame
  and sends a keepalive, whose reply ends the attachment. This covers every invite sent more than about an uplink's and an access link's round trip into the stop.
  Before, any invite of the whole stop rang. `TestPhoneDropsAnInviteThatArrivedWhileItsClockStoodStill` fails without it.
- **Why the rest has no fix.** Take a run in which the phone rings rightly, and pause it after the last input that it reads before the ring. It
  has no clock that advances and reads nothing more, so it rings after the resume too. The takeover cannot wait for it, because a phone that is switched off looks
  the same. A round trip before each ring would only move that last input, and add itself to every call's delay.
- **Test.** `TestSupersededPhoneWithStoppedClockDoesNotRing`, which is expected to fail. Its call starts with the stop.
