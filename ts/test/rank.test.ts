import assert from "node:assert/strict";
import { test } from "node:test";
import { Edits } from "../src/register.js";
import { Books, factsOf } from "../src/slips/book.js";
import { events } from "../src/slips/slip.js";
import { Ledger, network, slipFrom, teller, treasury } from "./ledger.js";
import { alice } from "./world.js";

async function stated(transition: bigint, number: bigint, dollars: bigint, ref: number) {
  const told = { number, open: true, balances: new Map([["USD", dollars]]), entry: 0n, repeat: false, ref: new Uint8Array(16).fill(ref) };
  const note = await slipFrom(teller, treasury, { type: "advice", event: events.stated, ...told, desks: [] });
  assert(note.stamp);
  return { ...note, stamp: { ...note.stamp, number: transition } };
}

test("a new key's advice outranks a thief's, in any order, and a held statement outranks nothing", async () => {
  const [thiefs, honest, held] = await Promise.all([stated(5n, 2n ** 63n, 500n, 1), stated(10n, 4n, 57n, 2), stated(12n, 2n, 9n, 0)]);
  const orders = [
    [thiefs, honest, held],
    [honest, thiefs, held],
    [held, thiefs, honest],
    [held, honest, thiefs],
  ];
  for (const notes of orders) {
    const books = new Books(factsOf(network, alice), new Edits(new Ledger().register), new Map());
    for (const note of notes) books.book(note);
    assert.equal(books.view(treasury).balances.get("USD"), 57n);
  }
});
