# A NAT mapping probe linked two addresses of a phone

- **Found by.** A review of the SDK's code (a model).
- **Symptom.** A probe that was due between a change of the source address and its detection left from the new address. It holds the ID of the attachment
  that the portal knows at the old one.
- **Cause.** `Send` checked the source address before each packet, and `SendMappingProbe` did not.
- **Fix.** Both use `hasNewSourceAddress`. The probe counts as lost. The UDP probes of a search had the same gap, and showed the old source port.
- **Cost.** One more route lookup for each watched address and probe.
- **Test.** `TestNoMappingProbeIsSentFromANewSourceAddress` and `TestNoSearchProbeIsSentFromANewSourceAddress` in `client/internal/transport`.
