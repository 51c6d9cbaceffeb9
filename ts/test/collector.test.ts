// How a collection ends that must leave notes waiting.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Chain } from "../src/chain.js";
import { Collector } from "../src/collector.js";
import { Draft } from "../src/draft.js";
import type { Inbox } from "../src/inbox.js";
import { memoryStore } from "../src/index.js";
import { emptyHead } from "../src/ledger.js";
import { Opener } from "../src/opening.js";
import { Pool } from "../src/pool.js";
import { emptyRegister } from "../src/register.js";
import { noRoute } from "../src/route.js";
import { seal } from "../src/seal.js";
import { Reason } from "../src/wire.js";
import type { Writer } from "../src/writer.js";
import { left, position, treasury } from "./ledger.js";
import { Operators, problem, token } from "./operators.js";
import { alice, bob, home } from "./world.js";

/** Collects pages of one deposit each from a listed sender, about whose key no operator answers. */
async function collectUnanswered(pages: number) {
  const deposit = { to: alice.address, asset: "USD", amount: 1n, memo: new Uint8Array(), route: noRoute };
  const notes = await Promise.all(Array.from({ length: pages }, () => seal(home, bob, deposit, {})));
  const [operators, end] = [new Operators(), BigInt(pages)];
  let questions = 0;
  operators.fate = () => (questions++, problem(Reason.invalid));
  operators.page = ({ next }) => {
    const runs = [{ position, notes: notes.slice(Number(next), Number(next) + 1) }];
    return { type: "page", runs, cursor: { session: 1n, next: next + 1n, end }, more: next + 1n < end, number: 0n };
  };
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, dial: operators.dial }, 60_000);
  const policy = { anyone: false, senders: [bob.address], label: undefined };
  const writer: Pick<Writer, "inRounds" | "presume" | "draft"> = {
    inRounds: (write) => write(true),
    presume: () => Promise.resolve(emptyHead()),
    draft: (head) => Draft.begin({ network: home, key: alice, policy, ...left(treasury) }, head, emptyRegister()),
  };
  const collector = new Collector(pool, {} as Chain, writer as Writer, memoryStore(), {} as Inbox, new Opener(home, alice));
  const collected = await collector.collect().finally(() => pool.close());
  return { ...collected, questions };
}

test("a collection that leaves a deposit for want of an answer is not saved", async () => {
  const { outcome, notes } = await collectUnanswered(1);
  assert.deepEqual([outcome, notes], ["refused", []]);
});

test("a collection does not ask again on each page what nobody answered", async () => {
  assert.ok((await collectUnanswered(20)).questions < 20);
});
