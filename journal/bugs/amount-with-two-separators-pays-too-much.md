# An amount with a space and a decimal comma paid a thousand times too much

**Found by** a model that tested the two pages in Chromium.

**How it showed.** `1 000,500` of an asset with three decimals paid 1,000,500.000. `10²` paid 102.

**Cause.** `parseAmount` let one number have different signs between its thousands, so the comma passed for one of those. It also
normalised with NFKC, which turns superscripts and circled digits into plain ones.

**Fix.** A number has one sign between all its thousands, and another as its decimal mark. Only full-width signs, spaces and the curly
apostrophe are replaced. A lone comma or apostrophe before three digits is refused if the asset has three decimals or more.
The commands and the desk's API read only plain base-10 digits, and needed no change.

**Tests.** `TestTheWalletPageReadsAnAmountAsItWasMeant` failed before the fix. `ts/test/money.test.ts` has more forms.

**Cost.** None. `1.500` of an asset with three decimals is still one and a half, as the page itself writes it.
