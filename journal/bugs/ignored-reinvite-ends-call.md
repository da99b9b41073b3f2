# The gateway ends the call of a softphone that ignores INFO and re-INVITE (open)

- **Found by** an independent reviewer of [the restart detection](restarted-softphone-keeps-call.md) (a model), with a scripted softphone. The third fix there caused it.
- **Symptom.** An unregistered softphone with `--direct-media` and no visible media port responds to every OPTIONS, but to no INFO or re-INVITE. Its call ends after 74 s, or 94 s if it does not allow INFO.
- **Cause.** The timeout of the INFO causes a re-INVITE, whose timeout ends the call.
- **Failed attempt.** Ignoring the timeout of that re-INVITE kept the call for the 150 s of the run. The gateway then also kept the call of a softphone that has restarted and discards
  the requests of an unknown dialog: both send the same messages, so no rule can serve both.
- **Decision.** The behavior stays. RFC 3261, 12.2.1.2 ends a dialog at such a timeout, and a running softphone that ignores re-INVITEs loses its call at the peer's first update anyway.
- **Test.** `TestCallSurvivesASoftphoneThatIgnoresInfoAndReinvite`, expected to fail.
