# Four mutants passed whatever their own patch did

- **Found by** a review of the changed tests (a model).
- **Symptom.** Seed 5 exposed both `quarantine` and `stopped-deadline`, with the same violation.
- **Cause.** The mutants for a [stopped clock](stopped-clocks.md) also remove the quarantine, and that alone fails 8 of 200 seeds.
- **Fix.** A seed or scenario counts only if it passes in a build that lacks just the quarantine. Each of the four mutants has such a seed among the first 50.
- **Tests.** `TestMutants` and `TestScenarioMutants`.
