# Package boundaries, the server's binary and the short tests

## Problem

A review of 42c8ca2a found that the packages did not show the design. `protocol` imported `core`. The wall clock's policy was spread over the router's process and the cores, which found
each other's optional methods by type assertions, so a missing method turned a check off without a compile error. Every router's binary contained the simulator and the code that reads other processes' memory.
The README's test command needed over ten minutes on two cores.

## Changes

| Change | Commit | Its own gain |
| --- | --- | --- |
| The traffic class moved to `protocol/wire`, and vague type names were replaced | e17b28d9 | `protocol` imports nothing from `core`, and the architecture test fails if it does. |
| The wall clock's policy moved to `router/walltime`, and the cores take their dependencies as typed parameters | 453da38c | A missing dependency does not compile. The clock's tests moved without a change. |
| The build tag `nolab` | b01df7df | The unstripped binary has 42.8 MB in place of 46.6, and lacks the audit's memory reader. |
| `-short` without `-run` skips the tests that start routers or take seconds, and runs 70 of the 615 scenarios | 0b47dee1 | 169 s on two cores without a network, in one run with a warm build cache. A cold build adds about 400 CPU-seconds. |

None of them was meant to change speed, and no benchmark isolates them.

`-short` is therefore a weaker check than it was. CI's other stages run everything that it skips. The race stage keeps its coverage by passing `-short -run .`.

## What was not done

- **The phone is not split.** Only `phone/incoming` and `phone/lifecycle` are packages of their own. Other changes were editing the remaining files all the time, and no split was tried.
- **Only the wall clock's policy is in one package.** The detection of stopped clocks stays in `core/link`, and the schedule of keys in `core/keyclock`.
