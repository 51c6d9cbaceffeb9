import assert from "node:assert/strict";
import { test } from "node:test";
import { allReceived } from "../example/elsewhere.js";
import { untoldChanges } from "../example/untold.js";
import { atHome } from "../example/words.js";
import type { Holdings, Received, StatementEntry } from "../src/index.js";

const wages = { outcome: "saved", number: 1n, asset: "USD", amount: 500n, discarded: atHome } as Received;
const sweep = { kind: "swept", treasury: "01", party: "desk", asset: "USD", amount: 500n } as StatementEntry;

function holding(amount: bigint, changes = 1n): Holdings {
  const balances = new Map([["USD", amount]]);
  return {
    number: 1n,
    balances,
    own: new Map(),
    treasuries: ["01"],
    accounts: [{ treasury: "01", balances, open: true, changes }],
    onItsWay: [],
  };
}

test("a payment that waited at the upgrade to tellers is credited, and a stranger's like note is not", () => {
  assert.deepEqual(untoldChanges(holding(500n), allReceived([sweep], [wages]), holding(500n)), [["USD", 500n]]);
  assert.deepEqual(untoldChanges(holding(0n), allReceived([], [wages]), holding(0n)), []);
});

test("a balance that has moved, is old, is partial or is unknown makes up no row", () => {
  for (const after of [
    holding(600n, 2n),
    { ...holding(500n), mayBeOld: true } as const,
    { ...holding(500n), unlisted: true } as const,
    undefined,
  ]) {
    assert.equal(untoldChanges(holding(500n), [], after), undefined);
  }
});
