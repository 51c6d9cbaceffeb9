// When a wallet writes its sign of use.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Pool } from "../src/pool.js";
import { Use } from "../src/use.js";
import { Reason } from "../src/wire.js";
import { network } from "./ledger.js";
import { loneKey, Operators, problem, token } from "./operators.js";
import { alice } from "./world.js";

/** Shows a use to operators that take no transition, and returns which calls it made. */
async function use(chain: { hasBegun: boolean }, standing: Operators["standing"]) {
  const [operators, calls] = [new Operators(), new Set<string>()];
  operators.standing = () => (calls.add("askStanding"), standing());
  operators.verdict = () => (calls.add("submit"), problem(Reason.invalid));
  const pool = new Pool({ network, token: network.parseToken(token), key: alice, fetch: operators.fetch }, 60_000);
  const claimed = await new Use(pool, chain).show();
  pool.close();
  return { claimed, calls: [...calls] };
}

test("a wallet whose chain has begun needs no sign of use", async () => {
  assert.deepEqual(await use({ hasBegun: true }, () => loneKey), { claimed: true, calls: [] });
});

test("a sign of use that the operators have is not written again", async () => {
  assert.deepEqual(await use({ hasBegun: false }, () => ({ ...loneKey, begun: true })), { claimed: true, calls: ["askStanding"] });
});

test("a sign of use is written if the operators lack it, or will not say", async () => {
  for (const standing of [loneKey, problem(Reason.invalid)])
    assert.deepEqual(await use({ hasBegun: false }, () => standing), { claimed: false, calls: ["askStanding", "submit"] });
});
