// How a collection ends that must leave notes waiting.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Chain } from "../src/chain.js";
import { clearAt, Collector } from "../src/collector.js";
import { Draft } from "../src/draft.js";
import type { Inbox } from "../src/inbox.js";
import { memoryStore } from "../src/index.js";
import { emptyHead } from "../src/ledger.js";
import { Opener } from "../src/opening.js";
import { Pool } from "../src/pool.js";
import { emptyRegister } from "../src/register.js";
import { noRoute } from "../src/route.js";
import { seal } from "../src/seal.js";
import { sealSlip } from "../src/slips/sealing.js";
import { events } from "../src/slips/slip.js";
import { Reason } from "../src/wire.js";
import type { Writer } from "../src/writer.js";
import { anyone, left, network, none, position, teller, treasury } from "./ledger.js";
import { Operators, problem, token } from "./operators.js";
import { alice, bob, home } from "./world.js";

/** Sets up pages of one deposit each from a listed sender, about whose key an operator may answer. No transition gets an answer, though each commits. */
async function collectorOf(pages: number, answers: boolean, store = memoryStore()) {
  const deposit = { to: alice.address, asset: "USD", amount: 1n, memo: new Uint8Array(), route: noRoute };
  const notes = await Promise.all(Array.from({ length: pages }, () => seal(home, bob, deposit, {})));
  const [operators, end, asked] = [new Operators(), BigInt(pages), { questions: 0 }];
  operators.fate = () => (asked.questions++, answers ? { type: "fate", consumed: false } : problem(Reason.invalid));
  operators.page = ({ next }) => {
    const runs = notes.slice(Number(next), Number(next) + 1).map((note) => ({ position, notes: [note] }));
    return { type: "page", runs, cursor: { session: 1n, next: next + 1n, end }, more: next + 1n < end, number: 0n };
  };
  const pool = new Pool({ network: home, token: home.parseToken(token), key: alice, fetch: operators.fetch }, 60_000);
  const policy = { anyone: false, senders: [bob.address], label: undefined };
  const writer: Pick<Writer, "inRounds" | "inTurn" | "presume" | "draft" | "submit" | "committed"> = {
    inRounds: (write) => write(true),
    inTurn: (write) => write(),
    presume: () => Promise.resolve(emptyHead()),
    draft: (head) => Draft.begin({ network: home, key: alice, time: Date.now(), policy, ...left(treasury) }, head, emptyRegister()),
    submit: () => (notes.splice(0), Promise.resolve({ outcome: "in_doubt" })),
    committed: () => Promise.resolve(true),
  };
  const chain = { claim: () => Promise.resolve(emptyHead()) } as Chain;
  return { pool, asked, collector: new Collector(pool, chain, writer as Writer, store, {} as Inbox, new Opener(home, alice)) };
}

async function collectUnanswered(pages: number) {
  const { pool, asked, collector } = await collectorOf(pages, false);
  const collected = await collector.collect().finally(() => pool.close());
  return { ...collected, ...asked };
}

test("what `settle` finds to be consumed is returned by the next collection, and only by that", async (t) => {
  const { pool, collector } = await collectorOf(1, true);
  t.after(() => pool.close());
  const counts = [(await collector.collect()).notes.length];
  await collector.settle();
  for (let i = 0; i < 2; i++) counts.push((await collector.collect()).notes.length);
  assert.deepEqual(counts, [0, 1, 0]);
});

test("a collection returns the notes that an earlier release has cleared", async (t) => {
  const [store, note] = [memoryStore(), { noteID: "ab", amount: 5n }];
  await store.put("untold/ab", note);
  const { pool, collector } = await collectorOf(0, true, store);
  t.after(() => pool.close());
  assert.deepEqual([(await collector.collect()).notes, (await collector.collect()).notes], [[note], []]);
});

test("a collection that is cut short while it waits leaves its notes to the next", async (t) => {
  const [store, note] = [memoryStore(), { noteID: "ab", amount: 5n }];
  await store.put("untold/ab", note);
  const { pool, collector } = await collectorOf(0, true, store);
  t.after(() => pool.close());
  await assert.rejects(collector.collect(() => Promise.reject(new Error("killed"))));
  assert.deepEqual((await collector.collect()).notes, [note]);
});

test("a note whose clearing was cut short, and filed again, is returned once", async (t) => {
  const store = memoryStore();
  const { pool, collector } = await collectorOf(1, true, store);
  t.after(() => pool.close());
  await collector.collect();
  for (const note of await collector.received()) await store.put(`untold/${note.noteID}`, note);
  await collector.settle();
  assert.equal((await collector.collect()).notes.length, 1);
});

test("a collection that leaves a deposit for want of an answer is not saved", async () => {
  const { outcome, notes } = await collectUnanswered(1);
  assert.deepEqual([outcome, notes], ["refused", []]);
});

test("a collection does not ask again on each page what nobody answered", async () => {
  assert.ok((await collectUnanswered(20)).questions < 20);
});

/** Returns how many advices each transition of a clearing consumes, when they come in pages of these sizes. */
async function clearPages(...sizes: number[]): Promise<number[]> {
  const moved = { partial: false, party: bob.address, asset: "USD", amount: 1n, why: { reason: 0, words: none }, enclosure: none };
  const told = { type: "advice", event: events.credited, open: true, repeat: false, ref: new Uint8Array(16), moved } as const;
  let made = 0n;
  const advise = async () => {
    const number = ++made;
    const stamp = { account: treasury, partition: teller.address, number, index: 0 };
    return sealSlip(network, teller, alice.address, { ...told, number, entry: number, balances: new Map([["USD", number]]) }, stamp);
  };
  const pages = await Promise.all(sizes.map((length) => Promise.all(Array.from({ length }, advise))));
  const [operators, end, consumed] = [new Operators(), BigInt(pages.length), [] as number[]];
  operators.page = ({ next }) => {
    const runs = [{ position, notes: pages[Number(next)] ?? [] }];
    return { type: "page", runs, cursor: { session: 1n, next: next + 1n, end }, more: next + 1n < end, number: 0n };
  };
  const pool = new Pool({ network, token: network.parseToken(token), key: alice, fetch: operators.fetch }, 60_000);
  const writer: Pick<Writer, "inRounds" | "presume" | "draft" | "submit"> = {
    inRounds: (write) => write(true),
    presume: () => Promise.resolve(emptyHead()),
    draft: (head) => Draft.begin({ network, key: alice, time: Date.now(), policy: anyone, ...left(treasury) }, head, emptyRegister()),
    submit: ({ transition }) => (consumed.push(transition.consumed.length), Promise.resolve({ outcome: "saved" })),
  };
  const notes = pages.flat().map((note) => ({ position, note }));
  const inbox = { ofBalance: () => Promise.resolve({ notes }) } as unknown as Inbox;
  const collector = new Collector(pool, {} as Chain, writer as Writer, memoryStore(), inbox, new Opener(network, alice));
  assert.equal((await collector.clear(clearAt).finally(() => pool.close())).outcome, "saved");
  return consumed;
}

test("a clearing makes no transition for a few advices, wherever its pages end", async () => {
  assert.deepEqual([await clearPages(clearAt, 1), await clearPages(3, clearAt)], [[clearAt], [clearAt + 3]]);
});
