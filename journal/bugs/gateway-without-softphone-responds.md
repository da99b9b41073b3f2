# A gateway without a softphone showed that it runs

- **Found by** a tester (a model), in the code.
- **Symptom.** A caller with a WebRTC offer got `unsupported_media` from a gateway whose softphone had exited, where every other caller finds the phone switched off.
- **Cause.** The gateway refused such an offer without contacting a softphone, and a registration lasts an hour.
- **Fix.** It sends OPTIONS first, and ignores the call unless a softphone responds within 4 s.
- **Cost.** One local round trip before the refusal.
- **Test.** `TestWebRTCCallerDoesNotLearnOfAGatewayWithoutSoftphone`.
