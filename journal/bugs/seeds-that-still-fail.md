# Three seeds of the explorer failed

Of 20,000 new seeds from 3,100,000 at f5446ff5, two failed. Of 13,950 earlier ones from 3,000,000, two had failed, and [one of those is fixed](receipt-by-identity-loses-end.md). No rule was relaxed for them.

| Seed | Rule | What the trace shows |
| --- | --- | --- |
| 3117047 | `no-recovery` | A product bug. The callee answered, its group lost all disks, and the caller timed out 4 s later. After the restoration the ANSWER reached the caller every 10 s and drew no response. |
| 3112264 | `expired-invite` | Two spines and three lighthouses stopped together for 22.5 s. The invite was sent 2 s after that stop, was 0.12 s old when a sibling got its copy, and did not ring. |
| 3012586, at d253e816 | `lost-hangup` | The callee's whole group was down for 62 s, except for 2 s. The hang-up arrived 3 s after its return. |

In seed 3117047 the callee sent no query, so the call was anonymous. By reading, the emptied group confirmed the TIMEOUT as for an unknown identity, and the caller then discarded it. A sealed end is kept for 15 minutes after such a receipt
(`mayBeUnstored`), and a CANCEL was not. [It is now kept too](end-had-one-chance.md) (`TestTimeoutThatMeetsALostBindingArrivesAfterItsRestoration`).

In seed 3112264 nothing was stale, and the error was the simulation's. It dated every frame of a lighthouse from before a stop while that lighthouse's lease could predate the stop. That is right for the frames to phones, which the lease covers,
but a forward to another lighthouse has the deadline of the caller's frame. With that rule limited to frames for spines, the seed passes at 8bd45e4d (`TestStopBeforeAFrameShortensOnlyTheFramesThatALeaseCovers`).

In seed 3012586 the 2 s of service reset the explorer's count of the outage, which would otherwise have exempted the call.
