# Reading lists from spreadsheets

## Problem

`issuer invite --file` split each line at its first tab. A CSV row `Amara,informant at depot 7` became the certified name, which every callee sees, and a header got a code.
`revoke-member --file` dropped everything after a tab, also a second address.

## Options

| Option | Result |
| --- | --- |
| Flags for the separator and the header | The default would still leak. |
| Require a header | Nothing is ambiguous, but the documented format, a name on each line, stops working. |
| `encoding/csv` with `LazyQuotes` | It accepts `Ines "Ini" Ejemplo`, but an unclosed quote then absorbs later rows without an error. |
| Revoke every address in any cell | A column with the member's sponsor would revoke the wrong people. |
| Strict `encoding/csv`, and a refusal of whatever has two readings | Chosen. |

The separator is the one that splits the most rows. A wrong choice cannot leak, because a name that still has a separator is refused. A comma before a space is
accepted inside a name only if quotes, a tab or a header show where the name ends.

## What remains

A generator wrote 109 variants of three lists of invitees, and 57 of two lists of addresses. No address was skipped. Two forms gave other names without an error: a Markdown fence, which is now refused,
and a list without a header whose notes precede the names. Nothing in that file distinguishes the columns. A header in a language that the reader does not know is read as an invitee.
