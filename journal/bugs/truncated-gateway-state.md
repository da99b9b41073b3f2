# A truncated state file lost the gateway's registrations

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** A gateway that started with a truncated `sip-state.json` warned, sent no BYE for an interrupted call, and rang no softphone until it registered again.
- **Cause.** The file had no second copy. Writes are atomic, so the damage comes from the disk or another program.
- **Fix.** Each save also writes `sip-state-copy.json`, which is encrypted and wiped with the profile. A start reads it if the first is damaged or missing, and rewrites both.
  If both are damaged, the gateway still starts with a warning, because refusing would make the user unreachable.
- **Cost.** Two writes per save, of which a REGISTER waits for both. An older version ignores the copy, and its wipe does not remove it.
- **Test.** `TestDamagedStateFileLosesNothing`.
