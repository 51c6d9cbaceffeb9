# What earlier releases never recorded

**Problem.** A total could be too high, or an id or a payout could pay again, for want of a fact that an earlier release did not write down.
For each, this page gives two pasts that need different answers and leave the same records. Then no program can be right in both. It also says what was tried, and where the amount shows.

| Fact | One past | The other | Where it shows |
| --- | --- | --- | --- |
| Whether a bank settled an old payout | The bank consumed the note, and paid its customer. | It consumed the note, and paid nobody. | In suspense as `bank`, in no balance. |
| Whether one wallet paid another under the first release | A paid B, who spent it at a desk. | A still has it, and B is a bank that deposited as much. | In each desk's tally, and in the close's "from earlier releases". |
| How a cleaned id was spelt, in another folder | The chain's digest is of this id with invisible characters. | It is of an unrelated id with the same terms, as a monthly payment has. | In the statement of the folder that paid. |
| The id of a message from another folder | That folder sent one under this id. | It sent the same sealed bytes under another. | No money moves twice: the id names one message and one payment. |
| Whether another treasury's desk credited an old payment | It listed the payer, and has the money. | It dropped the note, and the money is the payer's. | In the teller's suspense, as below. |

## Attempts

- **Ask the operators which payouts a bank has consumed.** They know. But a bank that consumes one after its upgrade credits nothing, and a spent set does not say which release consumed a note.
  Nor is consuming the same as settling. A guess would either drop 90 or pay 400 again in the second release's fixture.
- **Try the likely spellings of an id.** Each of n characters can have any run of invisible ones before it, so no list is whole. To refuse a new id whose terms match an old payment's would refuse next month's wages.
- **Find other treasuries' desks among the debts.** A debt has half an address, and the operators answer only for a whole one.
  So such a debt stayed in an account that nobody could open, unless that desk had turned the payment down. This much is mended: the teller now marks the account whenever
  such a desk turns any credit down, or its advice bounces. A payment of one cent to the address brings that about, and comes back.
  The amount is then in suspense as `disputed`. A person asks that desk, and dismisses it if it was credited, which takes it out of the total.
