# Rival drafts blocked a seat's handover for ever

**Found by** the model that built handovers, which recorded it as a limit. Four operators each signed another draft. None could sign a second, so no operator's key could ever be replaced again.

**Cause.** A signature cannot be taken back, so an operator may sign a second draft only with proof that its first is lost. The only proof was two signatures on a draft with a lower id.

**Fix.** The signers run Paxos's first phase, with the draft's file as the message. `seat sign` at an operator that has signed a rival adds a **pledge**: a round, and the list of all that it has signed.
It then signs no other draft below that round. Once the pledges leave no rival three possible signers, their makers sign. `internal/format/pledge.go` has the argument.
A finished handover has the same bytes as before, so nodes and clients of any release take it. An operator of an earlier release makes no pledge, and counts as a possible signer of everything.
That release refuses the new record of signings, and so cannot break a pledge.

**Rejected.** To swear off a draft for good is simpler, and makes a new deadlock: a draft that can neither be completed nor shown to be lost. With rounds that did not name their draft, two drafts could each
get their last signature in one round.

**Tests.** `TestAfterAnyMuddleOfDraftsExactlyOnePasses` has 3 to 7 operators, some of the earlier release, sign drafts and stale copies at random. Then exactly one must be able to pass.
`TestASignerKeepsItsPledge`, `TestOnlyTheOtherSeatsOwnPledgesCount` and `TestFourRivalDraftsAreSettled` show the rest.

**Cost.** None without rivals. With them, the file may have to go round more than once.

**Left.** An operator that is gone may have signed anything. So if drafts for *other* seats than its own have two signatures each, nobody can know which has passed, and they wait for it.
No rule for the signers can cure that. The four that are left see the same whether the fifth completed the first draft or the second, and a completed draft needs nothing more to be taken.
It would take a fourth signature, which a dead operator and a leaked key together would deny. `knownbugs/cases/operator/rival-drafts-wait-for-a-gone-operator.sh` shows it.
The pledge of the seat that a draft replaces does not count, since its key may have leaked. The random test showed what that costs: a network of just three operators is stuck if it signs a draft for each of its three seats.
