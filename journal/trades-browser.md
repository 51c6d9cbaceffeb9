# Trades in the browser

## The problem

The TypeScript client could not read the advices of a wallet that had traded, and the page had no way to trade. A customer must see the least that they get before they confirm, and an id must trade once from either language.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where a deal is stored | In the payments' outbox, or beside it | Beside it. The outbox's locks exist because a payment can be refused without the teller. A stored deal ends only by the teller's verdict, so it needs none. A drawn id is refused in an outage only before it is stored. |
| A take in doubt after a reload | Repeat it, or withdraw it | Repeat it for a minute, and then send it with a deadline long past. That fetches the first verdict or refuses the id for good. Otherwise a phone that wakes days later would trade at once. |
| A cancel of an offer that never left | Refuse it, as the id has no record | It binds the id first, and then cancels. Otherwise the store would later make the offer that its user had cancelled. `settle` runs cancels first for the same reason. |
| The price of a link | Show the link's, or ask | Ask. A link is unsigned, so a forged one could show a price that the desk never gave. It could cost nothing, but would mislead. |
| Which desks to ask | All in the directory, or the chosen one | The chosen one. Sixty desks would make 120 notes each time the form opens. |
| A desk that reprices each second | Always the price shown, or a margin | The price shown by default, and a choice of 0.1% or 1%. A person takes several seconds to confirm, and would otherwise be refused whenever the price has moved against them. |
| Keeping the list of own offers fresh | Poll, or follow the statement | Follow it. Each change to an offer has an advice, which the page reads already. |
| Rows of a trade | One for both legs, or one each | One each, with one id. The saved history has one asset a row, and its columns must add up. |

## What is left

A refusal's advice does not say whether it refuses a payment or a take. A take that another device made, and that was refused for a low balance, a limit or a deadline, shows as a payment to the desk that was not paid.
The page never offers to repeat such a row.

One mistake was found by reading: a failed look at the prices just after a trade replaced "Traded" with an error in the same notice. Looks now have a line of their own.
