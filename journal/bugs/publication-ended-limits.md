# Each publication ended the limits of an overload

- **Found by** an independent review (a model).
- **Symptom.** A router admitted everything for up to a second after it had received a new view.
- **Cause.** Portals, relays, spines and lighthouses replaced their gates, with the limiters in them.
- **Fix.** The gates of a new view continue the limiters of the previous one.
- **Cost.** None.
- **Tests.** `TestLimitOutlastsAPublication`, `TestLimitOfTheUplinkOutlastsAPublication`, `TestLimitOutlastsAPublicationButNotAHandover`.
