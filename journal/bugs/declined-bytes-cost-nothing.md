# A token did not pay for declined bytes, pings or approvals

**Found by** a model that asked what the worst form of each request costs, and who is charged.

**Cause.** A token's rate was charged only for what was admitted, and by a measure that left some of a request out.

| Request | Its worst form | Who pays |
| --- | --- | --- |
| Any that is declined or malformed, `Ping`, `Follow` | Frames of 8 MiB, or 4,096 requests a frame, as fast as the line carries them | **Was free.** A token has an allowance for all that it sends: 8 MiB a second, and four times what its rate pays for. |
| `Submit` | 8,192 consumed ids for one unit | **Was free.** The same allowance, and the token's share of the waiting transitions. |
| `Submit` of an amendment | 1,024 approvals to verify, and to ask a majority about | **Was 25 units.** One for each approval. |
| `Close`, `ReadRoot`, a binding | An account of one desk, with a proof of 1,024 headers | **Was one unit.** An account's size counts its roster and its proof. |
| `Lookup` | Loads another's chain | **Was free.** The allowance for stored transitions, as for `Claim`, `ReadChain` and `AskStanding`. |
| `Send` | 4,096 notes | A unit for each note, or for each 4 KiB |
| `Fetch`, `ReadKept` | A page of 4 MiB | One unit. The client must read the page, or lose its connection, and a round builds only 8 MiB. |
| `Status` | A small answer | One unit |

Past the new allowance nothing is refused. The node waits before it reads that token's next frame, and small frames have more credit than large ones. To take declined bytes from
the token's rate instead would have kept a client that repeats a declined batch, as the libraries do, from ever being admitted.

A transition's size left out its binding too. A tail of 64, each with a later version of its account, and a page like it could have passed the limit of a frame between nodes, so that no
replica could catch up on that chain. That was found by arithmetic, and not run. The size counts such a binding, which bounds the two at about 48 of the 64 MiB.

**Left at first.** A write to an idle desk read two transitions for one unit, until [a later fix](chain-reads-stall-writes.md#waking-an-idle-desk).

**Tests.** `TestATransitionsSizeCountsTheAccountThatItCarries`, `TestDeclinedBytesAreReadOnlyAtTheirTokensPace` and `TestATokenPaysForApprovalsAndForTheAccountsThatItShows`.

**Cost.** A default token sends a node at most 24 MiB a second, after the first 48.

**Wrong guess.** To load a chain reads all its transitions since its spent ids were last merged, which looked like 512 MiB for one `Fetch`. But a chain is merged before it is unloaded, so that happens once.
