# Each election restarted a snapshot

- **Found by** an independent tester of the system's limits (a model).
- **Symptom.** A wiped member of a group with 672 MiB needed 66 s for its copy. With an election every 30 s it never rejoined, and the group had no redundancy.
- **Cause.** The progress of a copy belonged to a leader's term. A copy also needs the log from its start, which only that leader kept.
- **Fix.** The leader sends the follower its cursor four times a second, with the entries that have committed since. The follower holds both, and reports them in every frame. The next leader continues at that cursor,
  and rows now travel in the order of their identities, which all leaders share. At the end the follower passes the snapshot and then its held entries to Raft.
- **Options.** All members could keep the log from the copy's start, but one that restarts has only the log since its checkpoint. Comparing digests needs no log, but under load the inboxes change faster than a slow link resends them.
- **Cost.** The follower holds the log of the copy's duration in memory, and erases it 2 minutes after a leader's last message. A leader sorts its rows at the start of a copy. The copy starts again if the follower restarts.
- **Test.** `TestSnapshotContinuesAcrossElections`. With an election every 10 s its copy takes 34 to 38 s of virtual time, and 33 s without.
