# A softphone that used STUN had no media

- **Found by** an independent tester of the SDK and the gateways (a model).
- **Symptom.** The softphone described a public address and a port that its NAT had changed. The call was connected and silent.
- **Cause.** The relay accepted only packets from the described address, or from a loopback address with the described port.
- **Fix.** If the described address belongs neither to the gateway's host nor to the source of the softphone's SIP messages, the relay takes the first port of that source from which a packet comes.
- **Cost.** Such a softphone receives media only once it has sent a packet, as behind any NAT. Another program on its host could send first.
- **Tests.** `TestSoftphoneThatDescribesAMappedPortIsAdmitted`, `TestOnlyTheSoftphonesHostSuppliesAMappedSource`.
