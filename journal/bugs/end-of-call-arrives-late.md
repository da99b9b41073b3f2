# Open: the end of a call can arrive late, or only at the next login

**Found by** the developer (a model) who fixed [the loss of a hang-up](hangup-lost-after-close.md), in simulation.

**A loss that no router reports.** If every copy of the end is lost for 4 s below the peer's lighthouse, while the peer's portal answers and
its relays reach the spines, the peer learns of the end at its regular probe, within 60 s. A peer of 569f4cb does so after any outage of
4 s. That release repeated the end until it was confirmed, which [marked the sender](retransmissions-mark-phone.md). A sender cannot
tell such a loss from a peer that is silent on purpose. More frequent probes would shorten the delay at the price of more frames in every
call; that was not tried.

A survey paused, crashed and cut each level below the peer's lighthouse, for 3 to 20 s. Of 25 kinds of fault, five delayed the end. Three are
[fixed](receipt-without-a-spine.md). The others cut the peer's lighthouse group from one spine group for 4 to 8 s, which is too short to move its
phones: 12 of 32 ends were late. When relays reported that as a brief outage, 7 were, and every call of the network would probe during such a fault, so that
change was dropped. A receipt that depended on the recipient's spine group would tell an ignored caller that the phone has a route.

**`Close` without a network.** A phone that reaches no lighthouse within the 3 s of `Close` can tell nobody, like one that is killed. The
peer reports silence after its next probe, and the call ends at the phone's next login. 569f4cb behaves alike. Ending a call on silence
also ends those whose media still flows: when tried, it broke P5 (`dropped-call`) and `TestSilenceDoesNotEndAConnectedCall`. The peer and every router receive
the same packets, none, whether the phone has closed or only lost its signaling path, so no fix keeps P5. `HangUp` before `Close` waits up to 60 s for the network.

A tester (a model) saw a call still connected 66 s after a hang-up and `Close`, under unrecorded faults. A simulation of 16 faults around `Close`, of 1 to 15 s each,
exceeded 60 s only if the closing phone was isolated or its own lighthouse group was down, for 5 s or more. The second case is the same bug: no lighthouse learns of the end.

**The reason is lost.** If the sender closes, logs out or suspends during the peer's outage, the peer gets `gone`, so a rejected caller sees
`timed_out`. In 569f4cb, `HangUp` waited out the outage. Only a running phone has the call's keys. A silent wait for the confirmation
was tried. It passes the test, but only by postponing `Close` until the outage has ended, and blocks for minutes if the peer is dead. A phone that does close is no better off.
The check of clients' records met this once in 24,609 attempts: a callee rejected and suspended while its caller's downlink was delayed for 11 s.

**A false report.** Explorer seed 12002126 reports `lost-hangup`. A partition blocks all output of a lighthouse group for 65 s, until 60.2 s after the hang-up,
which arrives 0.9 s later. The checker assumes that no outage lasts a minute, and the explorer's `measureOutages` [did not recognize this one](explorer-misses-group-partition.md).

**Since [end records](../end-records.md)** the reason is kept, the regular probe comes within 50 s, and the next login ends the call however late it is.

**Tests.** `TestHangupArrivesSoonAfterALossThatNoRouterReports`, `TestHangupArrivesAfterACloseWithoutANetwork` and `TestHangupArrivesAfterACloseDuringAnOutageOfTheLighthouses`
are expected to fail. `TestRejectionDuringTheCallersOutageKeepsItsReasonAfterClose` and `TestRejectionDuringTheCallersOutageKeepsItsReasonAfterASuspension` pass.
