import assert from "node:assert/strict";
import { test } from "node:test";
import { clip, fromText, toText } from "../src/codec.js";
import { decodeMovements, encodeMovements } from "../src/movements.js";
import { anyone, desk, Ledger, plainFrom } from "./ledger.js";

for (const [lowDisks, limit] of [
  [false, 2 ** 20],
  [true, 48 * 1024],
] as const) {
  test(`a record of movements leaves a change within ${limit} bytes`, async () => {
    const ledger = new Ledger();
    for (let made = 0; made < (lowDisks ? 512 : 16384);) {
      await ledger.write(
        async (draft) => {
          for (; draft.hasRoom && made < 16384; made++) {
            const [from, asset] = [crypto.getRandomValues(new Uint8Array(32)), String(made).padStart(32, "0")];
            await draft.consume(plainFrom(desk, 2n ** 64n - 1n, undefined, { from, asset }));
          }
        },
        { policy: anyone, lowDisks },
      );
      assert(ledger.changeBytes <= limit, `a change has ${ledger.changeBytes} bytes`);
    }
  });
}

test("a memo that was cut inside a letter is still text", () => {
  const entry = { kind: "received", party: "", asset: "USD", amount: 1n, memo: fromText("a" + "ä".repeat(4096)) } as const;
  const [read] = decodeMovements(encodeMovements({ time: 1, entries: [entry] })).entries;
  assert.deepEqual([read?.memo, read?.memoCut], [entry.memo.slice(0, 4095), true]);
  assert.equal(toText(clip(fromText("a😀"), 4)), "a");
  assert.deepEqual(clip(Uint8Array.of(255, 98, 99, 195, 164), 4), Uint8Array.of(255, 98, 99, 195));
});
