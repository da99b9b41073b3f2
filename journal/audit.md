# Searching router dumps

## Problem

P4 is a claim about bytes in real processes. The audit must search gigabytes for 3 million identities in any encoding,
tell a leaked IPv4 address from four random bytes, and tell per-phone bytes from everything else that two copies of one
program have in common. One false finding in 1,219 routers fails a run, and a blind audit is worse.

## Reading memory

A Go process reserves far more address space than it touches, and maps its executable. `/proc/PID/pagemap` selects the
pages that were written, which is 4 to 6 MB for an idle router. The router is not stopped: a pause would cause the failover
that it is supposed to be observed under, and a torn read can only lose one copy of a secret.

## Encodings: decode the dump, not encode the secrets

Hex, base32 and base64 at every alignment, two letter cases and three forms of each key would be over 50 patterns per
identity. Decoding the runs of text in the dump took 9 to 23% of the CPU time in two profiles, whatever the number of phones. It also
covers Go's `%v` and `%q`, which are the likeliest accidents, and PEM with its line breaks. `FuzzSearch`, which requires that no
surrounding bytes hide an identity, found one blind spot: a space before a run of hex counted toward its alignment.

## IPv4 addresses

The plan was one decoy for each address. With no chance match at all, that needs 34 leaked addresses to reach a significance
of 10⁻¹⁰. Using every unused address of the phones' /16 prefixes as a decoy needs no generator, and 3 addresses among 5,000
phones or 15 among 3 million (computed). Findings still print the count per equal number of decoys.

Treating the 16-byte forms as exact was rejected: a GC bitmap can hold ten zero bytes and then `ff ff 7f`, and at the design
load one loopback address in five is a phone's. Each binary form has its own test. With 3 million addresses against 118 real
routers, none gave a false finding. The simulator's addresses changed from an affine sequence to a Feistel permutation,
because the test assumes independence and memory is full of arithmetic progressions.

## Bytes shared by a portal and a lighthouse

This took six attempts. The numbers are false matches in one lighthouse of a correct cluster.

| Attempt | False matches | What they were |
| --- | --- | --- |
| Any random-looking 8-byte window that is not in the executable or a bundle | 425,000 | libc, in a build with cgo |
| Skip unwritten pages of shared libraries | 12,000 | nearly all held by every router, such as tables computed at start |
| Exempt whatever a relay or spine holds too | about 60 | GC bitmaps, and the end of a constant followed by one matching byte |
| Join windows into strings; ignore windows that overlap a common one; require 24 varied bytes, or a phone's address nearby (`d501055`) | 4 under load | two random bytes before the label `mist/1` |
| Reject a window with an ASCII half (`9722251`) | 0, then up to 4 after repeated audits | The metrics of all routers on a host parse the same `/proc/stat`, and keep the same floating-point CPU times. |
| Reject arrays of similar 64-bit numbers (`31e07ca`) | 0 | |

The third attempt would also have been blind: ciphertext that passes unchanged from a portal to a lighthouse is in a relay
and a spine as well. Only what most of them hold is exempt now.

A threshold alone, such as 500 windows, would have been simpler, and would miss an 8-byte ID in a run of 100 phones. The
planted test leaks exactly that. The threshold of four strings is slack: built with a threshold of one, the
audit found nothing in three audits of `medium` in a row, or in the 1,219 routers of `full`.

Sampling windows by hash, to bound the index, was built first and dropped. It breaks up runs, so overlaps with constants
could not be seen. The bound is on the number of portals instead, since a flaw of the protocol is in all of them.

## Speed

The machine's load average was 160 to 320 throughout, so the figures are CPU seconds in user mode.

| Change | Input | Before | After |
| --- | --- | --- | --- |
| One field inversion per 4,096 keys for the X25519 forms, and no point validation (`5ca3dad`) | `BenchmarkSearch` with 3 million identities, one run | 24.9 | 3.5 |
| Collect windows only from the 12 portals that are compared (`5ca3dad`; the row above gains about 1 s here) | `medium`, 100,000 phones, 1.1 GB | 79, 76, 77 | 61, 60, 62 |
| `MADV_HUGEPAGE` for the index's filter (not kept) | the same | 63, 62, 54 | 63, 57, 59 |

What remains is one cache miss in the filter for each byte of random data: about 50 ns with 9 million patterns. Huge pages did
not help, perhaps because the hypervisor's own pages are small. Indexing four offsets of each key would quarter the lookups and
quadruple the filter; it was not built, since the routers are scanned in parallel and the audit is not on a critical path.

A whole audit of those 118 routers takes 6 to 8 s. With a secrets file of 3 million identities and addresses it takes 18 s, of
which reading the file is about 7 s. All of `full` with 40,000 phones, 7.6 GiB, takes at most 24 s.
