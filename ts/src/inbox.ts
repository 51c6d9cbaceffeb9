// Remembers the notes that wait. A page looks at its inbox and its balance every few seconds, and to fetch a large note each time would fill a slow line.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import type { Note } from "./format.js";
import { front, pagesFrom, type Cursor, type Page, type Sealed } from "./mailbox.js";
import type { Pool } from "./pool.js";
import { SeenNotes } from "./seen.js";
import type { Store } from "./store.js";

/** How many sealed bytes are remembered. Of later notes only those are kept that bear on the balance. */
const mostBytes = 4 * 2 ** 20;

/** A hasty look goes no further into one pass. Anyone can fill a mailbox, and that must not stop its owner's payments. */
const hastyBytes = 128 * 1024;

export interface InboxSource {
  pagesFrom(floor: bigint, cursor: Cursor, seen: Set<string>): AsyncGenerator<Page>;
  /** Returns the chain's last number, if no transition after this one has consumed a note. */
  idleUntil(after: bigint): Promise<bigint | undefined>;
  bearsOnBalance(note: Note): boolean;
  /** Is told what a whole look has found. */
  found?(number: bigint, notes: Sealed[]): void;
}

/** What the mailbox has held since a note was last consumed. All who look at once share it, so each note is fetched once. */
class Scan {
  /** The front of the mailbox, and where that ends if the rest is too much. */
  readonly front: Sealed[] = [];
  rest: Cursor | undefined;
  readonly ofBalance: Sealed[] = [];
  /** No note that it has was consumed by this transition, or before. */
  number: bigint | undefined;
  /** Another node has taken over, or the node has started again. So some notes may be gone. */
  spoilt = false;
  /** The last page has said that notes may wait for room. */
  crowded = false;
  /** When the operators last recovered, as far as the pages have told. */
  recovered = 0n;
  readonly #seen = new Set<string>();
  readonly #passes = { begun: 0, ended: 0 };
  #pass: AsyncGenerator<Page> | undefined;
  #fetching: Promise<void> | undefined;
  #cursor = front;
  #bytes = 0;
  #bytesBeforePass = 0;

  constructor(private readonly source: InboxSource) {}

  get isEmpty(): boolean {
    return this.#seen.size === 0 && this.#passes.begun > 0 && !this.#pass;
  }

  get cursor(): Cursor {
    return this.#cursor;
  }

  get isCrowded(): boolean {
    return this.#bytes > hastyBytes;
  }

  get isFarBehind(): boolean {
    return this.#bytes - this.#bytesBeforePass > hastyBytes;
  }

  /** Yields after each page, until a pass has ended that began after this call. */
  async *pages(): AsyncGenerator<void> {
    const wanted = this.#passes.begun + 1;
    for (let joins = true; this.#passes.ended < wanted; joins = false) {
      // Another's fetch may have used up its time, so only the failure of one that began after this look counts.
      if (joins && this.#fetching) await this.#fetching.catch(() => {});
      else await (this.#fetching ??= this.#fetch().finally(() => (this.#fetching = undefined)));
      yield;
    }
  }

  async #fetch(): Promise<void> {
    if (!this.#pass) this.#passes.begun++;
    this.#pass ??= this.source.pagesFrom(this.number ?? 0n, this.#cursor, this.#seen);
    const next = await this.#pass.next().catch((error: unknown) => {
      this.#pass = undefined;
      throw error;
    });
    if (!next.done) this.#add(next.value);
    if (next.done || !next.value.more)
      [this.#pass, this.#passes.ended, this.#bytesBeforePass] = [undefined, this.#passes.begun, this.#bytes];
  }

  #add({ notes, cursor, number, crowded = false, recovered = 0n }: Page): void {
    this.crowded = crowded;
    if (recovered > this.recovered) this.recovered = recovered;
    this.spoilt ||= this.#bytes > 0 && cursor.session !== this.#cursor.session;
    this.#bytes += notes.reduce((sum, { note }) => sum + note.sealed.length, 0);
    if (!this.rest) this.front.push(...notes);
    if (this.#bytes > mostBytes) this.rest ??= cursor;
    this.ofBalance.push(...notes.filter(({ note }) => this.source.bearsOnBalance(note)));
    this.#cursor = cursor;
    this.number ??= number;
  }
}

/** What a look at the mailbox found, besides its notes. */
export interface Glance {
  number: bigint;
  whole: boolean;
  /** Notes may wait for room in it. */
  crowded: boolean;
  recovered: bigint;
}

export class Inbox {
  #scan: Scan | undefined;

