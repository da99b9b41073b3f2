# What a phone believes without the lighthouse's key

## Problem

A lighthouse refuses a registration for overload before it opens the envelope, so that a refusal costs no public-key
operation. That reply cannot be sealed for the phone: only the phone-spine layer protects it. The same form was also
used for `denied`, because it was the nearest helper. Reading the phone against the threat model showed two defects,
and a scripted test reproduced each before the fix.

1. **A spine could log a phone out.** It holds the phone-spine key, so it could forge `denied` for any login or roam.
   The phone then stayed offline until its user acted, and the SIP gateway exited. Dropping frames achieves less: the
   phone changes its spine group after ten transmissions. The existing test for routers below the lighthouse covered
   only refusals in the access layer.
2. **A refused registration ended calls.** Once a request is committed, its keys are the binding's. An overload refusal
   of its retransmission during the fence was taken for a refusal of the phone's invites. A pending attempt ended as
   `busy`, and the request ignored `retry_after`. No lighthouse sends that form for an invite.

Neither showed in a simulation: no simulated router forges, and the second needs a fence, an overloaded lighthouse
and an unanswered invite at once.

## Options

| Option | Result |
| --- | --- |
| Seal every refusal | The lighthouse would decapsulate before it refuses, which defeats admission control. Not built. |
| Believe `denied` only after several spine groups agree | More state in the phone, and no help with one spine group. Not built. |
| Seal `denied` | A lighthouse has the key by then, so it costs one AEAD operation and no format change. Chosen. |

The rule: an unsealed refusal may only make a phone wait or try again.
