# A rolling restart was faster than the copies of held invites

- **Found by** a developer (a model), who followed a tester's lead about calls that were lost in quick restarts.
- **Symptom.** Real processes held 400 cancelled invites for 40 sleeping phones. The runbook's rolling restart of their group took 2.3 s, and 75 calls were never shown
  as missed. Without the restart none was lost, nor with only 30 invites. Restarts that did not wait for readiness lost all 30.
- **Cause.** A restarted member is ready before it has its copies, which arrive at 200 KB/s. The next member's drain ended after 0.5 s without traffic, although it had
  not sent them all.
- **Fix.** A lighthouse's drain continues until it has sent its copies to every connected member, and for one quiet period more.
- **Cost.** Such a drain is longer, within its limit of 10 s.
- **Open.** A member that is killed does not drain, and a drain ends after 10 s, which is 2 MB of fragments. Invites that only this member holds by then
  are lost, as when [all holders restart at once](interrupted-wake-loses-call.md).
- **Not built.** A member could report ready only once it has its copies. That needs a new message, and would keep it from serving calls for up to 2 minutes.
- **Tests.** `TestRollingRestartKeepsManyHeldInvites`; without the fix all of its 60 callees lose a call. `TestManyHeldInvitesSurviveARollingRestartWithoutADrain` is expected to fail.
