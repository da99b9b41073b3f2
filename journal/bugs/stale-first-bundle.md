# Publishing again did not correct a new router's first bundle

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A region was published with wrong ports for its relays, and again with the right ones before anything was installed. Its portals got the
  first publication's bundles, dialed the wrong ports, and never caught up.
- **Cause.** `publish` took every router of the previous version for a running one, and left its old bundle in the output directory.
- **Fix.** It replaces each bundle that is still there, and lists their number. That exposes no more, since the old bundle's key opens the update beside it.
- **Limit.** The authority cannot tell whether a router whose bundle was taken away has ever run. That router needs `sign`, as after a move of all its neighbors.
- **Test.** `TestPublicationReplacesAnUndeliveredBundle`.
