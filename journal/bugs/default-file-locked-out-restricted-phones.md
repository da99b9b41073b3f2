# The default bootstrap file locks out a restricted phone (open)

- **Found by** an independent tester of the SDK and the operators' tools (a model). It was a regression of [the fix that made such a phone fail closed](restricted-phone-failed-open.md).
- **Symptom.** After the upgrade from 8bd45e4d or the retirement of an authority key, a phone with `--region` installs the default file and sends no packet. Nothing warned the operator, and its status blamed the connection or the protocol version.
- **Cause.** Such a file ends the portals of older directories, but lists only a few regions.
- **Partial fix.** `publish`, `sign` and `issue-bootstrap` name the regions that their file omits, and the command that issues a file for each. The procedure for the authority's key has that step.
  A phone that has no portal of its region reports `ErrRegionPortalsUnknown`, and one whose file's portals there do not answer reports `ErrBootstrapPortalsUnreachable`.
  It also fails closed in that second case, and if the file names its region only for that region's home. In both cases it had searched the file's other regions, which its user has excluded.
- **Tried and reverted.** The default file listed two portals in every region, from the first publication that ended any directory's portals. An independent tester of calls (a model) showed that one routine rotation then published 80 of 80 portals
  instead of 8, for ever, in the file from which the public web site is built. Only members may read those addresses. A lockout that another file repairs is less harmful than a leak that nothing repairs.
- **Rejected.** A file could vouch for the phone's known portals without their addresses. A list of their public keys would let a stolen authority key pair one with a false address, and a hash that covers an IPv4 address reveals it.
  Listing all regions only for some time would leak the same addresses, and still lock out a phone that has been off for longer.
- **Cost.** The operator must hand out a file for each omitted region that members have chosen. `install` cannot warn, because a profile does not know `--region`.
  A restricted phone whose portals have ended needs one of the file's portals in its region to answer, or another file. The same tester found that, and 8bd45e4d logs in through another region there.
  An independent tester of the clients (a model) showed that this is a policy and no limit, since a newer file that ends no portals permits that download. A new member with `--region` is locked out too, and now gets the same error.
  `TestRestrictedPhoneSearchesBeyondTheBlockedPortalsOfItsFile` is expected to fail, and `TestRestrictedNewMemberReportsThatItKnowsOnlyThePortalsOfTheFile` checks the error.
- **Tests.** `TestDefaultFileAfterAnUpgradeLeavesEveryRestrictedPhoneAPortal` is expected to fail. The others are `TestDefaultFileListsFewRegionsAfterTheRetirementOfAnAuthorityKey`, `TestIssuedFileNamesTheRegionsInWhichItLeavesNoPortal`,
  `TestPublicationNamesTheRegionsThatItsBootstrapFileLocksOut`, `TestRestrictedPhoneWithoutPortalsSearchesNoRegionAndNamesTheCause`, `TestRestrictedPhoneReportsThatItKnowsOnlyThePortalsOfTheFile` and `TestRestrictedPhoneWaitsForAFileThatListsItsRegion`.
