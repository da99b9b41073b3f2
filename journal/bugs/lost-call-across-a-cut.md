# The rule `lost-call` took the push of a query for that of an attempt across a cut

- **Found by** a run of `country-cut-share.toml`, which reported three lost calls.
- **Symptom.** Each attempt had ended as `unavailable` just before the repair. Its callee had lost power in another call, and got a push just after the repair.
- **Cause.** The push service had accepted each push during the cut, for the query of the silent peer. The checker counted it as evidence of a record, although the attempt could not have reached the callee's home by then.
- **Fix.** A push is no evidence for an attempt that a cut has kept from that home from its start until the push was accepted.
- **Cost.** None. Such an attempt cannot have a record by that time.
- **Tests.** The histories `push-requested-while-the-attempt-is-cut-off`, `lost-call.push-requested-after-the-repair` and `lost-call.inside-cut`.
