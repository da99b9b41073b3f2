# The explorer reported a refused call as lost

- **Found by** the explorer, with seed 7530125 (`lost-call`).
- **Cause.** Two held invites overtook the reply to a wake. At the reply, the first rang and the second was refused as busy. The check looked for another call only when an invite's packet arrived.
- **Wrong guess.** The phone was killed a second later, which suggested [the kill during a wake](kill-during-wake-loses-call.md).
- **Fix.** The check applies the same condition when the phone handles its early invites. The product is unchanged.
- **Test.** `TestEarlyInviteIsUnshownUntilItRingsOrIsRefused`.
