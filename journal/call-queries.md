# A silent peer is asked whether the call exists

## Problem

A phone that is killed during a call has sealed no end. Its lighthouses answered the peer with `gone` only if the phone logged in within 15 minutes, and nothing made it log in.
After a rotation of the keys the peer's handle did not even open. The explorer's first seeds with a loss of all disks showed another case: a TIMEOUT got its receipt while
the callee's binding was lost, and the callee stayed answered for good. In each case a running phone knew that it had no such call, and could not be asked.

## Options

| Option | Result |
| --- | --- |
| Seal an end when the call connects, and save it. | The profile's modification time would date each call of an awake phone. It covers only a kill. |
| The lighthouses answer `gone` for longer. | A blocked caller could keep a handle and learn of the phone's next start. They cannot tell it from a peer whose call is open. |
| End the call after some unanswered PROBEs. | Tried earlier. It ends live calls in an outage, against P5. |
| A real attempt that the phone does not show. | Its records would fill the inbox of a phone that is off, and be counted as dropped calls. |
| An authenticated query that has no record. | Chosen. |

The earlier objection to a reply by the new tenure was that it shows any member that the phone is online. That holds only if the phone cannot screen the sender. A query is a
Noise message like an invite, so an ignored peer gets nothing, and any other could already detect the phone by an incomplete invite. It carries the PROBE by identity that repaired
handles, and replaces that message.

## The push

A killed application stays off until a push starts it. One query of each silence therefore requests a push of low priority. The phone then logs in, about 80 s after its last record.
Only a query that follows a receipt for an earlier one requests it. Without that rule, each call that outlasts an outage of a group would push both of its live phones at the end.
A phone that has been without a network for 30 s after a PROBE still gets a push that brings no call.

At first only one query requested a push, and the leader kept none. That sufficed for a killed phone, whose login starts a new tenure. A suspended phone keeps its tenure, and had suspended again before the next query, so
[its peer stayed in the call](bugs/refused-attempt-strands-callee.md). The leader now delivers the latest query after each registration, like a live invite. The push is requested five times, at doubling intervals, because
one can be lost and overload can delay its wake. Queries keep the priority of a new call: after a power cut, those of all interrupted calls would otherwise displace the new ones.

## Cost

A silent call sends six queries 10 s apart, and then one with about each PROBE interval. Each costs the two phones a handshake, and may delay the acknowledgment of the peer's login by 7 s.

## What remains

- The callee of a call without a caller ID cannot address a query. Only the 15 minutes apply to it.
- A callee's query has no caller ID. With its certificate, any caller whom it had answered got its name by falling silent. A caller that ignores withheld calls therefore does not respond.
  The push still starts it, and its lighthouses then answer within the 15 minutes.
- A phone that ignores the peer, or that defers ringing and has confirmed no call, does not respond.
- A phone that was off for over 25 minutes, and then runs for only seconds at a time, may meet no query. A push for each query would wake a phone that ignores its peer for as long as that peer stays.
