# Outsiders could fill a portal; open: members can crowd out a callee's invites

**Found by** a review of the journal and the documents (a model). Each way was then shown in a test. The tests of the open ways are expected to fail.

| Way | State | Test |
| --- | --- | --- |
| A seized router advertises later key generations, so that its siblings count as behind and are not ready. | Fixed. A neighbor reports only a member that lacks one of its own updates or stages. A lighthouse no longer takes one peer's word. | `TestLaterKeyGenerationsOfOneMemberDisableNoSibling` |
| Senders repeat a tag that a limiter has admitted, and pass it without bound. | Fixed. An admission covers 24 further frames, which is one invite's worth. | `TestRepeatedTagDoesNotBypassTheLimit` |
| One member, even a blocked one, evicts the record of a call to a sleeping phone. | Fixed for each caller's first two attempts in 130 s. | `TestOneCallerCannotEvictARecord`, `TestMissedCallSurvivesAFloodFromAnotherCaller` |
| Several members evict it afterwards. | Fixed for an inbox's first 8 records. | `TestLaterCallersCannotEvictARecord` |
| Two members call both before and after it, or one does so over several minutes, or one evicts those of a frequent caller, such as a SIP gateway. | Open. The phone gets the number of dropped records. | `TestTwoCallersCannotEvictARecordBetweenTheirFloods` |
| Two members exhaust a callee's quota. | Fixed by a reserve for unmarked attempts. | `TestFewCallersCannotExhaustACallee` |
| While a lighthouse group is down, outsiders get attachments that count as registered, and fill a portal. | Fixed by a [member pass](../directory-for-members.md#outsiders). | `TestOutsiderGetsNoRegisteredAttachmentWhileAGroupIsDown` |

## Held invites

The callee's lighthouse cannot tell callers apart, by design, so it evicted the oldest of 16. We first argued that fairness needs a label for each caller,
which would link calls. That was wrong: the caller's lighthouse can count, and pass on one bit. It marks all but a caller's first two attempts in a window of 130 s,
and the callee's evicts marked invites first. One caller has at most 12 unmarked ones, from two windows at three members. Two callers have 24.

**Cost.** The caller's lighthouse holds who has called in the window, with two tags and no callee or time. The callee's learns the bit, and no phone does.
Lighthouses of 569f4cb neither set nor read it.

Two other rules were tried against one to five flooders. Neither was kept.

| Rule | Result |
| --- | --- |
| Refuse the newest invite while 16 unmarked ones wait. | An earlier invite survives five flooders, so the test passes. But one that follows two flooders' 24 invites is not held. A `busy` for it would show that the callee is a member and sleeps. |
| Leave only a caller's first attempt unmarked. | An invite survives two flooders, but not three. One flooder can then evict any caller's second attempt. |

Every bound for a callee has a number of members that fills it.

## Call records

A record waits for days, so even one caller can collect 16 unmarked attempts, 6 in each window. Eviction of the oldest then let anybody erase a call
afterwards, and refusal of the newest would let anybody block all later ones. A full inbox now keeps its first 8 records and its latest 8. An attacker needs 8 unmarked
attempts before the call, which it cannot foresee, and 8 after it, while the phone fetches nothing. A continuous flood against a phone that is off still does that.

A label for each caller would close the rest. The caller's lighthouse does not know the callee, so the label would be the same for all callees, and would
link one member's calls at every group. It was not built.

## The callee's quota

Three marks were tried on the real `CalleePacer`, with modeled flooders that use all three members of their group. None was kept.

| Mark | Result |
| --- | --- |
| A sender's frames beyond 24 in 3 s get half the burst. | Three flooders cause no refusal, and four cause all. They stay below the mark. |
| Each further frame of a sender gets less of the burst. | Two flooders cause no refusal, three a third, and four all. |
| All but 48 frames of a sender in 130 s get half the burst. | With two flooders an infrequent caller is refused 2% of the time instead of 84%, and with 16, 22%. But with a single one a frequent caller is refused 23% of the time instead of 1%. |

The last protects most callers, and lets one member deny a SIP gateway's calls. A reserve on top of the burst would avoid that, and break the limit of 240 invites for
a callee. It was not built.

## The portal

A spine's refusal carries the flag of a committed registration. The spine cannot tell a member from an outsider, because only the lighthouse may see a certificate.

**Tried.** Without the flag, `TestRegistrationsAndTheirRepliesLookAlike` fails: a portal sees which phones belong to the failed group.

An uplink handle proves membership to a spine, but only to the group that sealed it. Each visit draws its spine group anew and a first login has no handle, so
those phones would still be marked. A fix needs an anonymous proof of membership that every spine can check, such as blind-signed tokens.

Two cheaper designs were considered later, on paper.

| Design | Why it was not built |
| --- | --- |
| One secret that all members share, which spines check. It is as anonymous as a blind token, and a member who leaks it can already fill a portal with its own attachments. | Like a token, it must come with the certificate, because a first login has had no reply. Every membership that exists lacks it, and its phone would be marked at a portal during its group's outage. It can start with new certificates, and be enforced once the old ones have expired. |
| While any group is down, spines mark the replies of all groups as provisional, and a portal bounds those attachments apart. | Outsiders could then evict acknowledged phones, which breaks P5, and the mark would date an arrival. |
