import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { decode } from "../src/codec.js";
import { Transition } from "../src/format.js";
import { Pool } from "../src/pool.js";
import { ask } from "../src/request.js";
import { Reason } from "../src/wire.js";
import { Operators, problem, token } from "./operators.js";
import { alice, home } from "./world.js";

function submit(t: TestContext, operators: Operators): Promise<unknown> {
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, fetch: operators.fetch }, 60_000);
  t.after(() => pool.close());
  const transition = decode(Transition, new Uint8Array(296)); // the shortest
  return ask(
    pool,
    { type: "submit", claim: { counter: 1n, nonce: 0n }, transition, control: false, heeds: false, recovered: 0n },
    "pong",
    (reply) => reply,
  );
}

test("a transition is offered to the fifth operator when four have no room", async (t) => {
  const [operators, asked] = [new Operators(), new Set<number>()];
  operators.verdict = (operator) => (asked.add(operator).size < 5 ? problem(Reason.diskFull) : { type: "pong", voting: true, time: 0n });
  await submit(t, operators);
  assert.equal(asked.size, 5);
});

test("a transition is refused as soon as all that are up have no room", async (t) => {
  const operators = new Operators();
  const welcome = operators.greet;
  let tries = 0;
  operators.greet = (operator) => (operator < 2 ? "hang up" : welcome(operator));
  operators.verdict = () => (tries++, problem(Reason.diskFull));
  await assert.rejects(submit(t, operators), { name: "Unanswered" });
  assert.ok(tries < 10);
});
