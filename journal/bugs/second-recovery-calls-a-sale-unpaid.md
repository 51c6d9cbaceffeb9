# After its second recovery a shop kept a request's payment, and called it unpaid

**Found by** a model testing the clients. The shop asked again, and was paid twice.

**Cause.** A shop knew the tags of only its first key and its present one. Any other request's payment passed for a plain one.

**Fix.** A recovered shop sends back each wallet's payment that has a request's `Ref`, unless its present key made that request.

**Test.** `TestAShopSendsBackWhatAnyEarlierKeyAskedFor`. The simulator's shops now change their signers.

**Cost.** None.
