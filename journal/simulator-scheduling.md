# Keeping the simulator out of the measurement

Millions of phones share the simulator's CPUs, which real phones do not. Each entry below is a way in which that
distorted a result.

## A starved simulator collapsed, and stayed collapsed

**Symptom.** The first run on `full` (600,000 phones, 4,000 calls/s, on a machine that other jobs had saturated) had 6,130
ringbacks in 235,450 attempts, and none after the 20th second. The load average was 360, and the simulator grew to 20 GiB. It
took five minutes to recover after the load had stopped.

**Wrong guess:** the routers were overloaded. Their queueing delay was 0.1 ms. But each portal had dropped 8,700 requests as
expired, so packets were waiting more than 5 s inside the simulator, and had refused 53,000 handshakes without a cookie.

**Cause.** The kernel shares CPUs by thread, and 32 workers competed with hundreds of runnable routers. The loop gave packets,
timers and new calls a fixed share each. So keepalive timers fired while their replies waited in the queue, phones declared their
portals dead, and each replacement cost the simulator 0.5 ms more.

**Two changes.**

1. A worker serves packets, then timers, then new work, in strict priority. A timer cannot fire ahead of a reply that has arrived,
   so lack of CPU only delays arrivals, which the report shows as lag. With one CPU for a load that needs 1.2, the simulator fell
   6.9 s behind, warned, dropped no packet and finished with no violation, in 1.6 GiB for 200,000 phones.
2. Routers that share CPUs with the simulator and greatly outnumber them run at a lower priority (niceness 10 for `full` on 32 CPUs,
   0 for `medium`). Overload then lands on the routers, which refuse calls as designed. This change was not measured by itself.

## Sleeping

With workers parked in the Go runtime's poller, a profile of `crisis.toml` had 51% of the simulator's time in the scheduler
(`findRunnable`, futexes and its lock). Workers now block their own threads in `ppoll`, and a busy one sleeps for a fixed 0.5 to 2 ms
and then reads a batch.

| Load | Runtime poller | `ppoll` |
| --- | --- | --- |
| 400 calls/s on 30 workers, CPU seconds in 10 s | 9.1, 9.6, 11.2 | 12.6, 13.3 |
| Share of a profile spent waiting and scheduling, with `crisis.toml`'s link delay | 51% at 9,000 phones per worker | under 10% at 100,000 phones per worker |

So it is a loss at low load, where the runtime's monitor thread polls for the blocked workers (18% of the profile) and nothing is
short of CPU. The second row compares different loads and is only indicative; a direct comparison was spoiled by other jobs on the
machine. It stays because of the fixed interval: on loopback the sender pays for waking the receiver, so a worker that waits on its
socket bills the portals for wake-ups that remote phones would not cause.

## `crypto/ed25519` and a slice of keys

`runtime.getWeakHandle` and `addspecial` took 13% of the setup at only 1,000 phones per worker. The standard library caches each
expanded private key under a weak pointer, the runtime keeps a span's weak pointers in a linked list, and all of a worker's keys lie in
one slice. That is quadratic. Registrations are now signed by circl, which has no cache.
