# Open: a group's outage marks its phones at a portal

**Found by** independent testers of privacy (models). While one lighthouse group is down, its phones that have roamed repeat their
registrations every 8 s. One dump of a portal held such a frame in 3.1% of their samples over UDP, and 13% of their sockets showed it
over WebSocket. No other phone was marked. The dump tells the group of an address, and no identity.

**Tried.** [Removing the quota slots](bug-retransmissions-mark-phone.md) erased one trace of each retry, but not the frame that a link
retains, nor the socket's byte count.

**Why it stays open.** A phone without a binding must send until its group answers, and a registered phone has no reason to. Retries as
rare as an idle phone's refresh would leave the phones unreachable for 7 minutes after the group's return. Cover traffic would make every
phone of the network send a frame every 8 s during any group's outage. A phone could wait silently for a notice of the return, but that
needs portals to announce the state of lighthouse groups, of which they must know nothing. The registrations after the notice would mark the same phones.

**Test.** `TestPhoneOfAStoppedGroupSendsNoMoreFramesThanOthers`, expected to fail.
