# A call in the web phone stayed silent after the loss of its microphone

- **Found by** an independent tester of field failures (a model).
- **Symptom.** The peer heard silence while the page showed "Connected".
- **Cause.** `AudioCall` opened the microphone once, and ignored the end of its track.
- **Fix.** It opens another when the track ends, when a device is attached, and at the user's request. The new track keeps the state of mute. Until then the page says that the peer cannot hear.
- **Cost.** None.
- **Tests.** `TestCallReplacesALostMicrophone`.
