# An offer was sold after its cancel had an outcome

**Found by** the testers of trading, connectors and leads, in seven ways.

| how it showed | cause | fix |
| --- | --- | --- |
| A desk's offer was still queued, or signed in another folder | The cancel refused an unknown id, and closed nothing | `CloseID` waits behind the queue, and commits a refusal for any terms |
| A desk that was cut off denied a standby's offer | `draftErrands` refused from its own draft | A refused step waits for its transition |
| A wallet's offer had no record yet, in Go and in TypeScript | No record was taken for no offer | The cancel binds the id for any terms, and the teller closes its `Ref` |
| The network file lacked the treasury of a drawn id | The id was then looked up as the user's | It is bad input |
| The wallet had become a desk | The cancel went by the key's role | It goes by the id's record, and the teller ends a new member's offers |
| From reading: a new key, or a leaver, had forgotten an offer whose list still waited | No record was taken for no offer | The refusal waits until every teller has a list without it |

A payment under an id that a cancel had closed was called "a different payment". That verdict now matches any terms.

**Tests.** Those of `client/outcomes_test.go`. See [the design](../only-a-record-refuses.md).
