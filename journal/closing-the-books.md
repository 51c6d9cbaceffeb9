# Closing the books

[docs/internals/closing.md](../docs/internals/closing.md) has the rules and the bytes. This file has the reasons, and the arguments that a review should attack.
A model wrote the proofs and the arguments. When this was written, nobody else had reviewed them.

## The problem

A trial as a new user found that the treasury could not be totalled. With one desk offline, `verify --total` was short by what was on its way.
A desk that credited 500 from a key of its own, and paid them to an offline desk, left a total that equalled the deposits. And each total showed the auditor every balance.

## Why a close that passes is true

Take one asset. Member i gives commitments to its opening position oᵢ, and to its net gain gᵢⱼ from each other member that answers.
It gives its lines lᵢ and what it owes wallets wᵢ in the clear. The auditor adds those up to a commitment to sᵢ = oᵢ + Σⱼ gᵢⱼ + lᵢ − wᵢ, and checks the proof that 0 ≤ sᵢ < 2¹²⁸.

1. A pair's two commitments must be the same bytes. One member adds it and the other subtracts it, so all gains cancel, whatever they hide. One that is absent must be absent on both sides.
   An answer is malformed if it repeats a party or an asset, or has a commitment with anyone who gives none to match.
2. Lines with a desk that left a last answer must cancel too. Those with a member that has not joined can only lower sᵢ.
3. The shares open the sum of the opening commitments, or the close fails. Each commitment is the one that an earlier close fixed, or else the identity.
4. So Σ sᵢ + Σ wᵢ equals the openings and deposits, less the payouts and what waits for unjoined members, modulo the group's order q ≈ 2²⁵². Anything else would give two openings of one commitment, and so V as a multiple of G.
5. Nothing wraps. There are at most 2¹⁰ members, each sᵢ is below 2¹²⁸, and each has at most 2¹⁷ amounts in the clear, below 2¹⁶⁰. An opening that was accepted on trust is the exception, and shows in the total.

An honest member's commitments are true, since it counts what it really paid and consumed. So the same sum over any set of cheats shows that together they paid the honest
no more than they had from them, from their openings, and from the deposits that they state. A false deposit is therefore the one way left, and it is in the clear, under the name of a bank, or of a sender that has had as much in payouts.
Cheats can move money among themselves on paper, as they could by paying.

The auditor cannot tell which of two members lies about their pair. The payee could show the payer's signed notes, but keeps none for long. So both are named.

## Why the range proof holds

It is the usual proof by bits, with a ring signature in the style of Abe, Ohkubo and Suzuki for each (from memory: no paper was opened). Take H as a random oracle.

**Complete.** The prover splits the blind so that Σ 2ⁱrᵢ = r, and sets Cᵢ = bᵢV + rᵢG. It knows rᵢ for the key Cᵢ − bᵢV. It starts that side with kG, draws the other side's s,
and closes the ring with s = k − e·rᵢ.

**Sound.** A ring holds if e₁ = H(…, 0, C, e₀C + s₀G) and e₀ = H(…, 1, C, e₁(C − V) + s₁G).
One of the two hashes was asked first, say the first. Its point R = e₀C + s₀G was then fixed before e₀ was known. Run the prover again with another answer e₀′ to the second:
R = e₀′C + s₀′G, so C = (s₀′ − s₀)/(e₀ − e₀′)·G. The other order gives C − V in the same way. Both hashes cover C, so it cannot be chosen afterwards.
So the prover can open each Cᵢ to 0 or 1, and W = Σ 2ⁱCᵢ to a value below 2ⁿ ≤ 2¹²⁸ < q. If it could also open W to a negative value, it would know V as a multiple of G.

**Bound.** Each hash covers the call, the member, the asset, W, n, the bit's place and the side. So no ring serves anywhere else. A ring does not cover the other bits' commitments, and need not:
each is sound alone, and the sum is checked. The member signs the whole answer besides. Each part of a hash has its length before it. ristretto255 has prime order, and only canonical points and scalars decode.

