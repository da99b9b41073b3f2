# An application's Storage cannot order two processes

## Problem

Two [known issues](../docs/known-issues.md) concern an application's own `Storage`. Of two processes' concurrent changes of the portal links, one can be lost. A record can also outlast a wipe if its writer is killed right after the write.

In both, one process pauses between its last read and its write, while the other runs from start to end. A `Storage` reads, writes and removes records by name. It has no listing and no conditional write, and its only lock belongs to the running phone.

## Options

These were considered by argument, and none was built.

| Option | Result |
| --- | --- |
| One record for each link or change | Without a listing, a reader, an encryption and a wipe cannot find those records. A record that a wipe misses is worse than a lost link. |
| A fixed number of records, selected by the link's set | Two sets can select the same record. The limit of 8 links needs an order among the records, and the bootstrap file stays shared. |
| Read the record again after the write | The paused writer finds its own change, and the other process has already returned. |
| A lock that is made of records | It needs a timeout for a holder that was killed. A handset can pause a process for longer than any timeout. |
| Take the phone's lock for each change | A change would fail beside a running phone, and `Start` during a change. Released programs expect neither. |
| A further method of `Storage` | A required one breaks every released implementation. An optional one helps only an application that could as well order its changes itself. |
| Encrypt every record under a key in the key file | A record that outlasts the wipe would be unreadable. It changes the format of every unencrypted profile, and fixes only the second bug. An application gets the same effect from a `Secret`. |

Both bugs stay open. An application with several processes makes these changes, and its wipe, in one of them.
