// What a wallet does about the money of desks that have left.
import assert from "node:assert/strict";
import { test } from "node:test";
import { lineOf } from "../src/heirs.js";
import { Unanswered, type Key } from "../src/index.js";
import { bounceOf, desk, foreign, Ledger, left, noteFrom, otherDesk, treasury } from "./ledger.js";
import { keyOf } from "./world.js";

const [heir, lastHeir] = [keyOf(0x72), keyOf(0x73)];

async function withBouncedReturn() {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 40n, foreign)]);
  return { ledger, bounce: await bounceOf(ledger.outputs[0], foreign) };
}

test("a payment to a desk that has left comes back", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 40n, treasury)]);
  await ledger.pay(desk, 30n);
  const [paid] = ledger.outputs;
  const [back] = await ledger.consume([await bounceOf(paid, treasury)]);
  assert.deepEqual([back?.returns, ledger.dollars], [Buffer.from(paid?.id ?? []).toString("hex"), 40n]);
});

test("the return of a payment whose desk has left goes to its last heir", async () => {
  const { ledger, bounce } = await withBouncedReturn();
  await ledger.consume([bounce], left(foreign, [desk, heir], [heir, lastHeir]));
  assert.deepEqual([(await ledger.opened(lastHeir)).says, ledger.dollars], ["return 40", 0n]);
});

test("a stranger makes no money by naming a trusted desk as its heir", async () => {
  const { ledger, bounce } = await withBouncedReturn();
  await ledger.consume([bounce], left(foreign, [desk, otherDesk]));
  await ledger.consume([await bounceOf(ledger.outputs[0], treasury)], left(treasury, [otherDesk]));
  assert.deepEqual([ledger.dollars, ledger.outputs], [0n, []]);
});

test("a return that bounces waits while nobody can say who the heir is", async () => {
  const { ledger, bounce } = await withBouncedReturn();
  await ledger.consume([bounce], { standing: () => Promise.reject(new Unanswered("no operator answered", false)) });
  assert.equal(ledger.consumed, 0);
});

test("no line of heirs is too long, and a circle has no end", async () => {
  const line = [desk, ...Array.from({ length: 100 }, (_, n) => keyOf(0x80 + n)), heir];
  const steps = line.slice(0, -1).map((key, n): [Key, Key] => [key, line[n + 1] ?? heir]);
  const { heirs, open } = await lineOf(left(foreign, ...steps).standing, desk.address);
  assert.deepEqual([heirs.at(-1), open], [heir.address, true]);
  assert.equal((await lineOf(left(foreign, [desk, otherDesk], [otherDesk, desk]).standing, desk.address)).open, false);
});
