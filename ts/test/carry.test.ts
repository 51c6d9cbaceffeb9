import assert from "node:assert/strict";
import { test } from "node:test";
import { carriedIn, noteUncredited } from "../src/earlier/carry.js";
import { Edits, emptyRegister, recordName } from "../src/register.js";

test("a carry-over takes from a wallet's own balance only what it had collected", () => {
  const taken = (rest: string) => carriedIn(new TextEncoder().encode(`the desk carries over an earlier balance of 10${rest}`));
  const parts = ["7", "11", "", String(2n ** 64n)].map((part) => `, of which the wallet had not collected ${part}`);
  assert.deepEqual(["", ...parts].map(taken), [10n, 3n, 0n, undefined, undefined]);
});

test("a carry-over knows every payment that was never credited, also from the sixth release's list", () => {
  const listed = "f".repeat(16);
  const edits = new Edits(emptyRegister());
  edits.set(recordName("Ou"), Uint8Array.of(1, 16, ...new TextEncoder().encode(listed), 7));
  const marks = Array.from({ length: 300 }, (_, i) => i.toString(16).padStart(16, "0"));
  for (const mark of marks) noteUncredited(edits, Buffer.from(mark.padStart(64, "0"), "hex"), 1n);
  const memo = `the desk carries over an earlier balance of 317, paid by the notes that end in ${listed} ${marks.join(" ")}`;
  assert.equal(carriedIn(new TextEncoder().encode(memo), edits), 10n);
});
