// The rules about money, on a chain that lives in memory.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Draft } from "../src/draft.js";
import { zeroHash } from "../src/format.js";
import { formatAddress, fromText } from "../src/index.js";
import { maxOpenAssets } from "../src/ledger.js";
import { policyIn } from "../src/policy.js";
import { records } from "../src/register.js";
import { noRoute, type Route } from "../src/route.js";
import type { Content } from "../src/seal.js";
import { anyone, desk, Ledger, noteFrom, otherDesk, secondTreasury, treasury } from "./ledger.js";
import { alice, bob, keyOf } from "./world.js";

test("a stranger's direct note and a stranger's payment go back", async () => {
  const ledger = new Ledger();
  const payment = noteFrom(bob, 20n, new Uint8Array(32).fill(9));
  const notes = await ledger.consume([noteFrom(desk, 1n, treasury), noteFrom(bob, 300n), noteFrom(desk, 4000n), payment]);
  assert.equal(ledger.dollars, 1n);
  assert.deepEqual(
    notes.map((note) => note.returned),
    [undefined, true, true, true],
  );
  assert.equal(ledger.outputs.length, 3);
  assert.equal((await ledger.opened(bob)).route.returns?.number, 0n);
  const { amount, route } = await ledger.opened(bob, 2);
  assert.deepEqual([amount, route.returns?.note], [20n, payment.note.id]);
});

test("listed senders stay in the chain", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 1n)], { policy: { ...anyone, anyone: false, senders: [bob.address] } });
  await ledger.consume([noteFrom(bob, 20n), noteFrom(otherDesk, 300n)]);
  assert.equal(ledger.dollars, 21n);
});

test("a return is credited once, only as it was paid, and never bounces", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 100n, treasury)]);
  await ledger.pay(bob, 30n);
  const real = await ledger.returnBy(desk);
  const content = real.content as Content;
  const route: Route = { ...content.route, passTo: undefined };
  const forged = [{ amount: 31n }, { asset: "EUR" }, { from: bob.address }, { route }].map((change) => ({
    ...real,
    content: { ...content, ...change },
  }));
  const notes = await ledger.consume([...forged, real, real], { policy: anyone });
  assert.deepEqual(
    notes.map((note) => note.returns !== undefined),
    [false, false, false, false, true, false],
  );
  await ledger.consume([real]);
  assert.deepEqual([ledger.dollars, ledger.outputs], [100n, []]);
  await ledger.pay(bob, 100n);
  assert.deepEqual((await ledger.opened(desk)).route.passTo, bob.address, "the desk owes all of it again");
});

test("a desk that owes less than the wallet thought is believed", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 50n, treasury), noteFrom(otherDesk, 80n, treasury)]);
  await ledger.pay(bob, 30n);
  const back = await ledger.returnBy(desk);
  await ledger.consume([{ ...back, content: { ...(back.content as Content), memo: fromText("the desk owes the sender only 7") } }]);
  await ledger.pay(bob, 30n);
  assert.equal((await ledger.opened(otherDesk)).amount, 30n);
});

test("a payment goes through as few desks as it can", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 50n, treasury), noteFrom(otherDesk, 20n, treasury), noteFrom(bob, 500n)], { policy: anyone });
  await ledger.pay(bob, 71n);
  assert.deepEqual((await ledger.opened(bob)).route, noRoute, "the desks do not cover it");
  await ledger.pay(bob, 5n);
  assert.equal((await ledger.opened(otherDesk)).amount, 5n);
  await ledger.pay(desk, 5n);
  assert.equal((await ledger.opened(desk)).amount, 5n);
  await ledger.pay(bob, 55n);
  const parts = [await ledger.opened(desk, 0), await ledger.opened(otherDesk, 1)];
  assert.deepEqual(
    parts.map(({ amount, route }) => `${amount} of ${route.whole}`),
    ["45 of 55", "10 of 55"],
  );
});

