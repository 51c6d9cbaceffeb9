# The economy's oracle, for wallets from before tellers

It demanded the recall of any due credit to a wallet with no sign of use. It now demands the refusal, and the answer "claimed", if that wallet has swept money or the credit was passed on.
[The rule](../bugs/wallet-from-before-tellers-loses-a-payment.md) has a break of its own.

No seed then came to a question about a recalled payment, which five had. Each run now ends with that question about every credit that was undone. Seeds and earlier steps are unchanged.
The booking vectors are drawn from such runs, so they were written anew.

The new rules of recalls and freezes shift what the seeds meet. "Any member recalls a payment" and "a desk's day is not recorded" were no longer met, and got tests that always meet them. The economy [meets them again](checked-again.md).
"A sale leaves no record" is first caught as a wrong sale.

`TestAMemberDoesNotVouchWhileAnEntryHasNoAmount` went with its rule, which 64be69b2 replaced by a wider one: nobody vouches for an unjoined desk that an earlier release may have paid.
