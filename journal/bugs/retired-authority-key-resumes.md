# Memberships of a retired authority key kept working

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `rotate retire`, a running phone with a membership of the retired key still called. One whose membership had been reissued
showed `online`, and its calls did not ring.

**Cause.** A resumed registration shows no certificate, and a phone reads its certificate again only for a full registration. Revoking an issuer key
forced full registrations by replacing the lighthouses' keys. Retiring an authority key did not.

**Fix.** One rule covers both: a publication that ends the trust in any signer of memberships replaces the keys of all lighthouse groups.
It compares the keys of the two versions, so it also holds after a recovery, and `--dry-run` shows it.

**Cost.** Every phone makes one full registration after `retire`.

**Test.** `TestRetiringAnAuthorityKeyReplacesTheLighthouseKeys` in `test/operations`.
