# Open: outsiders can fill a portal, and members can crowd out a callee's invites

**Found by** a review of the journal and the documents (a model). Each way was then shown in a test. Two of the five are fixed.

| Way | State | Test |
| --- | --- | --- |
| A seized router advertises later key generations, so that its siblings count as behind and are not ready. | Fixed. A neighbor reports only a member that lacks one of its own updates or stages. A lighthouse no longer takes one peer's word. | `TestLaterKeyGenerationsOfOneMemberDisableNoSibling` |
| Senders repeat a tag that a limiter has admitted, and pass it without bound. | Fixed. An admission covers 24 further frames, which is one invite's worth. | `TestRepeatedTagDoesNotBypassTheLimit` |
| While a lighthouse group is down, outsiders get attachments that count as registered, and fill a portal. | Open | `TestOutsiderGetsNoRegisteredAttachmentWhileAGroupIsDown` |
| Two members exhaust a callee's quota. | Open | `TestFewCallersCannotExhaustACallee` |
| One member, even a blocked one, evicts a sleeping callee's held invites. | Open | `TestOneCallerCannotEvictAHeldInvite` |

The tests of the open ways are expected to fail. No fix of them has been tried.

**The portal.** A spine's refusal carries the flag of a committed registration. Without it, a dump of the portal would show which phones belong to the failed group.
The spine cannot tell a member from an outsider, because only the lighthouse may see a certificate. A fix needs an anonymous proof of membership that a spine can check.

**The callee.** A fair share needs a label that is the same for one caller's attempts. The callee's lighthouse has none, by design, and the caller's does not see the
callee. A label for each caller would let the callee's lighthouse link calls, and a phone could vary a label for each pair unless it proved its derivation.
A wider limit only raises the number of invites that it takes.
