# How the SDK learns that the application has a call

## Problem

Under protocol 4 the network erases a call record only when the application has the ring or the report. `CallReports` leaves that to an explicit
call. `Incoming` and `MissedCalls` are released, buffered channels, and programs that use them call nothing.

## Options

| Option | Result |
| --- | --- |
| Acknowledge when the value is queued. | A kill loses up to 16 unread reports, and a ring that nobody saw leaves no trace. |
| Unbuffered channels, each with a goroutine that acknowledges after its send. | Exact, but `len` and a `select` with `default` stop working, and so does reading after `Close`, which the manual asked for. |
| Keep the buffers, and compare `len` with the number of values sent, at the start of each step. | Chosen. |

A channel is a FIFO and the phone is its only sender, so the difference names exactly the values that were read. Every method of a call
is a step, so an answer or a rejection carries the ring's acknowledgment. Otherwise the read is seen within the second after which an
idle phone runs anyway. Only `Close` polls faster, and it gives a fresh report 250 ms to be acknowledged: without that, a program that
resumes and closes at once would show the same reports at each start.

Each report is offered on both channels, so there is no mode to configure, and the unused channel only fills up. A program that reads
`MissedCalls` knows nothing of the dropped count, so the SDK acknowledges that for it. The count would otherwise cause a fetch at each registration.

`client/mobile` reads both channels at once into its own queue. It therefore defers the acknowledgments to the return of `WaitEvent`.
