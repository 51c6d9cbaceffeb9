// The rules about money, on a chain that lives in memory.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Draft } from "../src/draft.js";
import { tagsRecord } from "../src/earlier/tags.js";
import { zeroHash } from "../src/format.js";
import { formatAddress } from "../src/index.js";
import { maxOpenAssets } from "../src/ledger.js";
import { policyIn } from "../src/policy.js";
import { noRoute } from "../src/route.js";
import { why } from "../src/slips/slip.js";
import { anyone, desk, foreign, Ledger, noteFrom, otherDesk, plainFrom, slipFrom, treasury } from "./ledger.js";
import { alice, bob, keyOf } from "./world.js";

const forBob = { payer: bob.address };

test("a stranger's direct note and a stranger's payment go back", async () => {
  const ledger = new Ledger();
  const payment = noteFrom(bob, 20n, foreign);
  const notes = await ledger.consume([noteFrom(desk, 1n, treasury), noteFrom(bob, 300n), noteFrom(desk, 4000n), payment]);
  assert.equal(ledger.dollars, 1n);
  assert.deepEqual(
    notes.map((note) => note.returned),
    [undefined, true, true, true],
  );
  assert.equal(ledger.outputs.length, 3);
  assert.deepEqual([(await ledger.opened(bob)).says, (await ledger.opened(bob, 2)).says], ["declined 300", "return 20"]);
});

test("listed senders stay in the chain", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 1n)], { policy: { ...anyone, anyone: false, senders: [bob.address] } });
  await ledger.consume([noteFrom(bob, 20n), noteFrom(otherDesk, 300n)]);
  assert.equal(ledger.dollars, 21n);
});

test("a return is credited only as far as its sender was paid, and never bounces", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 100n, treasury)]);
  await ledger.pay(bob, 30n);
  const [paid, real] = [bytesToHex(ledger.outputs[0]?.id ?? zeroHash), await ledger.returnBy(bob)];
  const forged = [ledger.returnBy(bob, { amount: 31n }), ledger.returnBy(bob, { asset: "EUR" }), ledger.returnBy(bob, {}, desk)];
  const notes = await ledger.consume([...(await Promise.all(forged)), real, real], { policy: anyone });
  assert.deepEqual(
    notes.map((note) => note.returns),
    [undefined, undefined, undefined, paid, undefined],
  );
  await ledger.consume([real]);
  assert.deepEqual([ledger.dollars, ledger.outputs], [100n, []]);
});

test("only a trusted desk is believed about whose payment it passes on", async () => {
  const notes = await new Ledger().consume([noteFrom(desk, 1n, treasury, forBob), noteFrom(otherDesk, 1n, zeroHash, forBob)], {
    policy: anyone,
  });
  assert.deepEqual(
    notes.map((note) => note.payer),
    [formatAddress(bob.address), undefined],
  );
});

test("junk assets leave room for a desk's", async () => {
  const ledger = new Ledger();
  const junk = Array.from({ length: maxOpenAssets }, (_, i) => noteFrom(bob, 1n, undefined, { asset: `junk${i}` }));
  while (junk.length > 0) await ledger.consume(junk.splice(0, 8192), { policy: anyone });
  const notes = await ledger.consume([noteFrom(bob, 1n, zeroHash), noteFrom(desk, 20n, treasury)]);
  assert.deepEqual([notes[0]?.returned, ledger.dollars], [true, 20n]);
});

test("a return to a full mailbox waits in the chain, and leaves once", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 20n, zeroHash)], { blocked: new Set([bytesToHex(bob.address)]) });
  assert.equal(ledger.outputs.length, 0);
  await ledger.write((draft) => draft.releaseHeld());
  assert.equal((await ledger.opened(bob)).says, "return 20");
  await ledger.write((draft) => draft.releaseHeld());
  assert.equal(ledger.outputs.length, 0);
});

test("a forger's returns wait, and hold up neither a credit nor another payer's return", async () => {
  const ledger = new Ledger();
  const forged = Array.from({ length: 20 }, () => noteFrom(keyOf(0x72), 1n, zeroHash));
  await ledger.consume([...forged, noteFrom(bob, 20n, zeroHash), noteFrom(desk, 500n, treasury)], { maxReturns: 3 });
  assert.deepEqual([ledger.outputs.length, ledger.dollars], [3, 500n]);
  await ledger.write((draft) => draft.releaseHeld(), { maxReturns: 2 });
  assert(ledger.outputs.some(({ to }) => formatAddress(to) === formatAddress(bob.address)));
  await ledger.write((draft) => draft.releaseHeld());
  assert.equal(ledger.outputs.length, 16);
});

