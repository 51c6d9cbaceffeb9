// What a wallet believes of a teller's advices, what it shows of them, and what its chain keeps.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { describe } from "../example/activity.js";
import { allReceived } from "../example/elsewhere.js";
import { vetted } from "../src/incoming.js";
import { formatAddress, fromText, toText } from "../src/index.js";
import { Edits } from "../src/register.js";
import { Books, factsOf } from "../src/slips/book.js";
import { enclose } from "../src/slips/sealing.js";
import { events, type Advice } from "../src/slips/slip.js";
import { desk, foreign, Ledger, network, none, secondTreasury, slipFrom, teller, treasury } from "./ledger.js";
import { alice, bob } from "./world.js";

const payment = { payer: bob.address, payee: alice.address, ref: new Uint8Array(16).fill(1), asset: "USD", amount: 50n };

function advice(moved: Partial<Advice["moved"]> = {}, head: Partial<Advice> = {}) {
  const told = { number: 1n, open: true, balances: new Map([["USD", moved.amount ?? 50n]]), entry: 1n, repeat: false, ref: payment.ref };
  const credit = { partial: false, party: bob.address, asset: "USD", amount: 50n, why: { reason: 0, words: none }, enclosure: none };
  return { type: "advice", event: events.credited, ...told, moved: { ...credit, ...moved }, ...head } as const;
}

const booksOf = ({ register }: Ledger, own = 0n) => new Books(factsOf(network, alice), new Edits(register), new Map([["USD", own]]));

test("only the wallet's own teller tells it of money, and that never reaches its own balance", async () => {
  const ledger = new Ledger();
  const forged = [slipFrom(desk, treasury, advice()), slipFrom(teller, foreign, advice()), slipFrom(teller, secondTreasury, advice())];
  for (const note of await ledger.consume(await Promise.all(forged))) assert.deepEqual([note.amount, note.payer], [0n, undefined]);
  assert.deepEqual([vetted(network, alice.address, ledger.entries), ledger.register.records.size], [[], 0]);
  const [credit] = await ledger.consume([await slipFrom(teller, treasury, advice())]);
  assert.deepEqual([credit?.payer, credit?.amount, credit?.treasury], [formatAddress(bob.address), 50n, bytesToHex(treasury)]);
  assert.deepEqual([booksOf(ledger).view(treasury).balances.get("USD"), ledger.dollars], [50n, 0n]);
});

test("a memo passes for its payer's only out of that payment's enclosure, on every device", async () => {
  const [ledger, memo] = [new Ledger(), fromText("rent")];
  const advices = [
    advice({ enclosure: await enclose(network, bob, payment, memo) }),
    advice({ why: { reason: 0, words: memo } }),
    advice({ enclosure: await enclose(network, bob, { ...payment, amount: 1n }, memo) }),
    advice({ enclosure: await enclose(network, teller, payment, memo) }),
  ];
  const here = await ledger.consume(await Promise.all(advices.map((slip) => slipFrom(teller, treasury, slip))));
  for (const notes of [here, allReceived(ledger.entries, [])]) {
    const shown = notes.map((note) => toText(note.memo) + (describe(note).remark.includes("has not signed") ? "?" : ""));
    assert.deepEqual(shown, ["rent", "rent?", "", ""]);
  }
});

test("a verdict is no news, and the chain keeps its payee and the start of its memo", async () => {
  const [ledger, paid] = [new Ledger(), { ...payment, payer: alice.address, payee: bob.address }];
  const enclosure = await enclose(network, alice, paid, new Uint8Array(5000).fill(65));
  const shown = await ledger.consume([
    await slipFrom(teller, treasury, advice({ enclosure }, { event: events.paid, terms: new Uint8Array(8) })),
  ]);
  const [{ kind, party, memo, memoCut } = {}] = ledger.entries;
  assert.deepEqual([shown, kind, party, memo, memoCut], [[], "paid", formatAddress(bob.address), new Uint8Array(4096).fill(65), true]);
});

test("a wallet reads an account of over 64 bits", async () => {
  const [ledger, held] = [new Ledger(), 2n ** 65n + 1n];
  await ledger.consume([await slipFrom(teller, treasury, advice({}, { balances: new Map([["USD", held]]) }))]);
  assert.equal(booksOf(ledger, 0n).view(treasury).balances.get("USD"), held);
});
