# Calls ring late after a phone's two portals crash in turn

**Open.** A review of the journal and the documents (a model) found it. In the simulated network, calls rang up to 24 s late when a
callee's two portals crashed 40 s apart.

**Cause.** A phone replaces one lost portal after up to 75 s, so that a lighthouse's log shows less clearly who was at that portal
([portal-loss.md](portal-loss.md)). A shorter delay would widen that leak. No fix has been attempted.

**Test.** `TestCallRingsPromptlyAfterSequentialPortalCrashes`, which is expected to fail.