test("a forger with many keys leaves room for the return of a later note", async () => {
  const ledger = new Ledger();
  const forged = Array.from({ length: 20 }, (_, i) => noteFrom(keyOf(0x80 + i), 1n, zeroHash));
  await ledger.consume(forged, { maxReturns: 0 });
  const collect = async (draft: Draft) => {
    await draft.releaseHeld(1 / 2);
    await draft.consume(noteFrom(bob, 20n, zeroHash));
    await draft.releaseHeld();
  };
  await ledger.write(collect, { maxReturns: 6 });
  assert.equal(ledger.outputs.length, 6);
  assert(ledger.outputs.some(({ to }) => formatAddress(to) === formatAddress(bob.address)));
});

test("a desk that is not trusted does not seem to speak for itself when it passes a payment on", async () => {
  const [note] = await new Ledger().consume([noteFrom(desk, 1n, foreign, forBob)], { policy: anyone });
  assert.deepEqual([note?.payer, note?.claimedPayer], [undefined, formatAddress(bob.address)]);
});

test("the return of a direct note credits nothing", async () => {
  const ledger = new Ledger();
  const route = { ...noRoute, returns: { partition: alice.address, number: 0n, index: 0, note: zeroHash } };
  const slip = await slipFrom(desk, treasury, { type: "declined", note: zeroHash, asset: "USD", amount: 500n, why: why(11) });
  const notes = await ledger.consume([slip, plainFrom(desk, 500n, treasury, { route })], { policy: anyone });
  assert.deepEqual([notes.map((note) => note.declines), ledger.dollars, ledger.outputs], [[zeroHash, zeroHash].map(bytesToHex), 0n, []]);
});

test("a desk that is only listed does not vouch for a payer", async () => {
  const policy = { ...anyone, anyone: false, senders: [desk.address] };
  const [note] = await new Ledger().consume([noteFrom(desk, 1n, foreign, forBob)], { policy });
  assert.deepEqual([note?.discarded, note?.payer, note?.claimedPayer], [undefined, undefined, formatAddress(bob.address)]);
});

test("a key file's senders are added once, so a later list holds", async () => {
  const [ledger, keyFile] = [new Ledger(), policyIn(`# Credit from: ${formatAddress(bob.address)}\r\n${alice.export()}`)];
  await ledger.consume([noteFrom(bob, 1n)], { keyFile });
  await ledger.consume([], { policy: { ...anyone, anyone: false } });
  await ledger.consume([noteFrom(bob, 20n)], { keyFile });
  await ledger.consume([noteFrom(bob, 300n)], { keyFile: policyIn("# credit-from: anyone") });
  assert.throws(() => policyIn("# credit-from: my bank"), /credit-from/);
  assert.equal(ledger.dollars, 1n);
});

test("on low disks a transition stays small, whatever the wallet holds and owes", async () => {
  const ledger = new Ledger();
  const assets = Array.from({ length: 3000 }, (_, i) => noteFrom(bob, 1n, undefined, { asset: `${i}`.padEnd(32, "x") }));
  await ledger.consume(assets, { policy: anyone });
  await ledger.write(
    async (draft) => {
      await draft.consume(noteFrom(desk, 100n, treasury));
      while (draft.hasRoom) await draft.consume(noteFrom(bob, 1n));
    },
    { policy: { ...anyone, anyone: false }, lowDisks: true },
  );
  assert(ledger.changeBytes < 64 * 1024, `${ledger.changeBytes} bytes`);
  assert.deepEqual([ledger.outputs, ledger.dollars, ledger.head.balances.size], [[], 100n, 3001]);
  await ledger.write((draft) => draft.releaseHeld());
  assert(ledger.outputs.length > 0, "the returns leave once there is room");
});

test("a wallet with the most assets still writes when a large snapshot is due", async () => {
  const ledger = new Ledger();
  for (let i = 0; i < 15; i++) await ledger.consume([]);
  for (let i = 0; i < maxOpenAssets; i++) ledger.head.balances.set(`${i}`.padEnd(32, "x"), 2n ** 127n + 2n ** 63n);
  ledger.register.records.set(tagsRecord(1n), new Uint8Array(250_000));
  await ledger.consume([noteFrom(desk, 1n, treasury)]);
  assert.equal(ledger.dollars, 1n);
});

test("a transition that clears notes takes a small snapshot along", async () => {
  const ledger = new Ledger();
  const snapshotAfter = async (notes: number) => {
    await ledger.consume(Array.from({ length: notes }, () => noteFrom(desk, 1n, treasury)));
    return ledger.head.snapshot;
  };
  assert.deepEqual([await snapshotAfter(8), await snapshotAfter(7), await snapshotAfter(8)], [0n, 0n, 3n]);
  ledger.register.records.set(tagsRecord(1n), new Uint8Array(300));
  assert.deepEqual([await snapshotAfter(8), await snapshotAfter(32)], [3n, 5n]);
});
