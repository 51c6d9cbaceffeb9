import assert from "node:assert/strict";
import { test } from "node:test";
import { carriedIn } from "../src/earlier/carry.js";

test("a carry-over takes from a wallet's own balance only what it had collected", () => {
  const taken = (rest: string) => carriedIn(new TextEncoder().encode(`the desk carries over an earlier balance of 10${rest}`));
  const parts = ["7", "11", "", String(2n ** 64n)].map((part) => `, of which the wallet had not collected ${part}`);
  assert.deepEqual(["", ...parts].map(taken), [10n, 3n, 0n, undefined, undefined]);
});
