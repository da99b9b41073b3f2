# An operator's hang-up was lost once its next caller had rung

## Symptom

An operator hung up during an outage of the lighthouses, and then rang for its next caller. The earlier caller was still connected 150 s later, although both phones ran.

## Cause

An operator's phone ignores every referral whose serial number is below the latest that has rung. The core asks the same screening whether to respond to the peer of an ended call, so that a blocked
peer does not learn that the phone is on. After the next ring, the earlier caller's probes therefore got no response, and a referred caller cannot send a query.

## Fix

The peer of an ended call is not screened if it came by a referral. That reveals nothing new, because an operator already refuses a blocked caller of its hotline openly.
`TestReferredCallerGetsALostHangUpAfterItsReferralHasBecomeOld` fails without the fix.
