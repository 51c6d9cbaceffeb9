import { numberToBytesBE } from "@noble/curves/utils.js";
import { concatBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Note } from "../src/format.js";
import type { Sealed } from "../src/mailbox.js";
import { Pool } from "../src/pool.js";
import { idOf, timeOf } from "../src/seal.js";
import { Tellers } from "../src/teller.js";
import { Reason } from "../src/wire.js";
import { network, none, position, teller, treasury } from "./ledger.js";
import { loneKey, Operators, problem, token, type Answer } from "./operators.js";
import { alice, bob } from "./world.js";

const [now, hourMs, ref] = [Date.now(), 3_600_000, new Uint8Array(16).fill(1)];
const earlier = now - 2 * hourMs;

/** A note from the teller with the ticket of the order's verdict. */
function verdictAt(time: number): Note {
  const stamp = { account: treasury, partition: teller.address, number: 1n, index: 0 };
  const sealed = concatBytes(new Uint8Array(32), network.digest("ticket", alice.address, ref));
  const note = { id: numberToBytesBE(time, 6), to: alice.address, stamp, sealed };
  return { ...note, id: idOf(network, note) };
}

/** Repeats an order whose earlier verdict is in the mailbox, and whose new one comes after a look there. It returns the believed one's time. */
async function believed(t: TestContext, standing: Answer): Promise<number> {
  const [operators, waits] = [new Operators(), [[], [{ position, notes: [verdictAt(now)] }]]];
  operators.standing = () => standing;
  operators.awaited = () => ({ type: "page", runs: waits[0] ?? [], cursor: { session: 0n, next: 0n, end: 0n }, more: false, number: 0n });
  const pool = new Pool({ network, token: network.parseToken(token), key: alice, fetch: operators.fetch }, 60_000);
  t.after(() => pool.close());
  const terms = { payee: bob.address, ref, asset: "USD", amount: 1n };
  const slip = { type: "order", ...terms, deadline: 0n, enclosure: none, answerTo: undefined } as const;
  const inbox = { ofBalance: () => (waits.shift(), Promise.resolve({ notes: [{ position, note: verdictAt(earlier) }] })) };
  const opener = { open: (notes: Sealed[]) => Promise.resolve(notes.map(({ note }) => ({ id: note.id, slip }))) };
  const answer = await new Tellers(pool, inbox as never, opener as never).ask({ teller: teller.address, slip, ref, isAnswer: () => true });
  return timeOf(answer.id);
}

test("a waiting verdict answers a repeat if no recovery has followed it", async (t) => {
  assert.equal(await believed(t, loneKey), earlier);
  assert.equal(await believed(t, { ...loneKey, recovered: BigInt(earlier - hourMs) }), earlier);
});

test("a verdict from before a recovery answers no repeat", async (t) => {
  assert.equal(await believed(t, { ...loneKey, recovered: BigInt(earlier + hourMs) }), now);
});

test("a wallet assumes a recovery if its question about that fails", async (t) => {
  assert.equal(await believed(t, problem(Reason.invalid)), now);
});
