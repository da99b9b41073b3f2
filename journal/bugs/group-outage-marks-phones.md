# A group's outage marks its phones at a portal

**Found by** independent testers of privacy (models). While one lighthouse group is down, its phones that have roamed repeat their
registrations every 8 s. One dump of a portal held such a frame in 3.1% of their samples over UDP, and 13% of their sockets showed it
over WebSocket. No other phone was marked. The dump tells the group of an address, and no identity.

**Tried.** [Removing the quota slots](retransmissions-mark-phone.md) erased one trace of each retry, but not the frame that a link
retains, nor the socket's byte count.

**Why it stays open.** A phone without a binding must send until its group answers, and a registered phone has no reason to. Retries as
rare as an idle phone's refresh would leave the phones unreachable for 7 minutes after the group's return. Cover traffic would make every
phone of the network send a frame every 8 s during any group's outage.

**Tried: a notice in place of retries.** In a prototype, a phone that had been refused for 10 s retried only at the refresh interval, until a notice that
some group was back. That notice need not name the group. The simulation gave it to every phone, without loss, 2 s after the election. Each of two groups
had 100 phones, and all roamed while one group was down. The table shows the share of that group's phones with a registration frame in a window of 4 s.
The other group had 1.0% on average, and at most 5%.

| Variant | Mean in the outage | Peak after the return | All reachable after |
| --- | --- | --- | --- |
| Retries every 8 s, as today | 49.9% | 96% | 12 s |
| Notice, registrations within 8 s | 1.0% | 99% | 12 s |
| Notice, registrations within 60 s | 1.0% | 15% | 64 s |
| Notice lost | 1.0% | 3% | 384 s |

So the notice hides the phones during the outage, and marks them at its end, unless they stay unreachable for minutes. It would still shorten the
exposure from the whole outage to seconds. It was not kept, because each missed notice costs 6 minutes of calls, and no router could yet send it reliably:
those of 569f4cb send none, and a lighthouse gives the same refusal for a slot that it does not serve yet, which no spine sees. The routers' part was not built.

**Test.** `TestPhoneOfAStoppedGroupSendsNoMoreFramesThanOthers`.

**Fixed** later by [a notice in the portals' advice](../group-outage-notice.md). The seconds after the return remain.
