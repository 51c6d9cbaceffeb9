# Tests that failed by chance, and what now guards their promises

All are in `e2e/`. [The causes](../chance-failures.md) have an entry of their own.

| test | what it took for granted | now |
| --- | --- | --- |
| `TestLiveFiguresShowEachViewerTheirShare` | The census had found a desk's mailbox once the auditor saw it. A root is always read within 0.9 s. | It waits for the census, and asks again for a view whose root came too late. Each view must then meet the same checks. |
| `TestTheWalletPageShowsMoneyOnItsWayUntilItsDeskHasSwept` | The teller had confirmed the balance that the page showed. | It waits until the page says so. |
| `TestCopiesOfVisitsPayNothingTwiceAndNothingThatWasRefused` | Payments arrive in order across an outage. | It waits for each saved one, and fails if one never comes. |
| `TestWordsThatRecoverNothingSayWhy` | A command gets its question out within 1 s. | It repeats the command until it says that the teller has not answered. Its status and text are checked as before. |
| `TestAnyThreeRestartAfterAllStopAndTheirImagesVouchForNothing` | Signals sent together stop all five within 0.3 s. | If a node says that it stopped cleanly and waits, the stop is staged again. **That is looser:** a fault that spoils only some joint stops would pass. One that spoils all still fails. |
| `TestWritesResumeAfterCleanReboots`, "one and then all, and another stays down" | The same of four. | `TestAnyFourRebootAfterOneAndThenTheRestStop`, which is looser in the same way. |
| `TestLivePageFollowsTheDemo` | The page reads the root in the 24 s in which desk 0 rests. | It takes any desk. Other tests of the live page check desks' numbers. |
| `TestLivePageShowsWhatACloseLeftUnchecked`, `TestAKilledDesksFolderPaysNothingAgainAfterARecovery` | A saved payment has arrived. | They wait for it. |
| `TestTheBrowserClientClearsItsAdvicesAndHidesNoCredit` | 64 payments take under 90 s. | The same payments, in eight scripts. |
| Nine tests that lose a page's payment | The first write that is lost is the payment. | They also wait until the page has stored it as one that may have left. |
| `TestANodeThatRetiredUnderAnEarlierReleaseDoesNotStart` | A node has opened its disk when `dev start` returns. | It repeats `node retire` only while the node says that it has not. That must then succeed, as before. |
