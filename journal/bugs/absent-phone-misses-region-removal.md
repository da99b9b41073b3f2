# A phone that is absent during the removal of its chosen region stays `unreachable`

**Found by** an independent tester of the operator's tools (a model), with 4 of 4 phones. **Open.**

**Symptom.** A phone with `--region` was suspended while that region was retired and its routers were stopped. It then reported `unreachable` without
end. A running phone reports `unknown_region`. Neither can be called until the user chooses another region.

**Cause.** Only portals supply the directory, and the phone may contact only those of its region, which are gone.

**Why the phone cannot know.** Silence from those portals is all that it observes, both after a removal and during an outage of the region or of its own network.

| Option | Why it was rejected |
| --- | --- |
| Fetch the directory from another region after a timeout | That region learns the phone's address, which `Options.Region` promises to prevent. Blocking the chosen region would force it. |
| Report `unknown_region` after a timeout | It is wrong in an outage, and leaves the phone offline afterward. |
| Put the list of regions into the push | It reaches only a phone that is subscribed and called, and the SDK never receives a push's body. |

Another developer (a model) tried to refute this, and could not. A grace period in which the retired portals still serve the directory only moves the limit: a longer
absence misses it. A removal date in the directory reaches only a phone that was present after the decision. DNS or a server outside the region would learn
the address and the chosen region. An expiry of the stored directory also passes during a long absence without a removal.

The manuals now describe this state. `SetRegion` or `roam` ends it.

**Test.** `TestPhoneThatWasAbsentDuringTheRemovalOfItsRegionReportsIt` in `client` is expected to fail. It first requires that the phone probes no
other region, and that `SetRegion` completes the login.
