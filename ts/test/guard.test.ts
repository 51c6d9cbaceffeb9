import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { termsOf } from "../src/keyed.js";
import { idOf, newRef } from "../src/slips/source.js";
import { Orders } from "../src/orders.js";
import type { Guard } from "../src/slips/fields.js";
import { network, none, treasury } from "./ledger.js";
import { alice, bob } from "./world.js";

test("a guard names a verdict since a recovery, though a lost one had a higher entry", async () => {
  const verdict = { kind: "refused", treasury: bytesToHex(treasury) };
  const entries = [
    { ...verdict, entry: 9n, beforeRecovery: true },
    { ...verdict, entry: 3n },
  ];
  let guard: Guard | undefined;
  const pool = { login: { network, key: alice }, time: () => Promise.resolve(Date.now()), now: () => Date.now() };
  const chain = { head: () => Promise.resolve({ number: 1n }) };
  const tellers = { ask: ({ slip }: { slip: { guard?: Guard } }) => ((guard = slip.guard), Promise.reject(new Error("unsent"))) };
  const history = { statement: () => Promise.resolve({ entries }) };
  const store = { get: () => Promise.resolve(new Uint8Array(8)) };
  const parts = [pool, chain, {}, tellers, {}, {}, history, store, {}] as unknown as ConstructorParameters<typeof Orders>;
  const order = { to: bob.address, asset: "USD", amount: 1n, memo: none };
  const paying = {
    id: idOf(network, alice, { treasury, ref: newRef() }, termsOf(network, order)),
    order,
    own: true,
    from: bytesToHex(treasury),
    seen: 1n,
    madeHere: () => Promise.resolve(new Set()),
    keep: () => Promise.resolve(),
  };
  await new Orders(...parts).pay(paying as never).catch(() => undefined);
  assert.equal(guard?.seen, 3n);
});

test("with no verdict since a recovery, a guard names the last before it, with its date", async () => {
  const verdict = { kind: "paid", treasury: bytesToHex(treasury), beforeRecovery: true };
  const entries = [
    { ...verdict, entry: 2n, time: 1000 },
    { ...verdict, entry: 9n, time: 2000 },
  ];
  const store = { get: () => Promise.resolve(new Uint8Array(8)) };
  const parts = [{}, {}, {}, {}, {}, {}, {}, store, {}] as unknown as ConstructorParameters<typeof Orders>;
  const { seen, dated } = await new Orders(...parts).guardAfter({ entries } as never, verdict.treasury);
  assert.deepEqual([seen, dated], [9n, 2000n]);
});
