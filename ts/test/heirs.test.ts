// What a wallet does about the money of desks that have left.
import { equalBytes } from "@noble/curves/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "../src/codec.js";
import { lastHeir as followLine, mustWait } from "../src/departures.js";
import { Note } from "../src/format.js";
import { formatAddress, fromText, Rejected, toText, Unanswered, type Key } from "../src/index.js";
import type { Waiting } from "../src/mailbox.js";
import { noRoute } from "../src/route.js";
import { desk, Ledger, noteFrom, otherDesk, position, treasury } from "./ledger.js";
import { alice, bob, keyOf } from "./world.js";

const foreign = new Uint8Array(32).fill(9);
const [heir, lastHeir] = [keyOf(0x72), keyOf(0x73)];

/** The operators' answers, when each of these desks has left, and named the one beside it. */
function left(account: Uint8Array, ...line: [Key, Key?][]) {
  const standing = (address: Uint8Array) => {
    const found = line.find(([desk]) => equalBytes(desk.address, address));
    return Promise.resolve({ type: "standing", account, closed: found !== undefined, leaving: { heir: found?.[1]?.address } } as const);
  };
  return { standing };
}

function bounceOf(ledger: Ledger, account: Uint8Array): Waiting {
  const [output] = ledger.outputs;
  assert(output);
  const stamp = { account, partition: output.to, number: 0n, index: 0 };
  const note = { id: crypto.getRandomValues(new Uint8Array(32)), to: alice.address, stamp, sealed: encode(Note, output) };
  return { position, note, content: new Rejected("unreadable", "it is not sealed to this key") };
}

const take = (ledger: Ledger, note: Waiting, departures: ReturnType<typeof left>) =>
  ledger.write(async (draft) => draft.consume(await draft.open(note, departures)));

test("the return of a payment whose desk has left goes to its last heir", async () => {
  const [ledger, payment] = [new Ledger(), noteFrom(desk, 40n, foreign)];
  await ledger.consume([payment]);
  await take(ledger, bounceOf(ledger, foreign), left(foreign, [desk, heir], [heir, lastHeir]));
  const { amount, route } = await ledger.opened(lastHeir);
  assert.deepEqual([amount, route.returns?.note, ledger.dollars], [40n, payment.note.id, 0n]);
});

test("a stranger makes no money by naming a trusted desk as its heir", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 40n, foreign)]);
  await take(ledger, bounceOf(ledger, foreign), left(foreign, [desk, otherDesk]));
  await take(ledger, bounceOf(ledger, treasury), left(treasury, [otherDesk]));
  assert.deepEqual([ledger.dollars, ledger.outputs], [0n, []]);
});

test("a return that bounces waits while nobody can say who the heir is", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 40n, foreign)]);
  const [bounce, outage] = [bounceOf(ledger, foreign), { standing: () => Promise.reject(new Unanswered("no operator answered", false)) }];
  assert(mustWait(await ledger.write((draft) => draft.open(bounce, outage))));
});

test("an heir's refund is the return of the wallet's payment, once, if that desk has left the same account", async () => {
  const ledger = new Ledger();
  await ledger.consume([noteFrom(desk, 100n, foreign)], { policy: { anyone: false, senders: [desk.address], label: undefined } });
  await ledger.pay(bob, 100n);
  const [paid] = ledger.outputs;
  assert(paid?.stamp);
  const memo = fromText(`in place of desk ${formatAddress(desk.address)}, which passed it on to ${formatAddress(bob.address)}: no`);
  const route = { ...noRoute, for: { ...paid.stamp, note: paid.id } };
  const refund = (amount = 100n) => noteFrom(heir, amount, foreign, { memo, route });
  const gone = left(foreign, [desk, heir]);
  await take(ledger, refund(), left(foreign));
  await take(ledger, refund(), left(treasury, [desk, heir]));
  await take(ledger, refund(101n), gone);
  assert.equal(ledger.dollars, 0n);

  const note = await take(ledger, refund(), gone);
  assert.deepEqual([note.returns !== undefined, toText(note.memo), ledger.dollars], [true, "no", 100n]);
  assert.equal((await take(ledger, refund(), gone)).returned, true);
  await ledger.pay(bob, 100n);
  assert.equal((await ledger.opened(heir)).amount, 100n);
});

const payThrough = async (...line: [Key, Key][]) => {
  const [ledger, { standing }] = [new Ledger(), left(treasury, ...line)];
  await ledger.consume([noteFrom(otherDesk, 50n, treasury), noteFrom(desk, 50n, treasury)]);
  const find = async (desks: Uint8Array[]) => {
    const all = await Promise.all(desks.map(async (desk) => ({ desk, ...(await standing(desk)) })));
    return all.filter(({ closed }) => closed).map(({ desk, leaving }) => ({ desk, heir: leaving.heir }));
  };
  await ledger.write((draft) => draft.followHeirs({ to: bob.address, asset: "USD", amount: 100n, memo: new Uint8Array() }, find));
  await ledger.pay(bob, 100n);
  return ledger.outputs.map(({ to }) => to);
};

test("a payment goes through the end of each line of heirs, and through no circle", async () => {
  assert.deepEqual(await payThrough([desk, otherDesk], [otherDesk, heir]), [heir.address]);
  assert.deepEqual(await payThrough([desk, otherDesk], [otherDesk, desk]), [bob.address]);
});

test("no line of heirs is too long for a payment or a return", async () => {
  const line = [desk, ...Array.from({ length: 100 }, (_, n) => keyOf(0x80 + n)), heir];
  const steps = line.slice(0, -1).map((key, n): [Key, Key] => [key, line[n + 1] ?? heir]);
  assert.deepEqual(await payThrough(...steps), [heir.address, otherDesk.address]);
  assert.deepEqual(await followLine(left(foreign, ...steps), desk.address), heir.address);
});
