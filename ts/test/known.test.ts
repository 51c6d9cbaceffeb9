import assert from "node:assert/strict";
import { test } from "node:test";
import { effectOf } from "../example/activity.js";
import { allReceived } from "../example/elsewhere.js";
import { atHome } from "../example/words.js";
import type { Received, StatementEntry } from "../src/index.js";

// This passes while its bug is there. The rows should add up to 500.
test("known: no row credits a payment that waited at the upgrade to tellers", () => {
  const wages = { outcome: "saved", number: 1n, asset: "USD", amount: 500n, discarded: atHome } as Received;
  const sweep = { kind: "swept", treasury: "01", party: "desk", asset: "USD", amount: 500n } as StatementEntry;
  assert.deepEqual(allReceived([sweep], [wages]).map(effectOf), [0n, 0n]);
});
