import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Tracer } from "../src/fate.js";
import { formatAddress, memoryStore, type Sent } from "../src/index.js";
import { Pool } from "../src/pool.js";
import { TellerSilent } from "../src/request.js";
import { reasons } from "../src/slips/reasons.js";
import { network, treasury } from "./ledger.js";
import { Operators, token } from "./operators.js";
import { alice, bob } from "./world.js";

test("one payment's arrival does not vouch for the next one's", async (t) => {
  const pool = new Pool({ network, token: network.parseToken(token), key: alice, fetch: new Operators().fetch }, 60_000);
  t.after(() => pool.close());
  const paid = (ref: string) => ({ to: formatAddress(bob.address), treasury: bytesToHex(treasury), ref, noteID: ref }) as Sent;
  const history = { statement: () => ({ entries: ["01", "02"].map((ref) => ({ ...paid(ref), kind: "paid" })) }) };
  const tellers = { question: (): Promise<number> => Promise.resolve(reasons.claimed) };
  const unused = undefined as never;
  const tracer = new Tracer(pool, unused, unused, unused, memoryStore(), tellers as never, history as never);

  assert.equal((await tracer.fateOf(paid("01"))).state, "arrived");
  tellers.question = () => Promise.reject(new TellerSilent());
  assert.equal((await tracer.fateOf(paid("01"))).state, "arrived");
  await assert.rejects(tracer.fateOf(paid("02")), TellerSilent);
});
