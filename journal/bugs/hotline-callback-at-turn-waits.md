# A callback that was requested at the caller's turn waited two minutes

- **Found by** an independent tester of call histories (a model).
- **Symptom.** The callback rang after 2 minutes, although an operator was free.
- **Cause.** The hotline referred the caller between its request and the confirmation, and took its departure for a failed attempt of the callback.
- **Fix.** A caller who has passed its ticket to a request is called back when the operator's reservation ends, after 5 s.
- **Cost.** None.
- **Tests.** `TestCallbackThatIsRequestedAtTheCallersTurnRingsWhenTheOperatorIsFree`.
