import assert from "node:assert/strict";
import { test } from "node:test";
import { asStated } from "../example/trade_rows.js";
import type { Deal, StatementEntry } from "../src/index.js";

test("a take that was in doubt has paid what the statement says", () => {
  const names = { treasury: "ab", ref: "01", asset: "USD" };
  const take: Deal = { ...names, kind: "take", id: "t", time: 1, outcome: "in_doubt", amount: 999n, for: "EUR", maker: "", least: 1n };
  const trade = { taker: true, ref: "02", asset: "EUR", amount: 1n };
  const entry: StatementEntry = { ...names, kind: "gave", party: "", amount: 500n, trade };
  assert.deepEqual(asStated(take, [entry]), { ...take, outcome: "saved", paid: 500n, got: 1n });
});
