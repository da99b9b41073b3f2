# The registration's lifecycle is a state machine in the core

## Problem

The SDK kept a second copy of the registration's state. Each call of `Login`, `Resume`, `Logout` and `Suspend` was a goroutine that
took the mutex several times, and inferred what had happened in between from six counters. Overlapping calls of `Suspend` needed a
semaphore, and woke the phone that the previous one had just suspended. None of that ran in the deterministic simulation, so a failing
seed of `test/sdk` might not repeat, and several past bugs were races between those goroutines.

## Options

| Option | Result |
| --- | --- |
| Add the operations to `phone.Phone`. | One state, but every simulated phone carries it, and the type grows again. Much of it concerns the time before the phone has a region. |
| One requested state (offline, online, suspended) and a reconciler. | It cannot express the documented results. A cancelled `Login` must return to what was requested before, unless its request may have committed, and each overlapping call needs its own result. |
| A package above `phone.Phone`, with a list of operations and a driver interface. | Chosen. |

`lifecycle.Lifecycle` is the only caller of the phone's `Login`, `Wake`, `Logout`, `Suspend` and `PowerOff` in the SDK. An operation gets its
result from the transition that decides it, so no counter is left. A takeover is sent exactly while a `Login` is in the list. What must be saved is one
comparable value, which goes to the driver when it has changed. The SDK opens sockets, searches for regions, writes the profile, and waits on a channel for each result.

`phone.Phone` still has its own five states. They describe the request on the wire, and `Reconcile` follows them in two places: when the
phone abandons a suspension for a call, and when it stops being callable.

Two behaviors changed. Overlapping calls of `Suspend` share one suspension. A `Login` or `Resume` fails a waiting `Suspend` at once, not when
that reaches the network.

## Evidence

`simnet.Application` runs the same code under the oracle and the history checker. `TestOverlappingOperationsKeepTheirPromises` draws 24 overlapping
operations, cancellations, outages, kills and calls on two devices. 1,200 seeds passed in 56 s on a loaded machine, and each repeats exactly.

The random test alone caught only one of five mutants of the package: the others leave the phone in a legal state that is not the promised one. Three directed
scenarios now catch those.

`Close` is still a sequence in the SDK, which `simnet.Phone.Close` repeats.
