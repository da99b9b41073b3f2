# Headroom on a leader's thread

## Problem

A lighthouse group grows no further than its leader's event loop. The gate is 0.7 of that loop's CPU time for each attempt at 8bd45e4d, in the storm of `country-share.toml`, and the goal 0.5.

The measure is the samples of `perf record -g`, kernel included, whose stack has `eventloop.(*Loop).Run`. A thread's time would not do, because the runtime moves the loop between threads.
Two copies of that workload have nine tenths of their phones in the country, and give the regional group the same mix at 0.96 and 0.48 of its load. Their figures are for each attempt of the original.
They ran on a machine with a load average of 100 to 290. Other work there made the routers take their CPUs for full, so the measured builds never batched, and those at half load always had two processors. Shares repeat to about a point, and totals to about 10%.

## The profile and the roofline

One run of each, at 0.96 of the load. An attempt brings the leader 0.4 logins, about 0.45 boxes, 5.4 received and 12 sent frames, and 0.8 pushes.

| µs for each attempt | 8bd45e4d | After | Floor on the loop |
| --- | --- | --- | --- |
| Two Ed25519 verifications for each login | 66 | 7 | 0. They take 44 in a benchmark. |
| X25519 for logins and boxes | 46 | 6 | 0. It takes 32 in a benchmark. |
| Creating tasks | 0 | 6 | |
| Symmetric cryptography | 30 | 32 | about 30 |
| System calls | 16 | 18 | about 16 |
| Tables, Raft, timers and links | 107 | 114 | |
| **The event loop** | **265** | **183** | **about 46** |
| The whole process | 296 | 329 | |
| The group | 447 | 477 | |

That is **0.69**. No verification or key agreement was repeated, so there was little to omit. **The goal is missed** because of the row of tables. It is mostly first reads of a binding, an inbox or an attempt, which miss the cache,
and no function in it has over 5% of the loop. Reaching 0.5 would also need the links' cipher and the system calls on another thread, or fewer refreshes and pushes.

## The gate

`country-share.toml` itself ran six times on 24 CPUs of another machine, alternately, with unmodified builds. ee0ac1dd also has that day's changes of pushes and leadership.

| | 8bd45e4d | ee0ac1dd |
| --- | --- | --- |
| µs of the event loop for each attempt | 263; 315; 314 | 207; 209; 192 |
| µs of the leader's process | 291; 355; 354 | 355; 356; 335 |
| The country's ring success in the storm, in % | 60.0; 89.2; 94.9 | 99.3; 99.6; 99.6 |

The ratio of the medians is **0.66**. The first pair has 0.79: the host withheld CPU time from both, and 8bd45e4d then rang far fewer calls. In every run the simulator started 1 to 10% of its arrivals late, so none is valid for ring success.

## The design

A frame that will need a public-key operation stays in its input queue, while one worker goroutine computes that operation from a copy of its inputs. The core then handles the frame as before, and reuses a result whose inputs all equal its own.

- **No check is weaker.** A result counts only for the same private key, view, certificate, signature and layer key. A wrong prediction, a removed signer or a retired key makes the core compute again.
- **Order, deadlines and admission are those of the queue.** Later frames of the class wait behind the first, and the wait counts as queue delay.
- **A slow worker costs no capacity.** After 6 ms the loop takes the frame without its task. It therefore never idles beside a backlog, and refuses an excess before any cryptography, as before. The worker takes the newest job and the loop the oldest, so both stay useful.
- **The worker needs a spare CPU.** It is unused with one CPU, with full CPUs, and while the process has one processor, which is below about half a CPU. The loop then creates no task at all.
- **Erasure.** Whoever finishes last with a task overwrites it, and the worker clears its stack after each batch. `TestNoLocalVariableOfALighthousesCallPathMovesToTheHeap` found that the first version left a login's plaintext on the heap.
- **Virtual time.** Half of the simulated lighthouses run each task when its frame arrives, so every scenario covers both paths.

The price is about a tenth more CPU time in a busy leader's process, and up to 6 ms of delay for its registrations and invites. While the loop batches, a frame with a task waits for one more period, of at most 6 ms.
A flood of logins that the leader refuses can keep the worker's CPU busy, until the CPUs are full.

## What each change gains

| Change | Measure, at half load | Before | After |
| --- | --- | --- | --- |
| The worker, with a wait of 3 ms, and the next two rows | µs of the loop; of the process | 305; 352 | 211 and 232; 367 and 400 |
| Tasks for the box in a caller's wake | That box, as a share of the process | 4.7% | 0.7%, and 0.6% to find it |
| A prefix of the identity beside each inbox's pointer | The search, likewise | 2.3% | 1.7% |
| The due time in a timer's heap entry | The heap, likewise | 2.1% | 1.6% |
| A wait of 6 ms | Logins that the loop verifies itself | 17% | 4% |

The two changes of layout are near the noise. Finding a wake's box costs a second decryption, so a leader does it only in a home of at most eight groups.

With all routers on one CPU, both builds ran at the same time, three times. The lighthouses took 2.10, 1.86 and 2.06 s before, and 2.10, 1.89 and 2.05 s after. The median post-dial delay was 78, 90 and 77 ms before, and 76, 87 and 76 ms after.
The audit of dumps, call records and calls on a loaded network passed with a build whose worker always runs.

## Not built

| Option | Why not |
| --- | --- |
| The core parks a frame after its admission, and resumes it with the result | It wastes no work on refused frames. But the frame would leave the link's checks of its deadline and of clock stops, on which takeovers rely, and later frames would overtake it. |
| The loop blocks while several workers share a batch | Most batches have one operation, so the loop would wait as long as it now computes. |
| A cache of verified certificates | It saves a third of a login, but only if the member has logged in at the same process before. A workload's setup ensures that, and a real power cut does not. |
| The standard library for certificates | It takes 50 µs against circl's 61 in a loop, and no less in the profile. |
| Verifying signatures in a batch | A batch accepts some signatures that a single check refuses. |
| Tasks for the boxes in submissions | They are under 2% of the loop, and finding them needs a second pass over every fragment. |
| One system call for the pushes of an iteration | Most of a send is the delivery in the kernel, and the caller would not learn of a failed one. |

## Portals and relays

The same storm shows nothing to remove below the lighthouses. A portal spends 48% of its time on handshakes, and nine tenths of that on the three X25519 operations that Noise NK needs. Its UDP system calls take 15%.
Portals are planned with one core, so a worker would gain nothing. A relay spends about 40% in system calls and the scheduler, 10% on the links' cipher, and at most 3% in any function of its own.
