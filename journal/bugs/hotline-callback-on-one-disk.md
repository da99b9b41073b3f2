# A callback request was lost with a lone instance's disk

- **Found by** a review of the known issues (a model).
- **Symptom.** An instance without a standby confirmed a request from one disk.
- **Cause.** Nothing else had a copy.
- **Fix.** The member's phone keeps a receipt in memory, and returns it at growing intervals. The request is still lost if that phone has restarted too.
- **Cost.** Up to 3 calls a second at a hotline with 5,000 pending requests. A hotline of an earlier release refuses the request of a new phone, so upgrade hotlines first.
- **Tests.** `TestMembersPhoneRestoresACallbackAfterTheLossOfTheDisk`, `TestMembersCopyRestoresOnlyAPendingCallback`, `TestReceiptNeedsTheKeyAndItsMember`.
