# Open: two wrong clocks in a group can revert a login after a loss of all disks

- **Found by** a review of the [fix for one wrong clock](bug-slow-clock-lowers-version-floor.md) (a model).
- **Symptom.** A takeover after the loss gets a version below that of a device from before it, whose next refresh reverts the login.
  Two members must have started with slow clocks after the loss, or with fast ones before it.
- **Cause.** An empty group knows no earlier version, so only wall clocks order a login after them. The median tolerates one error.
- **Not tried.** A floor that follows the [neighbors' correction](bug-wrong-clock-strands-phones.md) after the start would cover errors above 5 minutes, but would also follow
  a wrong majority later. A mark on rows that a login wrote needs no clock, and was [rejected](lost-data.md#the-login).
- **Test.** `TestVersionFloorToleratesTwoWrongClocks`, expected to fail.
