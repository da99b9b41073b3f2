# A Secret appeared in a JSON log

**Found by.** An independent tester of the SDK (a model).

**Symptom.** slog's JSON handler wrote the passphrase.

**Cause.** `Secret` hid itself only from package `fmt`.

**Fix.** It also implements `encoding.TextMarshaler`. `slog.LogValuer` would not cover a `Secret` inside `ProfileOptions`.

**Cost.** An application cannot store a `Secret` with `json.Marshal`. It must store the field itself.

**Test.** `TestSecretStaysOutOfJSONLogs` in `client`.
