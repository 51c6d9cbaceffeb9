// What a wallet fetches when it looks at its inbox again.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Note } from "../src/format.js";
import { Inbox, type InboxSource } from "../src/inbox.js";
import type { Cursor, Page } from "../src/mailbox.js";
import type { Waiting } from "../src/opening.js";
import { desk, noteFrom } from "./ledger.js";

/** One node's mailbox, which gives a note a page, and its chain. */
class Mailbox implements InboxSource {
  readonly inbox = new Inbox(this);
  fetched = 0;
  head = 0n;
  #lastConsumer = 0n;
  readonly #arrivals: (Waiting | undefined)[] = [];

  arrive(amount: bigint, bytes = 100): void {
    const waiting = noteFrom(desk, amount);
    this.#arrivals.push({ ...waiting, note: { ...waiting.note, sealed: new Uint8Array(bytes) } });
  }

  consumeFirst(): void {
    this.#arrivals[this.#arrivals.findIndex(Boolean)] = undefined;
    this.#lastConsumer = ++this.head;
  }

  bearsOnBalance = ({ sealed }: Note) => sealed.length === 1;

  idleUntil(after: bigint): Promise<bigint | undefined> {
    return Promise.resolve(after >= this.#lastConsumer ? this.head : undefined);
  }

  async *pagesFrom(_: bigint, cursor: Cursor, seen: Set<string>): AsyncGenerator<Page> {
    const end = cursor.next < cursor.end ? cursor.end : BigInt(this.#arrivals.length);
    for (let next = cursor.next; next < end;) {
      const notes = [await Promise.resolve(this.#arrivals[Number(next++)])].filter((waiting) => waiting !== undefined);
      this.fetched += notes.length;
      for (const { note } of notes) seen.add(bytesToHex(note.id));
      yield { cursor: { session: 1n, next, end }, more: next < end, number: this.head, notes };
    }
  }

  /** Lists the amounts that wait, and stops once it has so many. */
  async look(most = Infinity): Promise<bigint[]> {
    const amounts = [];
    for await (const page of this.inbox.pages()) {
      amounts.push(...page.map((note) => (note as Waiting).plain?.amount ?? 0n));
      if (amounts.length >= most) break;
    }
    return amounts;
  }
}

test("a waiting note is fetched once, whatever the wallet pays, until one is consumed", async () => {
  const box = new Mailbox();
  box.arrive(1n, 255_000);
  await box.look();
  box.head++;
  box.arrive(2n);
  assert.deepEqual([await box.look(), await box.look(), box.fetched], [[1n, 2n], [1n, 2n], 2]);
  box.consumeFirst();
  assert.deepEqual(await box.look(), [2n]);
});

test("a look that stopped early hides no later note", async () => {
  const box = new Mailbox();
  box.arrive(1n);
  box.arrive(2n);
  await box.look(1);
  box.arrive(3n);
  assert.deepEqual([await box.look(), box.fetched], [[1n, 2n, 3n], 3]);
});

test("notes past what is remembered are still listed", async () => {
  const box = new Mailbox();
  for (const amount of [1n, 2n, 3n]) box.arrive(amount, amount === 3n ? 1 : 3 * 2 ** 20);
  await box.look();
  assert.deepEqual([await box.look(), box.fetched], [[1n, 2n, 3n], 4]);
});

test("the balance finds an advice behind any large notes, and fetches none of them twice", async () => {
  const box = new Mailbox();
  for (const bytes of [3 * 2 ** 20, 3 * 2 ** 20, 1]) box.arrive(1n, bytes);
  await box.inbox.ofBalance();
  box.arrive(1n, 1);
  assert.deepEqual([(await box.inbox.ofBalance()).notes.length, box.fetched], [2, 4]);
});

test("looks at the same time share their fetches, and each sees all that came before it", async () => {
  const box = new Mailbox();
  box.arrive(1n);
  box.arrive(2n, 1);
  const [first, balance] = [box.look(), box.inbox.ofBalance()];
  while (box.fetched === 0) await Promise.resolve();
  box.arrive(3n);
  assert.deepEqual(
    [await box.look(), (await first).slice(0, 2), (await balance).notes.length, box.fetched],
    [[1n, 2n, 3n], [1n, 2n], 1, 3],
  );
});
