# Each election restarted the fence of a move

- **Found by** an independent tester of the registry (a model), as logins of 35 to 78 s under random faults and moves. A developer traced them.
- **Symptom.** Registrations in moved slots were committed, but none was acknowledged until one leader of the target had lasted 10 s.
- **Cause.** Only the leader timed the wait for the source's leases and invites, from its own first look at the slot.
- **A wrong guess** was the fence of a registration, whose group bound already outlasts elections.
- **Fix.** The wait counts from when the member applied the acquisition, or from its start if that record is from its disk.
- **Result.** One run each of 180 s, with 150 active identities, a fault in each of three groups about every 7 s, and a new topology about every 15 s. The runs
  had different random faults, and 1,500 and 300 sleeping phones. Before, 230 operations took over 35 s, and the slowest timed out at 120 s. After, 25 did, and the slowest took 46 s.
- **What still adds up.** Each move and each start of a whole group costs 10 s, as does a new leader that has just started.
- **Test.** `TestElectionsDoNotRestartTheFenceOfAMove` fails without the fix.
