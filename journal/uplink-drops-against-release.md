# Are a full uplink's drops a regression?

On `field.toml` at 20 Mbit/s, the storm had about 12,700 queue drops against 4,400 at 569f4cb. The slowest login took 30 to 40 s against 28 to 31 s, in three runs each.
The suspect was [the review that ends a rate limit](bugs/link-stays-throttled.md), which could take a full queue for a longer route. Both versions ran in virtual time on one uplink of 20 Mbit/s.

| Case | 569f4cb | With the review |
| --- | --- | --- |
| Drops with 22 Mbit/s offered, 18 links and a buffer of 200 ms | 4,104 and 4,414 | the same |
| With 30 Mbit/s | 13,084 and 12,202 | the same |
| With 24 Mbit/s, in 36 runs with and without jitter, reverse traffic and admission control | 5,841 to 7,452 | the same in each run |
| Payload's share of the capacity in those runs | 89 to 91% | 89 to 91% |
| Uplink bytes of a login, up and down | 634 and 435 | the same |
| Uplink bytes of a call of 25 s | 2,632 and 1,828 | 2,634 and 1,831 |

The guess was wrong: the links give way as before, and phones send no more. With 6 or 18 links and buffers of 50 to 200 ms, at most 48 drops followed the first 5 s.
The count therefore measures how far the load exceeds the capacity before the links detect the overload. A third more load in those seconds spans the whole difference.
Why the real runs differed is not known; they were not repeated, and the simulation has no storm of logins and no limit of CPU time.
