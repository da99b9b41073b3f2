# Two processes that added portal links lost one

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** Two runs of `add-portals` both succeeded, and the profile lacked one link in about a quarter of the rounds.
- **Cause.** The record was read, changed and written under a mutex of one `Profile`.
- **Fix.** Every change of the links or the bootstrap file locks a file in the profile's directory, and removes it afterward. With an application's storage, all profiles of a process share one mutex.
- **Not covered.** An application's `Storage` has no second lock, so an application with several processes must order these changes itself.
- **Tests.** `TestConcurrentAdditionsOfPortalLinksKeepAll`.
