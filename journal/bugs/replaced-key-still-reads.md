# A replaced desk key still read roots, signed changes and deposited

**Found by** a model that read the manual against itself. The protocol's page says that earlier keys can neither read nor write. After `desk recover`
the old key still read roots and colleagues' headers, and its signature of a change of members counted, until the desks amended the roster. Anyone who
listed the desk as a sender credited the thief's direct notes.

**Cause.** Only the desk's own chain knows which key is in force. Those checks run in the account's shard, or at a recipient, and none asked that chain.

**Fix.** All three ask it, behind a barrier. The question is a `Lookup` of the zero id, which no note has.

- A member's read asks about the reader. An amendment's `Submit` asks about each approval, unless that version is decided already.
- A recipient asks about each listed sender that has a direct amount in a page. If that sender has replaced its key, the note goes back uncredited. Go and TypeScript both do so.

A new message between nodes was the first plan. A sibling of the earlier release closes the link on a message that it cannot decode, while it answers this
lookup with "no". So a mixed network keeps working, and the old key is shut out once every node is upgraded.

**Tests.** `TestAReplacedKeyReadsNothingOfItsAccount`, `TestAReplacedKeyApprovesNoAmendment`, `TestAThiefDepositsNothingWithThoseWhoListTheDesk` and `ts/test/replaced.test.ts`.
The simulator's oracle also fails any member's read by an outdated key. Its board signed a change once and repeated it for ever, so it must sign anew for each try.

**Cost.** A member's read takes one more round trip, and needs the shard of the reader's own address. A page with deposits takes one more too, and the question shows the
operator that the recipient has heard from that sender. A recovered desk's own direct amounts are not credited either, and it must `pay`. A treasury that still needs every desk's
signature cannot remove a desk whose thief has named a recovery key and used it.

## What cannot be fixed

Each has a case in `knownbugs/cases/access`.

- **Messages in the desk's name.** A direct note is signed by the first key, which the thief has, and operators must not see its sender. A second signature by the present key
  would be malformed to every released recipient, which would consume the note and discard it. A note with an id must also have the same bytes under every key. And a
  recipient would have to ask about each of two million senders. With no second signature the answer is the same for the desk's own messages, so a recipient could only drop both or neither.
  A message that a desk *pays* is in its chain, and so is proof against the thief.
- **A thief who names the recovery key first.** Until a chain names one, the thief and the owner hold the same secret, so any call that one can make, the other can.
  Only the other desks can tell them apart, and they can: they remove the desk. By then the thief has had its balance. `account join` names the recovery key in the chain's first transition, so only desks that joined otherwise have that gap.
- **A founder's old signature of a directory.** A directory has no date, and is verified offline. So nobody can tell a thief's signature from one that the founder made
  before the theft, and to discount both would void honest directories, and with them the assets' decimals. A false one takes the keys of more than half of the founders, and an operator
  that serves it. That operator serves the wallet page's code too, so a check in the page would not stop it.
