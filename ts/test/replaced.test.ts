// What a wallet does about a desk whose key has been replaced.
import { equalBytes } from "@noble/curves/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Unanswered } from "../src/index.js";
import { markReplacedKeys } from "../src/replaced.js";
import { desk, Ledger, noteFrom, otherDesk } from "./ledger.js";

const policy = { anyone: false, senders: [desk.address, otherDesk.address], label: undefined };

test("a listed desk's direct amounts are not credited once its key is replaced, and its payments are", async () => {
  const page = [noteFrom(desk, 1n), noteFrom(desk, 20n, new Uint8Array(32).fill(9)), noteFrom(otherDesk, 300n)];
  const marked = await markReplacedKeys(page, policy, (mailbox) => Promise.resolve(equalBytes(mailbox, desk.address)));
  const ledger = new Ledger();
  const [forged] = await ledger.consume(marked, { policy });
  assert.equal(ledger.dollars, 320n);
  assert.match(forged?.discarded ?? "", /replaced the key/);
});

test("a direct note waits while nobody can say whether its sender's key is replaced", async () => {
  const outage = () => Promise.reject(new Unanswered("no operator answered", false));
  const marked = await markReplacedKeys([noteFrom(desk, 1n), noteFrom(desk, 0n)], policy, outage);
  const ledger = new Ledger();
  await ledger.consume(marked, { policy });
  assert.equal(ledger.consumed, 0);
});

test("the inbox shows no deposit as credited while it waits for that answer", async () => {
  const outage = () => Promise.reject(new Unanswered("no operator answered", false));
  const marked = await markReplacedKeys([noteFrom(desk, 1n)], policy, outage);
  const ledger = new Ledger();
  const [shown] = await ledger.consume([...marked, noteFrom(otherDesk, 20n)], { policy });
  assert.match(shown?.discarded ?? "", /goes on waiting/);
  assert.deepEqual([shown?.returned, ledger.dollars], [undefined, 20n]);
});

test("a message has no sender unless the desk's present key has signed it", async () => {
  const present = new Uint8Array(32).fill(7);
  const by = (signer: Uint8Array) => {
    const waiting = noteFrom(desk, 0n);
    assert.ok(waiting.plain);
    const route = { ...waiting.plain.route, countersignature: { signer, signature: new Uint8Array(64) } };
    return { ...waiting, plain: { ...waiting.plain, route } };
  };
  const inUse = Uint8Array.from(present, (byte, i) => (i < 16 ? 0 : byte));
  const page = [noteFrom(desk, 0n), by(new Uint8Array(32).fill(8)), by(present)];
  const shown = await new Ledger().consume(await markReplacedKeys(page, policy, (_, id) => Promise.resolve(!equalBytes(id, inUse))), {
    policy,
  });
  assert.deepEqual(
    shown.map(({ from, discarded }) => [from !== "", /replaced its key/.test(discarded ?? "")]),
    [
      [false, true],
      [false, true],
      [true, false],
    ],
  );
});
