# The cost of a push

## Problem

In the crisis's storm 62% of all pushes are [repetitions](repeated-pushes.md), and each cost a gateway as much as a first push.

## No repetition was removed

Most go to phones that are off. A leader cannot tell those from phones whose push was lost, a service's acceptance says nothing about delivery, and the schedule is a promise. A wake already cancels the rest, and those of different callers are merged.

## Where the time went

One gateway on one CPU, at 1,400 first pushes a second, over HTTP/2 and TLS on loopback:

| Work | Share of the samples |
| --- | --- |
| The key pair, exchange and encryption of RFC 8291 | 19% |
| Opening the token, mostly X25519 | 15% |
| System calls: one read and two replies on UDP, and two writes and a read on TCP | 22% |
| The HTTP/2 client, the scheduler, the allocator and the growth of stacks | the rest; no part has over 5% |

The limit is the public-key operations: 79 µs for P-256 and 39 µs for X25519, in a loop. A saturated gateway needs 212 to 284 µs for a first push, which is 1.8 to 2.4 times that. At a third of its capacity it needs 350 to 450 µs, because it wakes for each.

It uses several cores: 3,400 pushes a second on one CPU, and 8,900 on two, in single runs on a busy machine. I found no stall of its readers. Its log is queued and limited, HTTP runs in other goroutines, and the sweeps under the readers' lock took 0.05% of the samples.

## Options

| Option | Result |
| --- | --- |
| **The gateway keeps a token's key and the secret of RFC 8291 for 15 to 30 s.** | With 60% repetitions at 1,500 pushes a second, 281, 284 and 269 µs for each push became 213, 214 and 230, in alternating runs. It takes about 6 MiB at that rate. |
| **A repetition goes to the gateway that had the last push accepted.** | Without it, one repetition in 12 would find its keys among 12 gateways. It yields to a queue, and a refusal ends it. |
| **An unread request is repeated no faster than its gateway's queue moves.** | At twice a gateway's capacity, 1.2 to 1.5 datagrams for each push in place of 6.5. |
| Send the same ciphertext again. | Not built. It would save 3% more, but a service might discard it as a duplicate, which no test here could show. |
| An HTTP/2 client of our own, with one write for several requests | Not built. The profile bounds its gain at about 15%. |

RFC 8291 describes a new key pair for each message. A receiver keeps no state, so it cannot depend on that, and each message still has its own salt, key and nonce. The service sees one public key for up to 30 s on one endpoint,
which tells it only that the same gateway has sent both messages. The cache is indexed by a hash of the whole token, and holds no endpoint. Its keys open nothing without that token, which the gateway's own key opens anyway.

The rings did not change. These are single runs on one lighthouse group without backbone delays, and none had a violation:

| Ring within 20 s | Before | After |
| --- | --- | --- |
| `push-loss.toml` at an eighth of its size, without crashes | 99.56% of 3,839 | 99.76% of 3,813 |
| `slow-push.toml` | all of 1,184 | all but one of 1,185 |

## Calls to awake phones

A backlog of pushes still refuses calls to awake phones too. A refusal that depended on the callee's state would tell any caller, also a blocked one, whether that phone is awake.
The only way around that is to deliver every invite, and to refuse those that nobody has claimed after a second. That delays each refusal, and races with late claims, so I did not build it. The backlog now needs an overload of all gateways by pushes that have not failed.
