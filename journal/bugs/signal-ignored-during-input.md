# Control-C did not end a command that read standard input

- **Found by** an independent tester of the clients (a model).
- **Symptom.** `mist phone import -`, `install -` and `--passphrase-file /dev/stdin` outlasted three presses of Control-C and a SIGTERM.
- **Cause.** Every command catches the signals to cancel its context, and these reads ignored the context. So did `revoke-member --file -` and `router submit -`.
- **Fix.** A read of `-` fails with `interrupted` after a signal. The signals are caught only once the flags have been parsed.
- **A gap in the first version,** confirmed by a tester of the fix (a model). `/dev/stdin` in place of `-` still blocked. Arguments that name an input now end alike.
- **Limit.** By the code, a configuration or topology file that is a pipe still blocks until its writer closes it.
- **Test.** `TestSignalEndsAReadOfStandardInput`.
