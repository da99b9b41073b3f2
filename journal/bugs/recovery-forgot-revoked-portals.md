# A recovery forgot revoked portals and the issuer's settings

- **Found by** two independent testers of the operator's tools (models).
- **Symptom.** After `mist authority recover`, phones with an old link connected to a seized unlisted portal again, or kept connecting to one that was revoked afterward.
  An old topology file also reverted the issuer's `roster` and `membership_lifetime` without any output.
- **Cause.** The recovery read neither the revoked portals nor the issuer's entry from the directory. A revocation needed the portal's static key, which only its request had, and no bundle had the `roster` setting.
- **Fix.** The recovery adopts both parts of the directory. A relay's view has the digest of each unlisted portal's static key, and a global lighthouse's view has the `roster` setting.
  The authority keeps the digest of a portal whose enrollment a recovery ends.
- **Cost.** A view grows by 10 bytes for each unlisted portal. Bundles that an earlier release has signed lack both fields. After a recovery from those, enroll a portal's request before you revoke it.
- **Tests.** `TestRecoveredAuthorityEqualsTheCurrentOne` compares every view, the directory, the links and the services' files over random histories.
