# The spines' metrics counted redirects and takeovers exactly

- **Found by** an independent tester of privacy (a model).
- **Symptom.** After the loss of a portal, the count of redirects was the number of its phones. The count of tombstones dated each takeover.
- **Cause.** Only the counters of a list were blurred, and later events were not added to it.
- **Fix.** Every counter below the lighthouses is blurred, except a list of events that concern only routers.
- **Cost.** A few redirects or tombstones are visible only in `/status` on the router's own host.
- **Tests.** `TestCountsOfRedirectsAndTombstonesAreBlurred`.
