# Members at home missed a rotation during a cut

- **Found by** an independent tester of the cores (a model).
- **Symptom.** If the core had replaced its keys during a cut, regional members' calls across the border rang late or failed soon after the repair.
- **Cause.** Only a phone that the cut had stopped entirely asked for the directory's version at the repair. A member at home learned it at its next keepalive. Until then it sealed its invites for retired keys, and the global groups dropped them.
- **Fix.** That member also asks at the notice of the repair.
- **Cost.** One keepalive for each awake member. A portal that gets the update only after its notice still announces it at the next keepalive.
- **Tests.** `TestMembersAtHomeRingOthersSoonAfterACutInWhichTheCoreHasRotatedItsKeys`.
