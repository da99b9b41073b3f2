# Three races in the web phone

Each first showed as a rare timeout of `test/web`, and each could end a real call. `test/web/race_test.go` forces their order.

## A call never recovered from the loss of a TURN server

Two of six runs of `TestCallSurvivesTheLossOfItsPaths` ended with `media_failed`. A log of both peer connections showed a cycle of 15 s:

1. The callee's ICE restart chose the dead server, waited 10 s, and tried the other one. The caller's offer waited meanwhile.
2. The callee rolled its offer back while that was still gathering. Chromium then signaled the end of gathering, and set
   `iceGatheringState` to `complete`, although the answer's candidates came 60 ms later.
3. The answer left without a candidate, and the working server was reported as failed. The dead one now had the oldest failure.

The event names no ICE generation, so it now counts only after an `icecandidateerror`. Ignoring it altogether would have made a
refused credential cost 10 s for each server.

The log's hundred WebSocket errors were an effect: each offer and answer tried the dead portal once. With a recovery of 3 s there
are ten for each phone.

## A push took the phone from a visible page

The service worker took the storage from any owner that did not reply in 1 s. A page that was still loading on a slow device lost it to the
repeated push, showed "Mist could not start", and did not ring. The worker now asks the browser whether a page is visible. A lock that a
visible page holds was the alternative, but a busy page could not have taken it in time either.

## An incoming call made a dial fail

A call that arrived while the page gathered its own offer took the SDK's only slot. The page rejected it, and its own dial failed with
`too_many_calls`. The dial now waits for the slot. A second slot would have let every call during a conversation ring back before its rejection.
