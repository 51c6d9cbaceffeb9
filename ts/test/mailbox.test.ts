import assert from "node:assert/strict";
import { test } from "node:test";
import { waitingPages } from "../src/mailbox.js";
import { Pool } from "../src/pool.js";
import { Operators, problem, token } from "./operators.js";
import { alice, home } from "./world.js";

test("a fetch that only ever starts again ends", async (t) => {
  const operators = new Operators();
  let [passes, now] = [0n, 0];
  t.mock.method(performance, "now", () => now);
  operators.page = () => {
    now += 100;
    return { type: "page", runs: [], cursor: { session: ++passes, next: 1n, end: 2n }, more: passes < 1000n, number: 0n };
  };
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, fetch: operators.fetch }, 5000);
  t.after(() => pool.close());
  await assert.rejects(waitingPages(pool, 0n).next(), { name: "Unanswered", message: /no operator gets further/ });
});

test("a fetch that each operator breaks off gives their reason", async (t) => {
  const operators = new Operators();
  const notReady = 3;
  let [fetches, now] = [0n, 0];
  t.mock.method(performance, "now", () => now);
  operators.page = () => {
    now += 100;
    if (++fetches % 2n === 0n) return { ...problem(notReady), detail: "cannot read that far back" };
    return { type: "page", runs: [], cursor: { session: fetches, next: 1n, end: 2n }, more: true, number: 0n };
  };
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, fetch: operators.fetch }, 5000);
  t.after(() => pool.close());
  await assert.rejects(waitingPages(pool, 0n).next(), { name: "Unanswered", message: /that far back/, busy: false });
});
