# A device that returned from a long outage missed its takeover

- **Found by:** an existing scenario, after a change had shifted its random draws.
- **Symptom:** after 200 s without reception, a displaced device reported that it was callable, and did not learn of the takeover.
- **Cause:** in an outage a phone gives one portal up and keeps the other. If that one answered before the next handshake did, the phone asked for a [redirect](../redirects.md) and did not register. The lighthouse's notices had ended after 90 s.
- **Fix:** a phone that no portal answers registers with its next attachment.
- **Cost:** one registration after an outage of the access link, which the other order of events caused already.
- **Test:** `TestPhoneRegistersAfterAnOutageWhicheverPortalAnswersFirst`.
