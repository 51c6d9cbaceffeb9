# Tests replaced with the last losses

| Test | The rule that it pinned | What guards its promise now |
| --- | --- | --- |
| `TestAFolderDoesNotVouchForAHandOverThatWasLost` | An heir's listing is partial, so only `--give-up` goes on. | `TestALostHandOverIsRebookedFromTheHeirsRows`. A folder alone still does not go on, and the heir must end with the suspense once. |
| `TestSettingTheMachinesClockMovesNothing`, and "a device that has slept guesses the time" in TypeScript | Any answer makes the time sure again after the machine's clock has jumped ahead. | The same tests, with an answer to a question asked since. An answer from before the jump must now leave it unsure. |
| The vectors of `slips/booking.json` that turn down a trusted desk's payment | The return goes to that desk with no question. | The same vectors, which now give the desk's heirs, and `TestABankTurnsDownALeaversPayoutWithOneReceive`. |
| `TestACloseNamesTheForgerWhoseMoneyIsOnItsWay` | A close that still waits names a desk that credited no bank as a fault, and exits with 1. | The same test. The waiting close must name that desk as a doubt, and the ended one as a fault. |
| `TestLivePageKeepsAFaultThatOneAuditorsCloseHasFoundWhileAnothersWaits` | It used that fault as the one found early. | The same test and checks, with a desk that pays what it did not have. |
