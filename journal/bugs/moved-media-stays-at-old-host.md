# Media that a re-INVITE moved to another host stayed at the old one

- **Found by** an independent tester of the SIP gateway's fixes (a model). It was a regression of [the fix for mapped addresses](mapped-softphone-has-no-media.md).
- **Symptom.** A PBX moved the media to a desk phone, and its own RTP continued for 100 ms. The desk phone got none of 200 packets.
- **Cause.** The gateway took the desk phone's address for that of a NAT, and the PBX's late packet for the softphone's real source. Nothing revised that.
- **Fix.** A packet from the described host shows that it is no NAT, and ends the substitution. While the source is the previously described address, both get the media, because a muted desk phone may send nothing.
- **Cost.** A softphone that changes from its local to its mapped address during a call gets each packet at both.
- **Test.** `TestMovedMediaReachesTheDescribedHost`.
