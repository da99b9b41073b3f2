# A reused TURN generation left phones an invalid credential

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After `turn_secret_generation` went from 0 to 1 and back, coturn refused the credentials of phones that had asked for none in between.
- **Cause.** The authority gave a third secret the first number, by which a phone decides whether its credential is current.
- **Fix.** `publish` refuses a lower generation.
- **Test.** `TestTURNSecret`.
