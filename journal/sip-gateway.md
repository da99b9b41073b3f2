# The SIP gateway

## Problem

An unmodified softphone must work, and SIP headers are full of addresses and identifiers that must not reach the peer.

## Terminate SIP, do not tunnel or filter it

A proxy that strips headers leaks whichever header it does not know. The gateway is a user agent instead, and hands the
SDK one byte string: the body, and only if its type is `application/sdp`. A multipart body can hold a location object, so
it is refused and not unpacked.

The description is not rewritten. A real trace showed what that costs: baresip writes `a=ssrc:... cname:sip:alice@...`,
so a call with the caller ID withheld still names the SIP user. Scrubbing was rejected, because the same name is in RTCP
and the same description holds the IP address, so it would promise an anonymity that the media path takes away. The
gateway accepts any user name instead, and the guide says to use `user`.

## sipgo's transactions, but not its dialogs

sipgo v1.7.4 parses, and runs the transaction state machines. Its dialog sessions were read and not used:

- They do not cover re-INVITE, so 2xx retransmission and ACK were needed here anyway.
- `WaitAnswer` returns "cancelled" when a 200 crosses the CANCEL, without ACK or BYE. The softphone would stay in a call.
- `WriteResponse` creates its 64×T1 timeout inside the retransmission loop, so the timeout never fires.

Four more of its behaviors needed care. It writes display names unescaped, so a certified name with CR LF would inject
headers. It refuses UDP messages above 1,300 bytes. It logs whole messages. Its automatic 487 has a fresh To tag unless
the request carries one.

## Offer and answer must be explicit

I first asked the phone core for a one-way "new description" message, with the gateway treating the next one received as
the answer. That loops: an answer that arrives after a timeout looks like an offer, draws a re-INVITE, and its answer looks
like an offer at the other side. Comparing bodies does not help, since SDP's version number rises each time. The core has
offer, answer, reject and crossed, which map to re-INVITE, 200, 488 and 491.

## Busy or declined

The overlay rings before the softphone has answered, so "busy" can follow RINGING. The core had no such message and gained
`RejectBusy`. baresip 1.0 sends 486 both when it is busy and when the user declines, with the reason phrase `Rejected` for
the latter. Treating every 486 after a 180 as "declined" would misreport softphones that ring and then report busy, so the
gateway reads the phrase.

## Authentication

Loopback is not a trust boundary on a multi-user machine, and a local program that can send INVITE can call as the user.
So digest authentication is on by default, with a generated 130-bit password; MD5 is tolerable because nobody chooses it.
Nonces are valid once, which costs a second round trip on loopback per request and needs no counters. Challenges keep no
transaction. In-dialog requests are authenticated by the gateway's random tag.

SIPp's built-in scenarios neither register nor authenticate, hence `--no-auth` and `--softphone`. The first is off by
default and refused on any other address than loopback.

## 1,000 SIPp calls through two gateways

`go test ./internal/sipgateway -run SIPp -sipp-calls 1000 -sipp-rate R -sipp-limit L`

| offered | before pacing | with pacing (88376b2) |
| --- | --- | --- |
| 10/s | 0 failed | 0 failed |
| 20/s | 0 failed | 0 failed |
| 50/s, SIPp's default concurrency | 476 failed | not run |
| 100/s, one call at a time | not run | 0 failed, in 60 s |

About half passed at 50/s, which is the member's quota of 72 invites per 3 s. Raising the quota would weaken the defense
against a flooding member for the sake of a test tool, and retrying a refusal would amplify a real overload. The gateway
spaces its attempts by 50 ms instead, which a person never notices. Above 20/s a tool must still limit its concurrency, or
the excess gets 486.

A phone has one call at a time, and SIPp redials as soon as its BYE is answered. The next invite could then overtake the
hang-up in the overlay and find the callee busy. The gateway answers BYE at once but holds the line until the peer
acknowledges the hang-up, and a new INVITE waits up to 2 s for it. Allowing several calls would have hidden the race, and
changed the default from "busy" to call waiting.
