# The default bootstrap file locked out a restricted phone

- **Found by** an independent tester of the SDK and the operators' tools (a model). It was a regression of [the fix that made such a phone fail closed](restricted-phone-failed-open.md).
- **Symptom.** After the upgrade from 8bd45e4d or the retirement of an authority key, a phone with `--region` installed the default file and sent no packet. Its status blamed the connection or the protocol version.
- **Cause.** Such a file ends the portals of older directories, but listed only a few regions.
- **Fix.** From the first publication that ends any directory's portals, the default file lists two portals in every region. `issue-bootstrap` names the regions that a narrower file omits.
  A phone that has no portal of its region reports `ErrRegionPortalsUnknown`. It now also fails closed if the file names its region only for that region's home, or if the listed portals do not answer. In both cases it had searched the file's other regions.
- **Rejected.** A file could vouch for the phone's known portals without their addresses. A list of their public keys would let a stolen authority key pair one with a false address, and a hash that covers an IPv4 address reveals it.
  Returning to a few regions after some time would lock out a phone that has been off for longer.
- **Cost.** The default file of such a network exposes two portals of every region to a censor, and has 9.2 KB instead of 1.2 KB on the topology `full`. An operator can still issue narrower files.
  A restricted phone whose portals have ended needs one of the file's two portals in its region to answer, or another file.
- **Tests.** `TestDefaultFileAfterAnUpgradeLeavesEveryRestrictedPhoneAPortal`, `TestDefaultFileAfterTheRetirementOfAnAuthorityKeyListsAllRegions`, `TestIssuedFileNamesTheRegionsInWhichItLeavesNoPortal`,
  `TestRestrictedPhoneWithoutPortalsSearchesNoRegionAndNamesTheCause`, `TestRestrictedPhoneWaitsForAFileThatListsItsRegion`.
