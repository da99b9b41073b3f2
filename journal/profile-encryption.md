# Encrypting a profile

**Problem.** `cat identity.key contacts.json` on a seized device gave the identity and everyone whom its owner knows.
The options below were compared by argument; only the chosen one was built.

## Layout

| option | result |
| --- | --- |
| Each file under the passphrase | One scrypt costs 1.3 s and 274 MiB of peak RSS (`mist phone contacts`, three runs: 1.29, 1.29, 1.31 s, on a busy machine). Contacts are read for each invite. Rejected. |
| One encrypted archive | Each registration would rewrite the key, and `mist phone add` beside a running phone would need a shared lock. Rejected. |
| `NAME.age` files beside a separate key file | The earlier binary finds no `identity.key` and creates a second identity, which the clean-up of plaintext would delete. Rejected. |
| Same names; `identity.key` holds the private key and a random record key under the secret | Chosen. One scrypt for each open. The earlier binary says "already has an identity" (tried). |

Replacing `identity.key` is the commit point. The other records are then encrypted in place, and the next open completes that
after a crash. The first idea was to adopt any plaintext record at each open. Then whoever borrows the device could plant a
`bootstrap.pem` or a contact. Adoption therefore needs a marker that is itself encrypted, or an explicit `encrypt`.
`TestEncryptionSurvivesCrashAtEveryWrite` stops after each write.

A change of passphrase [replaces the record key](bugs/passphrase-keeps-record-key.md) in the same way.

## Which files

Encrypting or wiping the whole directory loses data with `--profile .`. The records are a fixed list, and the profile refuses to
write any other name, so a new record cannot be forgotten. Temporary files of interrupted writes are erased too.

The first wipe removed the key first and accepted a directory without one, so that it could be repeated. With a mistyped path
it would have deleted another program's `state.json` or `bootstrap.pem`. It now overwrites the key first and removes it last.
A wipe does not wait for a running phone or for the network, since there is no time at a checkpoint. Each write compares the key
file first, so that the phone does not create its state again.

## Left open

Encryption replaces files, and does not overwrite their old blocks. Names, sizes and times stay visible. The passphrase is not
erased from memory. An older copy of a record of the same profile is accepted.
