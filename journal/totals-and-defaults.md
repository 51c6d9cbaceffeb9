# A treasury's total, and safe founding

## The total

The manual said to add the desks' disclosures up. In a trial with 60 desks and 2,000 wallets, deposits of 300,000,000 gave
102,596,977 that way, since the rest was owed to wallets or on its way. `verify` also passed with one desk twice and another missing.

A desk's debts are records of its register, which no sub-root covers. Only the last option here was built, so none has timings.

| option | why not, or why |
| --- | --- |
| Put a running sum of debts in each sub-root | It changes every transition and both clients, and existing chains have no such sum. It is still only the desk's word. |
| Disclose every record | It shows each wallet's holdings, and is as large as the register. |
| Replay the chain to the root's leaf, and sign the sum | Chosen. It works for existing chains, and costs a payment nothing. It reads the whole chain, as a takeover does. |

A signed sum is weaker than a committed one in one way: a desk can sign different sums for different auditors. Both would carry its signature.

Money between two desks is left out, and the total says so. The payer's chain keeps only a tag of each payment, so it has no amounts to add.

A desk that has left cannot read the root any more. Excusing every desk that has left by now would be wrong, since one that was emptied after the root
held money at it. So a disclosure carries the amended account only if the root holds each leaver's last transition, and all disclosures must do so.

## The founding threshold

An account's first change needed all its desks, so one lost key froze the members: 59 of 60 signatures were refused.

Making version 0 need a majority everywhere would have changed who controls existing accounts, without their consent. Having each desk sign a
first amendment as it joins would fail if one never joins. So the threshold is part of the account, and so of the id that each desk checks.
An account that needs every desk keeps its old encoding and id.

The first encoding dropped a threshold that equalled the number of desks. The round-trip test of messages failed on that, so now `account found` leaves it out instead.

## The recovery key

Whoever first names a recovery key owns the desk for good, and a thief could do so before the owner ran `desk protect`. Transition 1 now names
it. The file is written before that transition is sent, and a repeated join reads it again.
