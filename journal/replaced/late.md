# Checks that changed with the archive, the tellers and the shorter handshake

A language model that wrote none of these changes compared each check with its earlier form.

| Check | What changed | What guards its promise now |
| --- | --- | --- |
| The oracle's check that a vote is durable | A round can hold a vote and the dropping of its transition. So for a number that this disk has dropped, the vote must name the committed transition. | For any other number the check is the same. `checkDropped` fails a drop unless a stored pack gives that transition back. |
| The economy's "forgery credited", for a return that names another payer | A lone key is exempt, since it has only its own money. | The return must still be of its own payment, and within what it paid that payee. The oracle now adds every such refund to its balance. Desks are judged as before. |
| The economy's "needless suspense" | It excused any return of a teller's own payment. Now it excuses only money that was paid out of suspense, at a desk too. | The same check, and "suspense kept". |
| The break "a fetch does not wait for the archive" | A fetch [now leaves out a note whose fate is unknown](../tiers.md), and goes on. | The breaks "a fetch gives a note whose fate is unknown" and "a pass that has left a note out ends". Its scenario is unchanged. |
| The break "a pack is not read back" | The oracle's "history lost" now ends the run before the scenario's own check does. | The same scenario and patch. |
| `client.TestAnUnrecordedPayoutThatItsBanksHeirSendsOnGoesToSuspense` | It receives until the inbox is empty, where it received once. Such a return [waits while a bounce may come](../../docs/treasury.md#a-desk-leaves). | The same test, with the same books. It also wants an empty inbox. |
| `transport.TestSilentDialersHoldNoTurnToCompute`, `TestSilentServersHoldNoTurnToCompute` | They open twice as many connections as there are turns, where they opened 8. Turns are no longer capped at 4. | The same tests. Silent connections still outnumber the turns on any machine. |
| `transport.TestLongUpgradeRequestIsRefused` | Its client offers no ALPN name, or there would be no upgrade to refuse. | The same test. |
| `e2e.TestTheWalkthrough` | Two balances are 5,000 higher, since the page now has a bank's deposit. | The same test. |

## The swarm's hot window

Four seeds in five now have a hot window, so they run differently. Those that tests name have none, and their plans are unchanged.

At first the archives' faults took their turns from the other faults, which made those rarer. They now come on top. These are counts in seeds 1 to 400:

| | wipes | rollbacks | partitions | handovers | nodes replaced | archives lost |
| --- | --- | --- | --- | --- | --- | --- |
| With no hot window | 324 | 434 | 401 | 518 | 140 | 0 |
| At first | 276 | 393 | 349 | 427 | 105 | 142 |
| Now | 300 | 467 | 418 | 500 | 129 | 183 |

A lost archive counts among the disks that may be lost at one time, so it can still take a wipe's place.
