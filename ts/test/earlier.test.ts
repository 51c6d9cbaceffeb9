// What a wallet makes of the chains and notes from before there were tellers.
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { encode, fromText } from "../src/codec.js";
import { HeldReturn } from "../src/earlier/notes.js";
import { Backing, duesIn } from "../src/earlier/shares.js";
import { tagOf, tagsRecord } from "../src/earlier/tags.js";
import { zeroHash } from "../src/format.js";
import { Edits, recordName } from "../src/register.js";
import { noRoute, type Route } from "../src/route.js";
import { seal } from "../src/seal.js";
import { why } from "../src/slips/slip.js";
import { anyone, bounceOf, desk, foreign, Ledger, left, network, none, noteFrom, plainFrom, slipFrom, treasury } from "./ledger.js";
import { alice, bob } from "./world.js";

/** A chain whose first transition paid Bob 30, as an earlier release recorded that. */
async function havingPaid(route: Route = noRoute) {
  const [ledger, salt, stamp] = [new Ledger(), randomBytes(16), { account: zeroHash, partition: alice.address, number: 1n, index: 0 }];
  const output = { to: bob.address, asset: "USD", amount: 30n, memo: none, route };
  const paid = await seal(network, alice, output, { stamp, salt });
  ledger.register.records.set(tagsRecord(1n), concatBytes(tagOf(network, alice, paid.id, output), salt));
  ledger.register.payouts.set("id", { key: new Uint8Array(16), terms: new Uint8Array(16), note: paid.id, number: 1n });
  return { ledger, paid, back: { ...route, returns: { ...stamp, note: paid.id } } };
}

test("an earlier return is credited once, only as it was paid, and never bounces", async () => {
  const { ledger, back: route } = await havingPaid();
  const real = plainFrom(bob, 30n, zeroHash, { route });
  const changes = [{ amount: 31n }, { asset: "EUR" }, { from: desk.address }, { route: { ...route, whole: 50n } }];
  const forged = changes.map((change) => plainFrom(bob, 30n, zeroHash, { route, ...change }));
  const notes = await ledger.consume([...forged, real, real], { policy: anyone });
  assert.deepEqual(
    notes.map((note) => note.returns !== undefined),
    [false, false, false, false, true, false],
  );
  await ledger.consume([real]);
  assert.deepEqual([ledger.dollars, ledger.outputs], [30n, []]);
});

test("an earlier payment comes back once from a payee that has upgraded", async () => {
  const { ledger, paid, back: route } = await havingPaid();
  const returnOf = (amount: bigint) => {
    const payment = { payer: alice.address, payee: bob.address, ref: paid.id.slice(0, 16), asset: "USD", amount };
    return slipFrom(bob, zeroHash, { type: "return", treasury: zeroHash, by: alice.address, payment, why: why(11) });
  };
  const notes = await ledger.consume([
    await returnOf(31n),
    await returnOf(30n),
    await returnOf(30n),
    plainFrom(bob, 30n, zeroHash, { route }),
  ]);
  assert.deepEqual([notes[1]?.returns, ledger.dollars], [bytesToHex(paid.id), 30n]);
});

test("a payment that the first release made comes back once, on a trusted desk's word", async () => {
  const route = { ...noRoute, returns: { partition: alice.address, number: 1n, index: 0, note: zeroHash } };
  const [ledger, back] = [new Ledger(), plainFrom(desk, 30n, treasury, { route })];
  await ledger.consume([plainFrom(bob, 500n, foreign, { route }), back, back], { policy: anyone });
  assert.equal(ledger.dollars, 30n);
});

test("an earlier payment that bounces is credited, unless a desk still owes its money", async () => {
  for (const passTo of [undefined, desk.address]) {
    const { ledger, paid } = await havingPaid({ ...noRoute, passTo });
    await ledger.consume([await bounceOf(paid, treasury)]);
    assert.equal(ledger.dollars, passTo ? 0n : 30n);
  }
});

test("a bounce whose payment has no salt moves nothing", async () => {
  const { ledger, paid } = await havingPaid();
  ledger.register.records.set(tagsRecord(1n), new Uint8Array(8));
  const [note] = await ledger.consume([await bounceOf(paid, treasury)]);
  assert.deepEqual([note?.discarded, ledger.dollars], ["it cannot be read", 0n]);
});

test("what a desk owes the wallet is not spent from its own balance too, whether or not it was collected", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 100n)], { policy: anyone });
  ledger.register.records.set(recordName("b", fromText("USD")), encode(Backing, [{ desk: desk.address, amount: 70n }]));
  await assert.rejects(ledger.pay(bob, 31n), { failure: "overdraft" });
  await ledger.consume([plainFrom(desk, 500n, treasury)]);
  await ledger.pay(bob, 30n);
  assert.deepEqual([ledger.dollars, duesIn(new Edits(ledger.register))], [0n, [{ desk: desk.address, asset: "USD", amount: 70n }]]);
});

test("a return that an earlier release held leaves as a slip, unless its payer still has the debt", async () => {
  for (const account of [zeroHash, foreign]) {
    const [ledger, returns] = [new Ledger(), { partition: bob.address, number: 3n, index: 0, note: zeroHash }];
    const held = { to: bob.address, asset: "USD", amount: 20n, memo: none, route: { ...noRoute, returns } };
    ledger.register.records.set(recordName("h", bob.address), encode(HeldReturn, held));
    await ledger.write((draft) => draft.releaseHeld(), left(account));
    assert.equal(ledger.register.records.size, 0);
    assert.equal(ledger.outputs[0] && (await ledger.opened(bob)).says, account === foreign ? undefined : "return 20");
  }
});
