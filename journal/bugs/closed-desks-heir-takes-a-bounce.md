# A closed desk's heir could take a payment that would have come back

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** A wallet paid a shop of another treasury, which left without consuming it. The shop's heir, with altered software, wrote a return in the shop's place
for a wallet of its own. The paying desk booked that first, and then discarded the real bounce as spent.

**Cause.** One sum holds all that a desk owes the shop: what the shop consumed, which its heir may give up, and what will bounce. Whichever note came first took it.

**Fix.** Bounces go first. An heir's return waits in the mailbox until no payment is on its way to the closed desk, no bounce is on its way back, and none waits in the
mailbox. That covers the desk's own payments and those of every desk whose books reach it. A draft that owes the closed desk more voids the finding, so a payment between
the look and the booking is safe too. Operators tell a chain's own key whether a payment to one mailbox is still on its way. (`client/precedence.go`)

**Tests.** `TestAClosedDesksHeirTakesNoPaymentThatBounces`, `TestAClosedDesksHeirTakesNoPaymentThatIsMadeMeanwhile` and `TestOnlyADesksOwnKeyLearnsWhereItsPaymentsAreOnTheirWay`.

**Rejected.** An earlier attempt looked for a proof that the shop had consumed the payment, and found none. The shop's signature on its return could be one, but heirs of
earlier releases send none, and a later heir could not tell a replay. Separate sums for inherited debts do not help against a leaver's own bounces.

**Wrong guess.** That the operators' existing answer would do for an open chain. It says whether any payment is on its way, which a busy desk always has.

**Cost.** For each closed desk whose heir sends a return: a question about each member of the treasury, and one reading of the mailbox. The return waits for the next `receive`, or 10 s
at a running desk, if a bounce is in front of it. It also waits while a colleague has handed over to this desk and has not left yet.
