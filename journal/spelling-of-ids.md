# The spelling of ids

A script paid each row of a payout file under the row's id. Saved again on Windows, each id gained a carriage return, or the first a byte order mark, and three rows
made six payments. Addresses ignored those characters, and amounts refused them. Only ids let them through.

| Option | Verdict |
| --- | --- |
| Trim and normalise the id | No. An id that was paid with its carriage return would become a new one, and pay again. |
| Only printable ASCII, as TypeScript had it | No. It turns away ids in other scripts that work today. |
| Reject what cannot be seen | Chosen. |

The rule is by Unicode property, so that it covers the whole kind: controls, format characters, default ignorable code points, every space but U+0020, and that one at
either end. Bytes that are not UTF-8 become U+FFFD in JSON, so both are rejected. A decomposed accent is, too. Letters of different scripts that look alike are not:
no editor swaps those.

Rejecting at the door would have been wrong. A caller who hears that a paid id is bad mends it, and pays twice. So a client first looks for the id in its folder, its record
and the chain, without writing or fencing, and in an outage the write is in doubt. The lookup must leave no record, or the second try would pass for a repeat.

One case remains. If an earlier release paid `march-1` with a carriage return, then `march-1` without one is a new id. So whoever cleans a half-paid file, because its
next row was rejected, pays the first half again. The error says to mend only the ids that are rejected. No rule was built, and none of these was timed:

| Option | Why not |
| --- | --- |
| Compare a new id with the old ones, cleaned | Earlier releases put only digests in a chain, and the spellings that read alike are endless. |
| Look up the likeliest spellings, on chains that an earlier release wrote | That is every existing desk, for good. Each payment would make three more lookups, which for a direct note or an archived id are round trips, and it would still miss other spellings. |
| Go on taking such ids on those chains | Their owners would keep the first fault. |
| When a misspelt id is repeated, record its clean spelling as used | A repeat would become a write that fences the key's writer, and it protects only rows that were repeated before the cleaning. |
