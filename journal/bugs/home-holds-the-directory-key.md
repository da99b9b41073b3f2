# A regional lighthouse holds the directory key of the whole network (open)

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** Whoever seizes a regional lighthouse reads the addresses of all listed portals until it is revoked, as any member can. It links no identity to an address.
- **Cause.** A member gets the [directory key](../directory-for-members.md) in the reply to its registration, and a regional member registers only at its home.
- **Test.** `TestRegionalLighthouseLacksTheDirectoryKeyOfTheNetwork`, expected to fail.

A fix must give the key to every member of a home, and to nobody who has that home's routers. None of these designs was built.

| Design | Why not |
| --- | --- |
| The home gets a key for its own region's portals only. | Its members could not roam or avoid a block of that region. The directory would need a key chain for each home, which phones of 8bd45e4d cannot open. |
| Regional members ask a global group for the key. | The core would see every regional identity after each change of a portal. In a cut, no member could read a portal that replaces a blocked one. |
| The authority seals the key under the member pass. | The home's spines hold the pass, and are seized together with its lighthouses. A first login has no pass. |
| The authority seals the key under the previous one. | A first login has none. A former member, or an attacker with one old key and the home, would follow the chain. |
| The authority seals the key for each member. | It does not know the members that the issuer admits, and each update would grow by a box for every member. |
| The authority seals the key under a secret that comes with the membership. | This works, but no existing membership has such a secret, and a phone of 8bd45e4d cannot open the box. The home would keep the plain key until all its members had upgraded and renewed. |

The last design changes the membership, the issuer's reply, the registration's reply and the recovery of the authority. All members share its secret, so one seized handset would undo it, and one membership already yields the key.
[Unlisted portals](../../docs/unlisted-portals.md) are the defense against that attacker.

The key of the revocation list cannot be withheld in this way at all, because the home itself reads the list to refuse revoked callers during a cut.
