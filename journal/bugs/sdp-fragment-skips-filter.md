# Incomplete or escaped SDP skipped the address filter

- **Found by** an independent tester of the fixes (a model).
- **Symptom.** A name, an e-mail address or an IP address reached the peer in SDP without an address line, in SDP with escaped line breaks,
  and in a candidate's fields in the second of several JSON documents.
- **Cause.** Only an `IN IP4` or a candidate marked text as SDP. Escaped SDP was filtered as one line, and only one JSON document was read.
- **Fix.** A version, origin or media line, or a common attribute, also marks SDP. Escaped line breaks are refused, and every JSON document is read.
- **Limit.** A piece of one line, such as `51.100.7`, cannot be told from an application's own text. It is opaque, like compressed SDP.
- **Tests.** `TestDescriptionWithoutAnAddressLineIsFiltered`, `TestEscapedDescriptionDoesNotPass` and `TestStructuredCandidatesInJSONLinesDoNotPass`.
