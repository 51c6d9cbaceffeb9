import assert from "node:assert/strict";
import { test } from "node:test";
import { termsOf } from "../src/keyed.js";
import { emptyHead } from "../src/ledger.js";
import { Orders } from "../src/orders.js";
import { events } from "../src/slips/slip.js";
import { idOf, newRef } from "../src/slips/source.js";
import { network, none, treasury } from "./ledger.js";
import { alice, bob } from "./world.js";

test("a payment does not wait for a clearing that never ends", async () => {
  const pool = { login: { network, key: alice }, timeoutMs: 10, time: Date.now, now: Date.now };
  const chain = { head: emptyHead };
  const tellers = { ask: () => ({ id: new Uint8Array(32).fill(255), slip: { type: "advice", event: events.paid, number: 15_000n } }) };
  const accounts = { cleared: () => Promise.resolve(0n) };
  const collector = { clear: () => new Promise(() => {}) };
  const unused = undefined as never;
  const parts = [pool, chain, unused, tellers, accounts, collector, unused, unused, unused] as unknown as ConstructorParameters<
    typeof Orders
  >;
  const orders = new Orders(...parts);

  const order = { to: bob.address, asset: "USD", amount: 7n, memo: none };
  const id = idOf(network, alice, { treasury, ref: newRef() }, termsOf(network, order));
  assert.equal((await orders.pay({ id, order, keep: () => {} } as never)).outcome, "saved");
});
