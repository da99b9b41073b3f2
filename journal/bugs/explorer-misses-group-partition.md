# The explorer did not count a partitioned lighthouse group as an outage

- **Found by** the explorer, seed 12002126 (`lost-hangup`).
- **Symptom.** A partition blocked all output of a lighthouse group for 65 s, until 60.2 s after a hang-up, which arrived 0.9 s later. No frame could have arrived in time.
- **Cause.** The group kept its leader, the other group kept the spines ready, and no rule took a message, so `measureOutages` saw nothing.
- **Fix.** It also counts the time in which all output or all input of the phone's group is blocked. The outage must still last a minute, and the hang-up
  must arrive within a minute of its end.
- **Test.** `TestOnlyACompletePartitionOfALighthouseGroupIsAnOutage`.
