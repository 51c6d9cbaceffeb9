# A browser test's click had no effect, once

**Found by** a run of the tests on busy cores. `TestTheWalletPageSaysThatItsTokenIsRevoked` gave a wrong token, clicked, and saw no message.

**Likely cause.** The card of other devices' activity appears after the balance, just above that form. The driver reads a button's place first and clicks later, so the card can move the button in between.
That is from reading the page's code. The failure was not repeated.

**Fix.** `fundedPage` also checks that card, so the layout is final before any click. No check was taken out.

**Cost.** None to the product.
