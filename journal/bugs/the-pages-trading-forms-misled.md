# The page's forms for trades misled

**Found by** the tester of the pages (P4 to P7).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An offer in doubt went on sale six minutes later, at its old price | Only a take had a deadline, and a withdrawal cannot pass the first try | The teller refuses a wallet's offer whose note is over a minute old | `TestAWalletsOfferThatHasWaitedOverAMinuteIsRefused` |
| The menu named one desk above another's prices. When the chosen offer ended, the form chose one of another asset | It chose any offer that was alone | A pasted link clears the menu, and a choice that has ended clears the amount | `TestTheFormThatBuysChoosesNothingForItsUser` |
| A long asset's name made the page scroll sideways | Words did not break | They do | The same |
| "Your offer is open" outlasted its sale | Nothing cleared it | The list of open offers does | `TestTheFormCallsNoOfferOpenThatIsSoldOut` |
| A reload lost an offer's link | It was only taken out of the address | The tab keeps it | `TestAnOffersLinkOutlastsAReload` |
| A share that was sold out was called an offer that had ended, and an expired request "safe to try again" | Words | Other words | `TestTheWalletPageOpensAnOffersLink` has the first |

An expired take no longer reads as a payment on another device (P5), since a refusal's advice names its kind. `TestTheWalletPageBuysAtADesksPrice` shows that.
