# The round trip of a handshake marked a new attachment's repair policy

- **Found by** the audit, which reported `order of arrivals` at the policy's timeout in 2 of 38 runs on starved CPUs.
- **Symptom.** In the simulation, handshakes that took 100 ms longer than keepalives left all 200 attachments of woken phones with a timeout of 12 ticks for over 40 s, and all
  200 of settled phones had 8. On a link of 256 kbit/s with a round trip near a class's bound, the size of the handshake sufficed: 200 against 154.
- **Cause.** [The first lease moved into other packets](../call-traffic.md), which removed the keepalives that followed a handshake. Those had also measured the link. A wake's first periodic
  keepalives get no reply, so its policy rested on its handshakes for two or three intervals. The tests gave handshakes and keepalives the same delay.
- **Fix.** After each handshake, a phone replaces both round trips with those of keepalives, once no packet has arrived for 6 s. It sends another lease 1.5 s later if the policy has changed.
  The keepalives replace a call's first heartbeat, and a short wake ends before them.
- **Rejected.** One timeout for all short links would delay their repairs from 160 to 400 ms. The saved round trip is wrong after a change of network. Keepalives right after the handshake would cost each call 8 packets.
- **Cost.** A login or a roam takes 4 more packets, and a wake with a first heartbeat 2 more. The ledger of a call between sleeping phones has no heartbeat, and stays at 40.9.
- **Limits.** On a link of 32 kbit/s with a short round trip, a new attachment looks like one on a fast link until its first full-size keepalive, within 40 s. The two keepalives leave together, as at
  the longer intervals, so the second waits for the first. On that link of 256 kbit/s, 172 woken attachments now have the longer timeout, against 150 whose portals answer in turn.
- **Test.** `TestSlowHandshakeDoesNotMarkTheRepairPolicy`.

## The audit's power

The audit missed the planted table of b33afc4 under load. Its best features had 50 or 51 hits in 72 tries, where chance gives 2.25, but their mean ranks were only 4.0 to 7.2 standard deviations from chance, and a finding
needed 6. The number of hits is now a second test. Filling the entries that the suspensions had freed gave only 4.9 to 7.8.
