# After a move of slots, a hotline's caller waited beside free operators

- **Found by** an independent tester of call histories (a model).
- **Symptom.** After a third global lighthouse group was added, 14 of 80 global callers stayed at position 1 for over a minute while an operator of a regional home was free.
- **Cause.** A referral has two transit groups. Until its next registration, up to 10 minutes after a move, a phone excludes both its old and its new group from transit. If those were the two, it refused
  every referral. In the same way, a query or a hang-up by identity could find no transit group, and nothing but an invite started that registration.
- **Fix.** An attempt with a referral from another home selects its route at its first transmission. If the directory has changed any group's slots or key since the phone's last registration,
  the phone registers first. Every such phone does so, whatever its group. A query or an end that finds no transit group starts the registration too.
- **Options rejected.** Released phones refuse a referral with a third transit group. A refusal followed by a registration, or a delay of only the affected phones, tells the hotline that a withheld caller's group is one of the two.
- **Cost.** A caller's first such attempt after a change waits for one registration and up to 350 ms more. After 2 s it takes a usable route without that registration, so a longer wait for a failing registration still suggests the caller's groups.
  An attempt with such a referral that starts during a wake has no provisional invite.
- **Tests.** `TestReferredAttemptFollowsANewBindingAfterAMoveInEveryGroup`, `TestReferredAttemptUsesItsOldBindingIfTheRefreshHasNoReply`, `TestReferredAttemptWithOnlyOwnGroupsEndsUnsentIfTheRefreshHasNoReply`,
  `TestMessagesByIdentityGetATransitGroupAfterAMoveBetweenTwoGroups`.
