import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Pool } from "../src/pool.js";
import { memoryStore } from "../src/store.js";
import { Operators, token } from "./operators.js";
import { alice, home } from "./world.js";

test("a wallet gives a frozen operator twice as long as its last visit's handshake took", async (t) => {
  const [operators, store] = [new Operators(), memoryStore()];
  let now = 0;
  t.mock.method(performance, "now", () => now);
  async function visit() {
    const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, dial: operators.dial }, 5000, store);
    t.after(() => pool.close());
    await setImmediate();
    return pool.links;
  }
  const [first] = await visit();
  assert.deepEqual([first?.silent(249), first?.silent(250)], [false, true]);
  const connecting = first?.fresh();
  now += 40;
  await connecting;
  for (const link of await visit()) assert.deepEqual([link.silent(79), link.silent(80)], [false, true]);
});
