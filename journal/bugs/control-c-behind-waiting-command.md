# Control-C did not end `mist phone` while a command waited

- **Found by** an independent tester of the command-line clients (a model).
- **Symptom.** The login waited for a lighthouse group without a quorum. After the user had typed one command, no key had an effect.
- **Cause.** In raw mode only `ReadLine` saw Control-C, and it is not called while the previous line waits for the login.
- **Fix.** A goroutine reads the terminal ahead of the line editor, and interrupts at Control-C. `quit` and Control-D keep their order among the commands, as in a script.
- **Test.** `TestControlCInterruptsWhileEarlierLinesWait` and `TestControlDFollowsEarlierLines` in `internal/app/console`.
