# The start of the web phone

## Problem

With the CPU slowed six times, a later start took 2.8 to 3.6 s against a target of 2.5 s, and a push 3.05 to 3.36 s to ring against 3 s. The download had 2.40 of 2.5 MB.

A trace at full speed showed about 270 ms of serial CPU time: 35 ms to stream the module, 7 ms to instantiate it, and 180 ms in Go. Of those, 120 ms were Chromium's baseline compiler, which
compiles each of about 2,000 functions at its first call, on the caller's thread. No Go function stood out.

## Changes

Each row adds to the one above. The figures are medians in seconds, from the benchmark's steps with 8 CPUs for each variant. The first series has four samples, without a first round in which the host was busy. Its first
four rows and its last three ran in different rounds, so the step between them may hold some drift. Equal runs differ by 0.2 s, so most single gains are within the noise.

| Change | Commit | Start | After a kill | Push |
| --- | --- | --- | --- | --- |
| Before | | 3.31 | 3.23 | 3.46 |
| Merge 100,000 data segments into two (2.35 to 2.24 MB) | c8a10ae7 | 3.27 | 3.21 | 3.36 |
| Read the key without `x509`, and without building Ed25519's table | a482ffff | 3.27 | 3.18 | 3.36 |
| Compile the description filter's patterns at their first use | e697f3b6 | 3.14 | 3.08 | 3.12 |
| The browser's WebSocket without a library, and so without `net/http` | 098fdc47 | 2.79 | 3.02 | 3.17 |
| JavaScript opens the first two WebSockets | 5b1dc1cb | 2.93 | 3.22 | 3.05 |
| Leave out the simulated network and the resolver | 2c2edfcf | 2.75 | 3.01 | 3.12 |

The second series has six samples of each variant, all in the same rounds.

| Change | Start | After a kill | Push | From the notification to the page's ring |
| --- | --- | --- | --- | --- |
| The above, and [no icon in the notification](bugs/notification-icon-reaches-web-host.md) | 3.03 | 2.79 | 2.89 | 3.22 |
| Three workers precompile the start's functions | 2.68 | 2.67 | 2.97 | 2.86 |

JavaScript's early WebSockets help only the service worker. A page reads its storage while the module's bytes occupy the main thread, so its URLs arrive after Go has begun to initialize.

### Precompilation

All instances of a module share its compiled code. The build gives each function of a recorded list a first instruction that returns for the argument -1, and adds three exports that call every third of them so. Three
workers run those while the SDK starts, which leaves it about 280 of 2,000 functions to compile. A service worker can start no workers, so a push gains nothing. It was measured only with 8 and 10 CPUs.

## What did not work

| Option | Result |
| --- | --- |
| Chromium's code cache | With default flags, version 156 stored nothing within 7 s, whether the module came from the network, the HTTP cache or the service worker. With flags that force it, a hit still left 1,030 of 1,218 functions to compile, because it holds only optimized code. |
| The standard section of compilation hints | It would replace the workers, but is off by default. |
| Stream the module in a worker | 2.76 s against 2.68 s for a start, and 2.62 s against 2.67 s after a kill. It needs another API and loses the preload. Not kept. |
| Delay the module until the WebSockets are opening | 2.81 s against 2.68 s. Not kept. |
| A snapshot of the initialized memory | Not built. Every device would share the runtime's random state. |

## With the encrypted directory

This benchmark ran beside the commit a1934f90, and also has portal links, hotlines and the encrypted directory.

| Seconds | a1934f90 | f8a7db84 |
| --- | --- | --- |
| A later start | 3.13, 3.37, 4.35 | 2.85, 2.90, 2.92, 3.82 |
| A start after a kill | 2.89, 3.16, 3.55 | 2.82, 2.83, 2.92, 3.05 |
| From a push to the notification | 3.26, 3.43, 3.64 | 3.32, 3.32, 3.34, 3.50 |

Two more users of the later commit printed no figures, because Go keeps ten lines of a benchmark's log, which console warnings can fill. The benchmark now prints them.

## Where the time goes

I had blamed the directory, which was wrong: it is a tenth of the CPU time. These are marks in the service worker of a slowed browser, as medians from before the changes below, beside the
CPU times in traces from another machine. A slowed step takes about nine times its CPU time, perhaps because the caches are cold after each pause. A tight loop was slowed 4.7 to 8.6 times, with a median of 7.

| Step of a push | Slowed, ms | CPU, ms | Of that, the compiler |
| --- | --- | --- | --- |
| Start the worker, and take the storage | 90 | 10 | |
| Stream and instantiate 11 MB | 360 | 42 | |
| Initialize Go, and load the records | 1,050 | 109 | 76 |
| Open the profile and the directory | 1,000 | 66 | 33 |
| Send the first packets, until the first reply | 360 | 53 | 41 |
| Get the invite, open it and show it | 450 | 37 | 15 |

The floor is about 0.35 s of network, and 0.6 s for the 100 ms that the module runs if the browser has compiled it in advance. The rest is the compiler, which takes 165 ms for about 2,000 functions, and the stream.
Its largest shares are Go's runtime (a sixth), the phone's core (a tenth), and JSON, CBOR, reflection and regular expressions (a fifth together). No function stands out.
A page has its module after 0.8 s, its records after 1.7 s and its phone after 2.3 s, and is online 0.8 s later.

## The third series

Each variant has nine samples with 8 CPUs, and the figures are medians in seconds. Two copies of the same variant differed by up to 0.1 s.

| Change | Commit | Start | Push |
| --- | --- | --- | --- |
| Before | 6a2e2f40 | 3.07 | 3.23 |
| No audio element and a faster base64 encoder; no table for Ed25519's verification (13 ms of CPU); lazy patterns | 37b19048, 98090a3b | 2.88, 2.91 | 3.05, 3.14 |
| The service worker compiles the rest while it waits for the network | 7fbfdfa9 | | 2.99, 2.99, 2.99 |

The changes of the second row were measured only together. The audio element cannot affect a push.

| Not kept | Commit | Start | Push |
| --- | --- | --- | --- |
| Compile from a buffer, in an earlier run whose baseline had 3.27 and 3.34 | d9967105 | 3.34 | 3.41 |
| Compile in a worker | ce332462 | 2.92 | |
| That, with six precompilers | 224d9d38 | 2.97 | |
| No loading screen, with and without the preload | 224d9d38 | 2.99, 2.85 | |
| Leave `x509` out with build tags. It removes 1.5% of the module, so it was not timed. | not committed | | |

The whole benchmark then ran three times, each with two users of the new code beside one of the old. The gains are no larger than the differences between users, and both targets are still missed.

| Seconds | f8a7db84 | c78c7244 |
| --- | --- | --- |
| A later start | 2.89, 3.01, 3.71 | 2.87, 2.90, 2.92, 3.03, 3.29, 3.40 |
| A start after a kill | 2.91, 3.04, 3.04 | 2.77, 2.77, 2.79, 2.91, 2.91, 2.96 |
| From a push to the notification | 3.06, 3.25, 3.32 | 2.87, 3.06, 3.11, 3.15, 3.17, 3.24 |

## What stands in the way

Chromium compiles lazily, keeps no baseline code between processes, and lets a service worker start no threads. Compilation hints, once it enables them, would remove most of that time.
Until then two larger changes are left, and neither was built. A snapshot of the initialized memory would save up to 0.5 s, but needs an interpreter in the build and a new random state at each start.
Storing the directory in its verified and decrypted form would save about 0.2 s, and changes the profile's format.
