# Two fuzz targets failed on correct behavior

- **Found by** a run of `scripts/fuzz` with 20 s for each target. CI runs only their seeds.
- **Symptom.** `FuzzHandleRequest` saw no response to a REGISTER. `FuzzParse` in `signaling` saw a suspension gain the optional field 0xA9.
- **Cause.** The gateway responds to a REGISTER once it has saved it, and the target ran no save. Every encoded suspension has that field, so that its size shows no call.
- **Fix.** The first target confirms pending registrations, as a save does. The second expects that field, padded with zeros. The product is unchanged.
- **Tests.** Both failing inputs are now seeds, under `testdata/fuzz`.
