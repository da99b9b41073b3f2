# The repair policy told a woken phone from idle ones

- **Found by** an independent tester of privacy (a model). The audit had also reported the class of round trip in 2 of 38 runs on starved CPUs.
- **Symptom.** With a radio that sleeps after 10 s, all 16 attachments of woken callees had a timeout of 8 ticks for minutes, and all 60 of idle phones had 17.
- **Cause.** A portal retained a policy that the phone derived from its round trips. An idle phone's keepalives include the start of the radio, and those after a call do not.
- **Fix.** An attachment has no policy. The phone states it in frames and acknowledgments, and the portal [holds it for 3 s](../attachment-proofs.md#the-repair-policy).
- **Cost.** The first frame to an idle phone is repeated after 200 ms on every link, and an acknowledgment has 3 more bytes.
- **Tests.** `TestPortalRetainsNoRepairPolicy`, `TestPolicyOfAFrameAppliesToItsResponseAndIsThenErased`.
