# The media relay truncated large RTP packets

- **Found by** an independent tester of the SDK and the gateways (a model).
- **Symptom.** The peer got the first 2,048 bytes of each packet of uncompressed stereo audio.
- **Cause.** The read buffer assumed an MTU, which the loopback path to the softphone does not have.
- **Fix.** Packets of up to 16,000 bytes pass whole. A longer one is dropped, because coturn would truncate it.
- **Cost.** 28 KB of memory for each stream.
- **Test.** `TestLargeRTPPacketIsForwardedWhole`.
