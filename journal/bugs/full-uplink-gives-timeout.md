# Open: a call to a region with a full uplink times out without `busy`

- **Found by** a review of the journal and the documents (a model).
- **Cause.** A spine drops invites to a region whose uplink is full, and tells nobody. If no retransmission passes, the caller gets `timed_out`.
- **Why no safe fix is known.** The refusal must reach the caller through the callee's lighthouse, which knows the callee's identity. Either it depends on the callee's region or it does not.
  - If it does, it tells that lighthouse, and the caller, that the callee is in a full region. A caller can fill the regions in turn with calls to its own phones, and so find any callee's.
    A lighthouse must never learn a region. Encrypting the refusal for the caller would hide it only from the lighthouse.
  - If it does not, one full uplink makes all regions refuse, although they have capacity.
  - The caller cannot turn silence into `busy`, because an ignored caller and an unknown callee must look like a phone that is switched off.

  A timeout under load also hints at a full region, but a phone that is off or ignores the caller gives the same result.
- **Test.** `TestCallerLearnsThatItsInviteWasShed`, which is expected to fail. `TestInvitesToAnOverloadedRegionAreShedWithoutAReply` asserts the privacy rule.
