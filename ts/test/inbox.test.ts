// What a wallet fetches when it looks at its inbox again.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Inbox, type InboxSource } from "../src/inbox.js";
import type { Cursor, Page, Waiting } from "../src/mailbox.js";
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
      amounts.push(...page.map(({ content }) => (content instanceof Error ? 0n : content.amount)));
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
  assert.deepEqual([await box.look(), box.fetched], [[1n, 2n, 3n], 5]);
});
