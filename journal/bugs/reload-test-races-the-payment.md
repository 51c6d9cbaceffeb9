# A browser test expected "Not paid" of a payment that could have left

**Found by** a run of CI. `TestAPaymentThatAReloadInterruptsIsListedAsNotPaid` froze three operators, paid and reloaded. The page then said "In doubt". On busy cores it passed over 100 times.

**Likely cause,** from reading. The test assumed that nothing is sent without a majority. But the page signs and sends once any one operator has shown it the head. Such a payment is in doubt, and the page must say so.

[Letting the page settle first](browser-test-misses-a-button.md) exposed it, since an unsettled page makes one more read, which needs a majority. A model that did not write the change found that, and checked the fix.

**Fix.** The test also drops what the page sends until the reload, so the payment is surely unsent. Its checks and waits are unchanged.

**Cost.** None to the product.
