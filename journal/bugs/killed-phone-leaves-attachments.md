# The wake of a killed phone left two attachments with one address

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** A phone was killed while it was awake, and a call's push started it again. A portal then had two attachments with its IP address for up to 164 s, for 11 of 12 callees and no idle phone.
- **Cause.** The new process knew nothing of the old attachments, and a portal cannot tell them from those of other phones behind the same NAT.
- **Fix.** The saved record has their delivery secrets. The wake asks each portal for the attachments at its own IP address, as salted tags, and ends those that it recognizes. [The options](../attachment-proofs.md#the-attachments-of-a-killed-phone) are in the design entry.
- **Result.** Real dumps showed two attachments for 0 of 12 callees, and had for 10. An attachment at a portal that the wake does not draw still runs down, whether or not there is a call.
- **Cost.** A wake after a kill or a `Close` that lasts over 2 s has two more requests and replies, and one more of each for a predecessor that it finds. A portal scans its table a second time in each second that has such a request.
  The record has format 5, which an earlier release treats as damaged. An earlier portal ignores the request, which the phone sends six times.
- **Left open.** The record names an attachment only from the commit of its registration on.
- **Tests.** Those of `predecessor_test.go`.
