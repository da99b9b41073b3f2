# A phone with DeferRinging answered busy before any confirmation

**Found by.** An independent tester of the fixes (a model).

**Symptom.** A second attempt got `callee_busy` while the first was unconfirmed, so the caller learned that the phone was on.

**Cause.** The unconfirmed call counts toward `MaxCalls`.

**Fix.** While no call is confirmed, an invite that would be busy gets no response and leaves no verdict. Its retransmission
rings or gets `busy`.

**Cost.** A second caller gets `busy` at its first retransmission after the confirmation.

**Tests.** `TestUnconfirmedCallCausesNoBusy` in `phone`.
