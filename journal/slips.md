# Sealing the tellers' notes: one exchange and one signature for each recipient and transition

**Problem.** A desk spends three quarters of its time sealing and opening, and a teller adds a hop to each purchase. An earlier prototype cached a key for each pair,
and sealed a note in 1.5 µs, but its recipient could no longer show who wrote it. The new notes had to stay with HPKE, keep that proof, and be cheap between members.
Their format had to be settled before anything stores them.

[Lines](lines.md) have since taken the place of a bundle's exchange.

## The options

All four were built, and are in `internal/format/seal/rivals_test.go` at `f9469241`. A row is one transition's transfers to one recipient. Figures are µs for each transfer,
the median of three runs of 0.3 s on one core of a Xeon that other work shared. Runs differed by up to a quarter, so trust the ratios. Notes were opened 128 at a time.

```console
go test ./internal/format/seal -run xxx -bench 'Rival|NoBundle' -benchtime 300ms
```

| option | transfers | seal | open | bytes at the nodes |
| --- | --- | --- | --- | --- |
| Apart, as plain notes are | any | 129–142 | 84–91 | 363 |
| One exchange, a signature each | 4; 32; 128 | 48; 31; 29 | 51; 35; 36 | 340 |
| **A bundle:** one exchange, and one signature of a tree | 1; 4; 32; 128 | 121; 40; 10; 7 | 91; 29; 10; 9 | 340; 404; 501; 566 |
| One note that holds them all | 4; 32; 128 | 34; 5; 2 | 24; 3; 1 | 157; 96; 90 |

**One note for all is the cheapest, and I did not take it.** It needs no new cryptography, and would save the nodes a note for each transfer too. But a payment would stop being a note.
Its id, its receipt, `fate`, a desk's kept notes and bookmark, the record of movements, and software that drops repeats by note id all rest on that. One payment that must wait would hold up the others,
and showing one to a third party would show them all. If the nodes' cost for each purchase misses its goal, this is the rival to build, as a further kind of slip.

I had guessed that the exchange was nearly all of the cost. Sharing it alone leaves 29 µs to seal and 35 to open, for the signatures, and the tree takes away another two thirds or more.
A bundle of one costs what a plain note does, so the gain comes just when a member is busy.

Each note's key is HPKE's `Export` of its envelope. The RFC's sequence numbers would do too, but libraries open those only in order.

## What no bundle saves

Each step with a wallet at one end has an exchange of its own.

| step | µs |
| --- | --- |
| The wallet encloses a memo; seals the order | 132; 128 |
| The teller opens the order; seals the advice | 94; 121 |
| The shop opens the memo | 102 |

So by addition a busy teller spends about 225 µs on a purchase, where plain notes would take 365. That is 3.4 cores at 15,000 a second, none of it in the serial draft.
A busy shop spends 10 µs on a purchase with no memo, and 112 with one. Not built: sealing a verdict under an export of its order's exchange, as Oblivious HTTP does, which should save the teller about a third.
Any device must open an advice from the key alone, so the order's secret would have to be derived, and repeated in the advice.

## Smaller choices

- **The salt is in each note,** 8 bytes. A plain output's salt is in the register, which keeps a record for each transition for ever. A payer now opens a bounce with no record.
- **One spare bit of the X25519 key marks a slip.** Trying both kinds would need no mark, but AES-GCM does not commit to its key, and a mark costs nothing.
- **The signature covers the tree's size.** In RFC 6962 the first leaf's path leads to the same root whether the size is 3 or 4. Without it, a recipient could make a second valid note of one signature.
- **An enclosure is deterministic.** Two devices that repeat an id must send the same terms. Its salt is a keyed digest of the memo, so the payer can read its own memos on a new device.
- **An advice lists all of an account's balances,** so the highest number tells all and a gap needs no repair. With 128 assets that did not fit beside the longest memo: a test sealed 269,284 bytes, and the limit is 266,240.
  Past 32 assets an advice is now partial, and only then can a view be stale.
- **A verdict carries its order's terms.** At first it repeated the enclosure for the wallet to compare. On low disks the refusal of a long memo was then itself too long to commit, so one order would have stopped a teller.