**Hiding.** All rᵢ but one are independent, so the Cᵢ are uniform given W. e, s₀ and s₁ are distributed alike for both values of the bit, so a simulator that programs H makes the same proofs.
The length tells whether the value is below 2⁶⁴.

**Nonces** are hashes of a secret of the member's and of the statement. One statement has one opening that the prover knows, and so one proof: no nonce meets two challenges.
The prover does not branch on a bit. Amounts do pass through `math/big`, whose time depends on their length.

A pair's blind is a hash of its X25519 secret, the asset, both counts and the sum. So no blind hides two values, and a payment needs no cryptography.
An opening's masks come from the same secrets and the call. They hide it as long as one other member keeps its secret from the auditor.
An auditor could strip them by calling at old roots with ever more members, so a member refuses a root from before its upgrade.

The vectors have five good proofs and ten bad ones. A second verifier, in TypeScript on another library, agrees with all. It has the same author, so it checks the specification and not the argument.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| The proof | By bits: 8 kB, 4.7 ms to make and 6.7 ms to check, in 110 lines | Bulletproofs, which are under 1 kB, but far harder to review. Not built. The prototype always took 128 bits, which doubles all three. |
| The library | curve25519-voi, which already checks every signature here | A second curve library |
| A pair's flows | One commitment to the net | One for each direction, which doubles them and names nobody more |
| Running totals | A short page in each transition, added up every 128 | Rewriting each total that a transition touches. Estimated at 21 bytes a purchase, against 8.5 measured. Not built. |
| The cut | Take back the pages after the root, read from the chain | Numbering business days in each slip. That needs no reading back, but changes every note and binds to no root. |
| Transport | Side chains of each pair, polled once a second | Notes, which would wait behind a backlog, show in statements, and keep a desk from leaving |
| A desk that leaves | It signs a last answer, in the clear | Its heir signs for it. But its totals still change after the hand-over, and an abandoned desk has no heir. Hidden flows between a leaver and a desk that is abandoned later could never be opened. |
| Old money | Whatever no flow explains | A hook in each rule for earlier releases. This way a rule that made money by mistake shows as a changed opening. |

A member cannot know that every note from before the root has reached it. That is why the counts are in the clear: they tell a late note from a lie.

The design called an answer a sheet. The store's catalog has that word.

## Wrong guesses

- A desk's payment to itself seemed to need no flow. The simulator's first seed showed an opening that fell while the note was on its way.
- A bounce seemed to reach an heir only past an abandoned desk. Seed 58 had a leaving heir send a return to itself, and close. The money was then counted twice.
- The room for a page was counted when it was set aside, and again when it was written. A test with 8,192 assets in one transition showed that.

## Figures

All are from four cores of a busy shared machine, so trust the counts more than the times.

`go test ./internal/money -bench Flows`, for a purchase at one of 60 shops:

| purchases in a transition | bytes at the teller | at the shop | µs to record, at the teller | at the shop |
| --- | --- | --- | --- | --- |
| 1 | 42 | 26 | 3.1 | 2.8 |
| 50 | 4.0 | 4.4 | 0.8 | 0.5 |
| 150 | 2.4 | 4.1 | 0.6 | 0.5 |

A teller that passes 15,000 a second has 150 in each, and 67 µs for one.
Noting the flow comes on top: in three alternate runs, `BenchmarkOrders` took 5.2, 4.9 and 4.5 µs before, and 4.9, 5.3 and 5.3 after.

`go test ./client -bench 'Close$' -benchtime 3x` closes 60 desks and 8 tellers in three assets, with nodes, members and auditor in one process.
A close took 1.8 s after 30,000 payments and 2.2 s after 300,000. Up to 1 s of that is the members' polling. The report had 2.7 MB both times. The demo's close, in one asset, took 1.3 s.
