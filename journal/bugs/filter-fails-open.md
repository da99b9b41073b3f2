# One byte turned the address filter off

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** With a session name in ISO-8859-1, a withheld call sent its user's name and e-mail address, and a caller's host candidates reached a default phone.
- **Cause.** Text that was not valid UTF-8 counted as an unknown encoding. Outgoing, that was only searched for addresses; incoming, it passed unchanged.
  A byte order mark, a binary prefix and truncated JSON took the same path. UTF-16 and a candidate as JSON fields were not recognized at all.
- **Fix.** Text in any 8-bit character set is rewritten, also after a byte order mark. Every other form that the filter recognizes is refused when sent, and
  arrives empty if it has a direct candidate. An incoming candidate is kept only if it is well formed and on a listed relay.
- **Cost.** An application that wraps SDP in binary data, or sends a candidate's fields, now gets `ErrRevealsAddress` even if every address is a relay's.
  Compressed or encrypted SDP remains opaque, because it cannot be told from other data.
- **Tests.** `internal/protocol/sdpfilter/encoding_test.go`.