  constructor(private readonly source: InboxSource) {}

  /** Yields each waiting note once, a page at a time. It fetches only those that it has not seen, unless any was consumed since. It returns where it ended. */
  async *pages(): AsyncGenerator<Sealed[], Cursor> {
    const scan = await this.#current();
    let shown = 0;
    for (const pages = scan.pages(); !scan.rest && !(await pages.next()).done;) {
      const news = scan.front.slice(shown);
      shown += news.length;
      if (news.length > 0) yield news;
    }
    let end = scan.rest ?? scan.cursor;
    if (scan.front.length > shown) yield scan.front.slice(shown); // another look has fetched them
    if (end !== scan.rest) return end;
    const seen = new Set(scan.front.map(({ note }) => bytesToHex(note.id)));
    for await (const { notes, cursor } of this.source.pagesFrom(scan.number ?? 0n, end, seen)) {
      if (notes.length > 0) yield notes;
      end = cursor;
    }
    return end;
  }

  /**
   * Returns the waiting notes that bear on the balance, and whether those are all. Only a `hasty` look may leave some out.
   * Transition `number` had consumed none of them, and all that are gone, unless the chain is now past it.
   */
  async ofBalance(hasty = false, mayLookAgain = true): Promise<Glance & { notes: Sealed[] }> {
    const scan = await this.#current();
    let whole = false;
    for (const pages = scan.pages(); !whole && !(hasty && scan.isFarBehind);) whole = (await pages.next()).done === true;
    if (scan.spoilt && mayLookAgain) return this.ofBalance(hasty, false);
    if (whole && !scan.spoilt) this.source.found?.(scan.number ?? 0n, scan.ofBalance);
    const crowded = scan.crowded || scan.isCrowded;
    return { notes: [...scan.ofBalance], number: scan.number ?? 0n, whole, crowded, recovered: scan.recovered };
  }

  /** The last look found so much that the mailbox may be full. */
  get isCrowded(): boolean {
    return this.#scan?.isCrowded ?? false;
  }

  /** The front of the mailbox, as the last look found it. */
  get seen(): readonly Sealed[] {
    return this.#scan?.front ?? [];
  }

  async #current(): Promise<Scan> {
    const kept = this.#scan;
    if (kept && !kept.isEmpty && !kept.spoilt) {
      if (kept.number === undefined) return kept; // its first page is on its way
      const number = await this.source.idleUntil(kept.number);
      if (number !== undefined) return Object.assign(kept, { number });
    }
    return (this.#scan = this.#scan && this.#scan !== kept ? this.#scan : new Scan(this.source));
  }
}

/** Returns the inbox of the pool's key. */
export function inboxOf(pool: Pool, chain: Chain, store: Store): Inbox {
  const kept = new SeenNotes(pool.login.network, store);
  return new Inbox({
    async *pagesFrom(floor, cursor, seen) {
      yield* pagesFrom(pool, floor, cursor, seen, cursor === front ? await kept.get() : undefined);
    },
    found: (number, notes) => kept.keep(number, notes),
    idleUntil: (after) => chain.idleUntil(after),
    bearsOnBalance: ({ stamp }) => stamp !== undefined && pool.login.network.tellers.has(bytesToHex(stamp.account)),
  });
}
