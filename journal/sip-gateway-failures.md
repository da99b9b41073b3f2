# The SIP gateway under restarts, moves and overlapping requests

## Problem

The first gateway passed 1,000 SIPp calls and a baresip call, and failed directed probes. A REGISTER with two contacts
lost the binding. A softphone that had exited rang and then "declined". A gateway restart lost the registration for up to
an hour. A softphone killed in a call left the line busy. A cancelled re-INVITE stayed applied at the peer. The tests had
only cooperative peers that never vanished, and three assumptions were behind all of it: a registration means that the
softphone runs, one SIP transaction is one overlay exchange, and a goroutine may block in a transaction.

## Own sockets under sipgo's parser and state machines

I first meant to keep sipgo's transport and transaction layers. Reading v1.7.4 ruled that out:

- Each message gets its own goroutine, so a CANCEL can overtake its INVITE and CSeq order cannot be enforced.
- A transaction is bound to one TCP connection, so a response is lost after a reconnect.
- If a connection has closed before its request is handled, it resolves and dials the Via host, before authentication.
- It keeps an entry for every UDP source forever, truncates datagrams at 32 KiB, and closes a connection without a
  response at 64 KiB.

`NewServerTx` and `NewClientTx` accept any `sip.Connection`, so package `endpoint` keeps the parser and the state
machines and replaces only those layers.

## A registration proves nothing

| option | verdict |
| --- | --- |
| Probe each binding with OPTIONS, as a PBX does | Rejected: wrong for one probe interval after each exit, and wakes the device. |
| ICMP errors and TCP close | Rejected: neither exists for a paused process or a host that left the LAN. |
| Send nothing until the softphone sends more than 100 | Chosen. It adds one local round trip to the ringback. |

That was not enough: a second caller would get "busy" from the phone core while the first waited for the dead softphone.
So the gateway decides "busy" itself, and counts only calls that a softphone is known to take part in.

In a call, OPTIONS after 10 s of silence and RFC 3261's 32 s timeout end the call of a dead softphone (42.4 s in the
test). Shorter would end calls in a Wi-Fi gap. A new registration, or an INVITE while the line is full, is evidence of a
restart and cuts the timeout to 4 s (4.8 s to the next call), [if the old socket is closed](bugs/gateway-drops-connected-call.md). A softphone may respond to OPTIONS without looking the dialog
up, so a re-INVITE with the unchanged description follows in that case. It is not periodic, since it can disturb media.

## Two sides that disagree

A CANCEL cannot recall an offer that is already in the overlay. Ignoring the CANCEL and sending 200 would be consistent, but
an answer in an ACK and an answer to an expired offer cause the same disagreement. One mechanism covers all three: the
session records the descriptions in effect at each side, and offers the outdated side the other's until an answer changes
nothing, at most four times. A repeated description needs a higher `o=` version, so the gateway now rewrites that number.

For an offerless re-INVITE, the obvious offer is the peer's last description. It is wrong: after a hold that says
`recvonly`, and no answer to it can resume. The gateway offers `sendrecv`, and the peer's real answer corrects it. Asking
the peer for an offer would need a new message that every application must handle. An offerless first INVITE needs none:
it is an empty description, and the callee's gateway delays its ACK until the caller's first update.

## The state file

It holds the bindings, and for each connected call what a BYE needs: tags and Call-ID, without the peer's address. The
last CSeq is not stored, since that would take a write per probe; the BYE uses 2^31 - 1. An unreadable file [has a copy](bugs/truncated-gateway-state.md). Two are a warning,
because softphones register again and refusing to start would make the user unreachable.
