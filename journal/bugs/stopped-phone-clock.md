# Open: a superseded phone rings after its own clock has stopped

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone runs in a virtual machine that is paused across a call and a takeover. A device that merely sleeps counts the time.
- **Cause.** The phone judges a deadline by its bound on the portal's clock, which the stop has made too low.
- **Partial fix.** No frame reaches a portal with more than 4 s to live. A later deadline therefore reveals the stop, and the phone drops the frame
  and sends a keepalive, whose reply ends the attachment. This covers every invite sent more than about an uplink's and an access link's round trip into the stop.
  Before, any invite of the whole stop rang. `TestPhoneDropsAnInviteThatArrivedWhileItsClockStoodStill` fails without it.
- **Why the rest has no fix.** Take a run in which the phone rings rightly, and pause it after the last input that it reads before the ring. It
  has no clock that advances and reads nothing more, so it rings after the resume too. The takeover cannot wait for it, because a phone that is switched off looks
  the same.
- **Failed attempt: a round trip before each ring.** The phone kept each invite until its portal had answered a later keepalive. The test below then passed, but a stop
  during that round trip still caused the ring. A sweep started the stop every 5 ms, with an access round trip of 20 ms:

  | | starts of the stop that ring the superseded phone, from the call's start | ring delay |
  | --- | --- | --- |
  | today | -25 to 30 ms | 34 ms |
  | with the round trip | 35 to 50 ms | 54 ms |

  The window becomes one access round trip, which every call also pays. Eleven other scenarios failed with the prototype. A portal that drops keepalives under
  overload, for one, then rings nobody (`TestPhoneStaysReachableWhileItsPortalsDropKeepalives`).
- **Test.** `TestSupersededPhoneWithStoppedClockDoesNotRing`, which is expected to fail. Its call starts with the stop.
