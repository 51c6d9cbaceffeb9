import assert from "node:assert/strict";
import { test } from "node:test";
import { waitingPages } from "../src/mailbox.js";
import { Pool } from "../src/pool.js";
import { Operators, token } from "./operators.js";
import { alice, home } from "./world.js";

test("a fetch that only ever starts again ends", async (t) => {
  const operators = new Operators();
  let [passes, now] = [0n, 0];
  t.mock.method(performance, "now", () => now);
  operators.page = () => {
    now += 100;
    return { type: "page", runs: [], cursor: { session: ++passes, next: 1n, end: 2n }, more: passes < 1000n, number: 0n };
  };
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, dial: operators.dial }, 5000);
  t.after(() => pool.close());
  await assert.rejects(waitingPages(pool, 0n).next(), { name: "Unanswered", message: /no operator gets further/ });
});
