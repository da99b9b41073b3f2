# The manual's length and its readers

**Problem.** At f8a7db84, `docs/` had 63,000 words in 29 pages. Each change had added its edge cases to the nearest sentence, and pages had been kept short by dropping articles, subjects and reasons.
Users' pages mixed steps with the protocol, and used terms such as *slot*, *commit* and *tenure* before any definition.

**Options.**

| Option | Result |
| --- | --- |
| Shorten every page further | That was how the pages had become unreadable. |
| Write the same facts as whole sentences | The reference pages grew by up to 25%: `replication.md` from 2,745 to 3,265 words, and `links.md` from 1,015 to 1,270, each with a section that it took over. |
| Give each fact one place, by its reader | Chosen, together with whole sentences. |

**The places.**

- A task's page has the commands, and what a user or operator must decide or can observe.
- The exact behavior of an SDK method is only in its package documentation, which `sdk.md` had repeated.
- Settings are in `configuration.md`. The checker's rules and the audit have their own pages, so `promises.md` fell from 3,620 to 1,278 words.
- The reference pages have the formats, and the rules that carry a promise.
- Tuning rules that only a developer of that package needs are in its package documentation.

**What did not work.** The total stayed at about 64,000 words. The text had little diary or repetition left to remove, and the explanations took the room that the moves freed.
About 18,500 of those words are for users and operators, and the rest is reference. A much shorter manual would need a smaller product, or would have to omit limits that still hold.
