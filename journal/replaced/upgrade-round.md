# Tests that the upgrade's fixes changed

| Test | Why | Now |
| --- | --- | --- |
| `TestAConversionTakesOutWhatDesksOwe`, and the conversion vectors | They demanded that an abandoned desk's share stay in the own balance, and that no shortfall be recorded. Both were the bug. | The share leaves and is listed as abandoned, and the shortfall is exact. |
| `TestALargeConversionTakesSmallSteps`, `TestATakeoverOfALargeChainEndsWithItsLastEdits` | They count a converted chain's records, and there is one more. | The count is as exact. |
