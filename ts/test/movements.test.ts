import assert from "node:assert/strict";
import { test } from "node:test";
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