test("only a trusted desk is believed about whose payment it passes on", async () => {
  const route = { ...noRoute, for: { partition: bob.address, number: 1n, index: 0, note: zeroHash } };
  const notes = await new Ledger().consume([noteFrom(desk, 1n, treasury, { route }), noteFrom(otherDesk, 1n, zeroHash, { route })], {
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
  assert.equal((await ledger.opened(bob)).amount, 20n);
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
  const collect = (draft: Draft) => {
    draft.releaseHeld(1 / 2);
    draft.consume(noteFrom(bob, 20n, zeroHash));
    draft.releaseHeld();
  };
  await ledger.write(collect, { maxReturns: 6 });
  assert.equal(ledger.outputs.length, 6);
  assert(ledger.outputs.some(({ to }) => formatAddress(to) === formatAddress(bob.address)));
});

test("a desk that is not trusted does not seem to speak for itself when it passes a payment on", async () => {
  const route = { ...noRoute, for: { partition: bob.address, number: 1n, index: 0, note: zeroHash } };
  const [note] = await new Ledger().consume([noteFrom(desk, 1n, new Uint8Array(32).fill(9), { route })], { policy: anyone });
  assert.deepEqual([note?.payer, note?.claimedPayer], [undefined, formatAddress(bob.address)]);
});

test("the return of a direct note credits nothing", async () => {
  const ledger = new Ledger();
  const route = { ...noRoute, returns: { partition: alice.address, number: 0n, index: 0, note: zeroHash } };
  const [note] = await ledger.consume([noteFrom(desk, 500n, treasury, { route })], { policy: anyone });
  assert.deepEqual([note?.declines, ledger.dollars, ledger.outputs], [bytesToHex(zeroHash), 0n, []]);
});

test("a payee gets the money of a treasury that it accepts", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 1000n, treasury), noteFrom(otherDesk, 60n, secondTreasury)]);
  await ledger.pay(bob, 50n);
  const distrust = "the address that was paid sent it back: the recipient does not credit this sender";
  await ledger.consume([await ledger.returnBy(desk, treasury, distrust)]);
  await ledger.pay(bob, 50n);
  assert.equal((await ledger.opened(otherDesk)).amount, 50n);
  await ledger.pay(desk, 1005n);
  assert.deepEqual((await ledger.opened(desk)).route, noRoute, "a desk is not paid in part with another treasury's money");
});

test("what a desk pays is spent through it, even if it was credited only because anyone is", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 500n, new Uint8Array(32).fill(9)), noteFrom(otherDesk, 20n, treasury)], { policy: anyone });
  await ledger.pay(bob, 20n);
  assert.equal((await ledger.opened(otherDesk)).amount, 20n, "trusted money goes first");
  await ledger.pay(bob, 500n);
  assert.equal((await ledger.opened(desk)).amount, 500n);
});

test("a balance that a trusted desk carries over is spent through it, and does not grow", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 300n)], { policy: { ...anyone, anyone: false, senders: [bob.address] } });
  const memo = fromText("the desk carries over an earlier balance of 1000");
  await ledger.consume([noteFrom(otherDesk, 0n, new Uint8Array(32).fill(9), { memo }), noteFrom(desk, 0n, treasury, { memo })]);
  assert.equal(ledger.dollars, 300n);
  await ledger.pay(bob, 300n);
  assert.equal((await ledger.opened(desk)).amount, 300n);
});

test("a wallet that counted a carried debt twice asks no desk for more than it owes", async () => {
  const memo = fromText("the desk carries over an earlier balance of 10");
  for (const late of [desk, otherDesk]) {
    for (const amounts of [[20n], [10n, 10n]]) {
      const ledger = new Ledger();
      await ledger.consume([noteFrom(bob, 10n), noteFrom(late, 10n, treasury)], { policy: anyone });
      await ledger.consume([desk, otherDesk].map((from) => noteFrom(from, 0n, treasury, { memo })));
      const asked = [];
      for (const amount of amounts) {
        await ledger.pay(late, amount);
        for (const [index, { to }] of ledger.outputs.entries()) {
          const via = bytesToHex(to) === bytesToHex(desk.address) ? desk : otherDesk;
          asked.push(`${via === late ? "late" : "other"} ${(await ledger.opened(via, index)).amount}`);
        }
      }
      assert.deepEqual(asked.sort(), ["late 10", "other 10"]);
    }
  }
});

test("a wallet that collected old and newer money together spends all at the first try", async () => {
  const memo = fromText("the desk carries over an earlier balance of 10");
  const ledger = new Ledger();
  await ledger.consume([noteFrom(bob, 10n), noteFrom(desk, 15n, treasury)], { policy: anyone });
  await ledger.consume([desk, otherDesk].map((from) => noteFrom(from, 0n, treasury, { memo })));
  await ledger.pay(desk, 25n);
  assert.equal((await ledger.opened(desk)).amount, 15n);
});

