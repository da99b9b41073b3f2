# `authority check` accepted two kinds of unusable topology

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** It accepted a lighthouse group of which only some routers retired, which `publish` then refused. Both accepted an issuer at a push gateway's address.
- **Cause.** The first rule was applied only during the assignment of slots. Sockets were compared only among gateways.
- **Fix.** Both rules are part of the file's validation.
- **Cost.** None.
- **Tests.** `TestValidationRefusesAPartlyRetiringGroupAndASharedServiceSocket`.
