# The audit once reported two deleted identities in a lighthouse

**Found by** CI. `TestPublicationUnderLoad` failed once, with two identities as deleted keys of a Go map in one of six lighthouses.

**Cause.** The audit tried slot sizes that extend a small map's group over adjacent objects. An object that starts with an identity, 288 bytes after
such a group, then passed for the eighth slot of 40 bytes. The memory of that run was not saved, but a reviewer (a model) recorded three such matches in two
more runs. The reported address is also 3 × 288 bytes into its page, which fits no slot of a map with 40-byte slots and one group.

**First fix, which was incomplete.** The audit required a cleared value in every free slot. Two of the three recorded matches met that condition.
The tables of push token uploads became an `erasable.Map`, because they kept a deleted identity for up to 20 s. They were Go maps again in those two runs, and gave no match.

**Fix.** An insertion takes the first free slot of a group, so the audit requires a random key in every earlier slot. The smallest slot size with a valid
group decides. Before, a wrong size that put the identity in a used slot hid a real finding.

No other Go map of a router deletes identities. Two delete row indexes: those of bindings that dropped their push token, and of restorations over another device. Neither
depends on a portal.

**Tests.** `TestIdentityInAnObjectAfterAMapGroupIsNotADeletedKey` and `TestExactlyTheDeletedKeysOfAGoMapAreFound`, which both fail with the first fix alone, and
`TestTokenUploadsUseNoGoMap`. `TestLeaksOfSilentPartiesAndRegistrationsAreFound` requires the audit to find a planted map.
