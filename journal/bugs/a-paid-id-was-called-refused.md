# A paid id was called refused, and a request was paid twice

**Found by** the testers of connectors and leads. An interrupted `pay` printed its id as in doubt, another folder paid it, and the first then said "It will never take effect".
With `PrivateIDs` a folder also refused an id that it had paid itself, and `PayRequest` skipped tries that another device then paid.

**Cause.** `neverLeft` stored a refusal in the folder alone, and `tryRequest` took any refusal for the teller's.

**Fix.** The private refusal is deleted. An order that did not leave is in doubt, with `ErrNotOrdered`. A command that drew the id says refused by itself, and prints a void id.
A refusal that an earlier release stored is closed at its source by the next repeat, which gets the true outcome. See [the design](../only-a-record-refuses.md).

**Tests.** `TestInAnOutageNoWalletRefusesAnIDByItself` and `TestAnEarlierReleasesPrivateRefusalIsCommittedOrCorrected`.
