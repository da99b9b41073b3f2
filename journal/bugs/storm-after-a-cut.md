# The repair of a cut overflowed the uplink

- **Found by** the runs of the crisis on separate machines, and by `country-cut-share.toml`.
- **Symptom.** After a cut of 70 s, the country offered three times its uplink's capacity, and calls across the border were refused or late for over 30 s. At full size its portals were overloaded too.
- **Cause.** Every waiting login, wake and hang-up was repeated every 4 to 8 s during the cut, and again at the portals' notice. A wake claimed the priority of an admitted call, the relays' gates were open, and logins then kept 30% of the uplink.
  A tenth of the phones also left their portals, because other portals answered a moment sooner.
- **Fix.** A message that a cut stops is repeated every 30 s. After the repair, wakes and CANCELs leave at random times within 30 s, and the relays give logins only the spare capacity. See [cut-storm.md](../cut-storm.md).
- **Cost.** On a nearly full uplink the last logins follow the repair by about 45 s.
- **Tests.** `TestCallsCrossTheBorderSoonAfterALongCutWithWaitingLogins`, the others in `cut_storm_test.go`, and `repair_pacer_test.go`.
