# A phone in the browser

## Problem

A call needed Linux, a terminal, the SIP gateway and a softphone. A trial page had carried audio with the unchanged SDK, but had no API, needed certificate
errors to be ignored, opened 32 to 80 WebSockets at each start among 40 regions, and lost the attempt when a page took over from its service worker.

## Who runs the phone

| Option | Result |
| --- | --- |
| Always the service worker, with pages as its clients | Not built. It has one owner by construction, and gives a ringback at once. But a browser may end the worker at any time, and a claimed ring never repeats, so that would lose a ringing or connected call. |
| The worker claims the ring, and hands it to the page | Not built. The nonce would have to be stored, which permits a second ring. |
| The worker previews the attempt, and the page claims it | Chosen. The test kills the page, and then the worker after its notification, and the same attempt connects. The caller hears no ringback until the page is open. |
| The SDK on the page's own thread | Not built. A hidden page's timers are delayed by up to a minute, which the SDK takes for a suspend, and scrypt would freeze the screen. |
| The SDK in a dedicated worker, behind JSON messages | Chosen. The bridge wraps `client/mobile`, so events and error codes exist once. |

A hidden page on a handset is frozen with its locks, so an owner that does not reply in 1 s loses the storage, unless it is in a call. A token that each write checks in its
transaction keeps it from overwriting its successor.

**Failed:** waiting tabs first requested the storage's own lock in shared mode. After the owner had closed, the other tab did not take over in 90 s, probably because each
waiter made the lock unavailable to the next attempt. They now wait on a second lock.

## Other decisions

- **Storage.** The SDK's passphrase took 14.6 s and 265 MiB with the CPU throttled six times, so the lock uses the browser's PBKDF2, which is not memory-hard. Backups keep scrypt, so that `mist phone` reads them.
- **No trickled candidates.** The SDK sends only one candidate, so each description waits for it. That delays the dial by an allocation, and lets an offer try another TURN server first.
- **The local network** reaches its portals through a proxy on `localhost`, which only that build contains. A local certificate authority would have had to be installed in the browser.
- **ACME** uses `autocert`, which was already in a dependency, and the challenge on the WebSocket port. An HTTP challenge would have put an ordinary web server, which keeps addresses, into a portal.
- **WebTransport** was not needed. After offers of 0.3 and 15 KB, with an MTU of 1,500 and of 65,536, the portal's sockets showed the windows 65,535 and 24,576, as they did before any call.
  I first took 24,576 for a trace; it is the value that the portal gives each renewed socket.

## Portal links and hotlines

- **An opened portal link waits for a tap.** It is signed, but the holder of a leaked one could otherwise put a seized portal on any phone that opens a URL.
- **A bootstrap file from the user must verify against the profile's authority.** The SDK installs any file, so a message that says "paste this to get through" could have moved the phone to an attacker's portals.
- **The site's own file is installed once for each build, and only while no portal answers.** At every start it would cost time, and replace a later file from the user.
- **The page has no scanner.** A camera application opens the link, and `BarcodeDetector` is missing on iOS, where it would matter. A decoder would add to the download.
- **`navigator.onLine` does not choose the explanation.** It was false in a test network that worked, and hid the button for a link.
- **Abandoned WebSockets.** With 160 blocked portals, they filled Chromium's limit of 255 opening connections: 293 failed for it, and a new link took 16.7 s. Aborting those older than 4 s gave none, and 5.4 s (one run each).
- **An operator's unanswered call leaves no entry,** and an answered one has no button to call, because that call would show the operator's identity.

## Speed

The targets, with the CPU slowed six times and 1.6 Mbit/s at 150 ms, are 2.5 MB, 25 s from the link to online, 2.5 s and four connections for a later start, and 3 s from a push to the ring.
[The manual](../docs/web-phone.md#measurements) has the current figures. All runs shared a machine with a load of 45 to 100 on 32 CPUs, and equal runs differed by a factor of two, so no
change below has a reliable gain in seconds.

DevTools slows only a page's main thread, which here runs almost nothing. The benchmark therefore stops and continues the renderer processes by default, and shapes all traffic in a proxy.
Slowing every process of the browser gave 35 to 36 s to join, 6 to 8 s to start and 5.6 to 6.1 s to ring, before the changes below.

| Change | Result |
| --- | --- |
| Store the region | 2 connections at a later start, against up to 80. |
| Attach to the portals that the search has probed | 2 connections in a region of 4 portals, where a new draw needs up to 4 and three more round trips. |
| An enrollment stays in the bootstrap file's region | Saves one search of 40 regions. The enrollment took 11.2 to 13.3 s, against 12.5 s, because its reply waits for a retransmission. |
| Preload the module, start its worker first, bypass the service worker for cached files | Without a slowdown, joining took 26.3 s against 27.5 s, together with the two changes above. A start took 2.0 s both times. |
| No inlining | 9% smaller with Brotli but 10% larger without, and it would slow the cryptography. Sparing that and the runtime leaves 5%. Not kept. |
| A WebSocket without `net/http` | 2% smaller, measured with a stub. Not built. |

### On an idle machine

Joining met its target once the issuer no longer held its reply for 8 s. A trace of a later start then showed four round trips for the WebSockets and the probe, which began only after the module had started. Three changes
were made together, so the figures do not separate them:

- The page stores its region's URLs, and the module opens two of them before it reads the profile. A fresh random pair keeps a portal from linking two starts.
- A wake takes an open WebSocket as the confirmation of its saved route, and sends its first packet without waiting for a probe's reply.
- A repeated push no longer restarts the search. It came after 3 s, and closed the connections that were opening.

| Seconds | Before, 3 users | After, 6 users |
| --- | --- | --- |
| A later start | 3.62, 3.70, 4.10 | 2.81, 2.90, 2.91, 2.96, 3.22, 3.59 |
| A start after a kill | 3.42, 3.43, 3.62 | 2.95, 3.02, 3.09, 3.21, 3.33, 3.36 |
| From a push to the notification | 3.47, 3.52, 4.19 | 3.05, 3.11, 3.13, 3.32, 3.34, 3.36 |
| From opening the page to its ring | 4.58, 4.63, 4.70 | 3.27, 3.32, 3.33, 3.41, 3.53, 3.73 |

The cost is one more connection in four of the six later starts, whose cause is not known. Both targets are still missed.

What remains is CPU time. In a slowed trace, about 1 s passes before the module is instantiated. A profile at full speed then has 245 ms in the module, without a peak: 80 ms for Go's runtime and the packages' initialization, about 20 ms each for
JSON's reflection, the key file (mostly Ed25519's table) and the wake's handshakes, and 10 ms each for the directory and the regular expressions. Much of it seems to be the browser's lazy compilation of each function at its first call, so
the targets probably need less code on that path.

[The start of the web phone](web-start.md) continues this.
