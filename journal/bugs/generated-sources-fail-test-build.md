# A cluster test failed now and then at its start

- **Found by** a run of `.ci/run` on a loaded machine.
- **Symptom.** Two tests of `test/sockets` failed with `stat bin/_gobind.../go_main.go: no such file or directory`.
- **Cause.** The build of the test binary lists all sources and then stats them. In between, `test/platforms` removed those that it had generated.
- **Fix.** A source that has disappeared is no error.
- **Test.** `TestRemovedSourceDoesNotFailTheBuild`.
