# Compressing descriptions

## Problem

The workloads used 64-byte descriptions. A browser's offer has 1.5 to 6 KB, so a real invite took two to seven fragments, each of which
can be lost, and an attempt took 10.7 KB of uplink in place of 3.

## Options

The samples are offers of Chromium 156 and Firefox 153 with two relay candidates per component, and one of pion. The dictionary comes
from other connections of the same two browsers, so those rows are a best case. pion contributed nothing to it. Sizes are in bytes.

| Offer | Text | DEFLATE | With the dictionary | The same, level 6 | As JSON, plain dictionary | As JSON, both forms |
| --- | --- | --- | --- | --- | --- | --- |
| Chromium, audio | 1,561 | 796 | **292** | 301 | 443 | 295 |
| Chromium, video | 5,879 | 1,551 | **401** | 413 | 914 | 413 |
| Firefox, audio | 1,599 | 800 | **316** | 330 | 460 | 319 |
| Firefox, video | 3,786 | 1,217 | **446** | 455 | 753 | 448 |
| pion, video | 5,696 | 1,399 | **799** | 822 | 1,012 | 823 |

- The dictionary gains a factor of 1.7 to 3.9 by itself, and is what puts a browser's offer into one packet: 988 IP bytes.
- Many applications send `JSON.stringify(description)`. The escaped line endings break a match at every line and doubled the size, so the
  dictionary holds its lines in both forms. That doubles the time to load it, which is most of the 150 to 220 µs for both directions.
- zstd could keep entropy tables in its dictionary, and save an estimated 70 bytes. Not built: it needs a new dependency and a trained
  binary file, and the padding would hide most of the gain.
- A binary encoding of SDP was not built either. Applications must get their bytes back unchanged, whatever they are.

The padding class of 480 bytes became 384 and 544. An audio invite has about 500 bytes, and would have taken 704.

## What compression broke

- The simulator's "random" descriptions were letters with 4 bits each, and one test sent 16 KiB of zeros. Both would have shrunk, and made
  their checks easier without failing. They now use random bytes.
- The dictionary is in every binary, so an audit that searched the routers for `a=rtpmap:0 PCMU/8000` found it everywhere.

## Values in binary

An audio offer holds about 120 random bytes, and took 292. Each of its 22 values interrupted a match, which costs about 3 bytes, and was
written as text. A description crosses an uplink four times in a call, so that was a tenth of [its bytes](call-traffic.md).

| Option | Result |
| --- | --- |
| A context-mixing coder that is primed with the dictionary | Not built. It would reach an estimated 180 bytes without knowing any format, but takes about 1.5 ms for a video offer, and megabytes of model. |
| Values selected by the attribute before them | Not built. It needs a list of attributes for each program. |
| **Every word that the dictionary lacks and that some format restores exactly** | Chosen. The round trip is the only validation, so no text can be changed. |

| Offer | Before | After | As JSON |
| --- | --- | --- | --- |
| Chromium, audio | 292 | 173 | 190 |
| Chromium, video | 401 | 261 | 285 |
| Firefox, audio | 316 | 180 | 198 |
| Firefox, video | 446 | 273 | 295 |
| pion, video | 799 | 677 | 721 |

The lengths 320, 384 and 544 of a body became 288, 416 and 512, so there are still eight. The values precede the DEFLATE stream, so that
the audit can still expand the first fragment of a long description.
