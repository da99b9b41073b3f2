# Hang-ups waited behind the wakes of new callers

Under an overload of sleeping phones, and without a fault, hang-ups took up to 92 s, which breaks P5. One party had roamed, and its handshakes had the same priority as those of thousands of
refused callers, who repeated theirs every second.

A caller's wake is now new work, and a roam goes before it. A refused caller stops. [The design](../call-admission.md) has the measurements.
`TestHangupAfterARoamPassesAStormOfSleepingCallers` fails if a portal gives callers the priority of an admitted call.
