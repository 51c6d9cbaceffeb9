// A recovery can lose the transition that sent a payment back, and keep the return.
import assert from "node:assert/strict";
import { test } from "node:test";
import { zeroHash } from "../src/format.js";
import { Edits, recordName } from "../src/register.js";
import { Books, factsOf } from "../src/slips/book.js";
import { reasons } from "../src/slips/reasons.js";
import { why, type Slip } from "../src/slips/slip.js";
import { Ledger, network, none } from "./ledger.js";
import { alice, bob } from "./world.js";

const ref = new Uint8Array(16).fill(1);
const stamp = { account: zeroHash, partition: bob.address, number: 1n, index: 0 };

function fromBob(slip: Slip, time: number) {
  const id = new Uint8Array(32);
  new DataView(id.buffer).setUint16(4, time);
  return { id, from: bob.address, stamp, slip };
}

test("a payment that comes back on both sides of a recovery is credited once", () => {
  for (const [recovered, second] of [
    [5000n, "read"],
    [3000n, "credited"],
  ] as const) {
    const books = new Books({ ...factsOf(network, alice), recovered }, new Edits(new Ledger().register), new Map([["USD", 10n]]));
    const payment = { payer: alice.address, payee: bob.address, ref, asset: "USD", amount: 5n };
    for (const each of [ref, new Uint8Array(16)]) books.pay({ ...payment, ref: each }, none);
    const back = { type: "return", treasury: zeroHash, by: alice.address, payment, why: why(reasons.turnedDown) } as const;
    assert.deepEqual(
      [4000, 6000].map((time) => books.book(fromBob(back, time)).outcome),
      ["credited", second],
    );
  }
});

test("a payment whose return has survived is neither kept nor sent back again", () => {
  const edits = new Edits(new Ledger().register);
  edits.set(recordName("Rs", ref, Uint8Array.of(1)), Uint8Array.of(...alice.address, 3, ...new TextEncoder().encode("USD"), 5, 1));
  const books = new Books({ ...factsOf(network, alice), policy: () => ({ anyone: true, senders: [] }) }, edits, new Map());
  const payment = { payer: bob.address, payee: alice.address, ref, asset: "USD", amount: 5n };
  const verdict = books.book(fromBob({ type: "transfer", payment, memo: none, enclosure: none }, 1));
  assert.deepEqual([verdict.outcome, books.balances.size, books.outputs], ["sent back", 0, []]);
});
