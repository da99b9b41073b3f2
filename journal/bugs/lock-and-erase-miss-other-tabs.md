# "Lock now" and "Erase everything" reached one tab

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** Another tab reopened by itself after a lock, and kept a working identity after an erasure. The erasure hung if the web host did, with the settings still on the screen.
- **Cause.** Each tab kept its own key and screen. The erasure relied on its own reload, after the removal of the service worker, which the browser queues behind a request to the web host.
- **Fix.** A tab that has the key holds a Web Lock of its own. A lock steals them all, and a tab asks the browser for its lock before it uses the key, so a frozen one cannot reopen.
  An erasure clears the screen first, tells all tabs and the service worker on a channel, and empties the store before it deletes the database.
- **What failed.** A frozen tab blocks the deletion, and nothing can end it from outside. The records are gone by then, and the screen says what remains to do in place of reporting success.
- **Bugs in the first fix,** found by a new tester (a model). A full disk failed the emptying, and so prevented the deletion. A stalled removal of the service worker left the push subscription, which is now ended first.
  A locked tab did not notice that another had removed the password. The tester also read that a notification of a phone with a password had the caller's address in its data, which it no longer has.
- **Cost.** A lock waits 1 s for the suspension, not 10 s. A phone that it closes awake gets its next push 1.5 s later.
- **Tests.** `TestLockReachesEveryTab`, `TestErasureReachesEveryTabWithoutTheWebHost`, `TestErasureReachesAFrozenTab`, `TestErasureCompletesIfItsOtherStepsFail`.