test("a wallet first asks a desk for no more than it carried over, though that desk had paid it more", async () => {
  const carried = (amount: number) => ({ memo: fromText(`the desk carries over an earlier balance of ${amount}`) });
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 100n, treasury)]);
  await ledger.consume([noteFrom(desk, 0n, treasury, carried(30)), noteFrom(otherDesk, 0n, treasury, carried(70))]);
  await ledger.pay(bob, 100n);
  assert.deepEqual([(await ledger.opened(otherDesk)).amount, (await ledger.opened(desk, 1)).amount], [70n, 30n]);
});

test("a desk is paid with its own treasury's money at the first try", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 1000n, treasury), noteFrom(otherDesk, 60n, secondTreasury)]);
  const order = { to: bob.address, asset: "USD", amount: 50n, memo: new Uint8Array() };
  await ledger.write(async (draft) => {
    await draft.meetPayee(order, () => Promise.resolve(secondTreasury));
  });
  await ledger.pay(bob, 50n);
  assert.equal((await ledger.opened(otherDesk)).amount, 50n);
});

// Release b39d9fb recorded no desk's account, and 07626a5 could record the first trusted one in its place.
for (const [name, record] of Object.entries({ "no record": undefined, "a wrong record": treasury })) {
  test(`a wallet with ${name} of a desk's account spends all its money of the second treasury`, async () => {
    const ledger = new Ledger();
    await ledger.consume([noteFrom(desk, 100n, secondTreasury), noteFrom(otherDesk, 101n, secondTreasury)]);
    if (record) ledger.register.records.set(records.account(desk.address), record);
    else ledger.register.records.delete(records.account(desk.address));
    await ledger.write((draft) => draft.meetDebtors("USD", () => Promise.resolve(secondTreasury)));
    await ledger.pay(otherDesk, 201n);
    assert.deepEqual([(await ledger.opened(otherDesk, 0)).amount, (await ledger.opened(desk, 1)).amount], [101n, 100n]);
  });
}

test("a wallet spends all that one desk owes it, however much that is", async () => {
  const [ledger, tenCoins] = [new Ledger(), 10n ** 19n];
  for (let i = 0; i < 5; i++) await ledger.consume([noteFrom(desk, tenCoins, treasury)]);
  for (let i = 0; i < 5; i++) {
    await ledger.pay(bob, tenCoins);
    assert.deepEqual((await ledger.opened(desk)).route.passTo, bob.address);
  }
  assert.deepEqual(
    [ledger.register.records.has(records.backing("USD")), ledger.register.records.has(records.excess("USD"))],
    [false, false],
  );
});

test("a desk that is only listed does not vouch for a payer", async () => {
  const route = { ...noRoute, for: { partition: bob.address, number: 1n, index: 0, note: zeroHash } };
  const policy = { ...anyone, anyone: false, senders: [desk.address] };
  const [note] = await new Ledger().consume([noteFrom(desk, 1n, new Uint8Array(32).fill(9), { route })], { policy });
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
    (draft) => {
      draft.consume(noteFrom(desk, 100n, treasury));
      while (draft.hasRoom) draft.consume(noteFrom(bob, 1n));
    },
    { policy: { ...anyone, anyone: false }, lowDisks: true },
  );
  assert(ledger.changeBytes < 64 * 1024, `${ledger.changeBytes} bytes`);
  assert.deepEqual([ledger.outputs, ledger.dollars, ledger.head.balances.size], [[], 100n, 3001]);
  await ledger.write((draft) => draft.releaseHeld());
  assert(ledger.outputs.length > 0, "the returns leave once there is room");
});

test("a payment that the first release made comes back once, on a trusted desk's word", async () => {
  const route = { ...noRoute, returns: { partition: alice.address, number: 1n, index: 0, note: zeroHash } };
  const [ledger, back] = [new Ledger(), noteFrom(desk, 30n, treasury, { route })];
  await ledger.consume([noteFrom(bob, 500n, new Uint8Array(32).fill(9), { route }), back, back], { policy: anyone });
  assert.equal(ledger.dollars, 30n);
});

test("a wallet with the most assets still writes when a large snapshot is due", async () => {
  const ledger = new Ledger();
  for (let i = 0; i < 15; i++) await ledger.consume([]);
  for (let i = 0; i < maxOpenAssets; i++) ledger.head.balances.set(`${i}`.padEnd(32, "x"), 2n ** 127n + 2n ** 63n);
  ledger.register.records.set(records.tags(1n), new Uint8Array(250_000));
  await ledger.consume([noteFrom(desk, 1n, treasury)]);
  assert.equal(ledger.dollars, 1n);
});
