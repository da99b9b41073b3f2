# Quoted strings in Contact were refused or altered

- **Found by** independent testers of the SIP gateway and of field failures (models).
- **Symptom.** A REGISTER got 400 for a display name with an escaped quote and a comma. A quoted parameter with a space came back with doubled quotes, and one with a semicolon was split.
- **Cause.** sipgo's parser splits header parameters inside quoted strings, ignores escapes when it looks for a comma, and keeps the quotes that its writer adds again.
- **Fix.** Package `endpoint` splits the values and parameters of Contact, From and To itself. The state file uses the same parser, which also removes stored doubled quotes.
- **Cost.** None.
- **Tests.** `TestQuotedStringsInContact`, `TestQuotedParametersOfFromAndToAreUnchanged`.
