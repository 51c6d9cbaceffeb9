# Tests that the upgrade's fixes changed

| Test | Why | Now |
| --- | --- | --- |
| `TestAConversionTakesOutWhatDesksOwe`, and the conversion vectors | They demanded that an abandoned desk's share stay in the own balance, and that no shortfall be recorded. Both were the bug. | The share leaves and is listed as abandoned, and the shortfall is exact. |
| `TestALargeConversionTakesSmallSteps`, `TestATakeoverOfALargeChainEndsWithItsLastEdits` | They count a converted chain's records, and there is one more. | The count is as exact. |
| Six deliberate breaks of the rules of money | This round changed what the seeds do, so another of the oracle's rules now catches each first. | The same breaks and seeds, each with the rule that now fails. |
