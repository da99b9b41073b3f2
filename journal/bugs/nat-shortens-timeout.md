# A phone missed calls for 30 minutes after its NAT shortened its timeout

**Found by.** A review of the journal and the documents (a model).

**Symptom.** After a change from 120 to 30 s, 13 of 20 calls to phones that showed `online` were late or lost.

**Cause.** The phone measured the timeout every 30 minutes. A changed port restarted the measurement, but many NATs reuse the
port.

**Fix.** Between searches, the phone tests the interval in use on its second socket every 64 to 80 s. The packets leave with its
keepalives, so the radio wakes no more often. A failure selects the shortest interval at once and starts a search.

**Limit.** Calls can be late until a check fails, about 2 minutes after the change at most. A NAT announces nothing, so only the
shortest interval for every phone would avoid that.

**Attempt, not kept.** With the shortest interval, 8.4 s, for every phone, `TestCallRingsAtOnceAfterTheNATShortensItsTimeout` passes. An idle hour then takes 1,254 packets and
86,846 bytes, and the radio of every awake phone wakes seven times a minute. Three tests of idle traffic failed, and no portal has been measured at that load. The test is expected to fail.

**Cost.** An idle hour takes 48,886 bytes in place of 39,910, and 35,605 in place of 25,988 behind a 120 s NAT. A portal gets 40
to 73% more packets from an idle phone.

**Tests.** `TestEveryCallRingsSoonAfterTheNATShortensItsTimeout` and `TestPhoneNoticesThatTheNATTimeoutHasShrunk` in `scenario`.
