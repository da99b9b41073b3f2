# A renewal never completed on a very thin link

- **Found by** an independent tester of privacy (a model), with real routers.
- **Symptom.** At 5 kbit/s and a round trip of 1 s, no phone renewed its membership in three wakes.
- **Cause.** The request's timeout of 5 to 6 s started while the packets of the wake still filled the link. The phone then discarded the route of the reply.
- **Fix.** The timeout starts when a portal acknowledges the request, and the whole attempt ends after 20 s.
- **Rejected.** A longer timeout for every link would [show a woken callee](renewal-marks-woken-callee.md) for longer while the issuer is down. A wake cannot tell a thin link from a long one in time.
- **Cost.** A phone whose portals are silent repeats the request for 20 s.
- **Test.** `TestRenewalTimeoutStartsAtTheAcknowledgment`.
