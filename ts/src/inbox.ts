// Remembers the notes that wait. A page looks at its inbox every few seconds, and to fetch a large note each time would fill a slow line.
import { bytesToHex } from "@noble/hashes/utils.js";
import { front, type Cursor, type Page, type Waiting } from "./mailbox.js";

/** How many sealed bytes are remembered. Later notes are fetched each time. */
const mostBytes = 4 * 2 ** 20;

export interface InboxSource {
  pagesFrom(floor: bigint, cursor: Cursor, seen: Set<string>): AsyncIterable<Page>;
  /** Returns the chain's last number, if no transition after this one has consumed a note. */
  idleUntil(after: bigint): Promise<bigint | undefined>;
}

export class Inbox {
  /** The front of the mailbox, as one page. */
  #known: Page | undefined;

  constructor(private readonly source: InboxSource) {}

  /** Yields each waiting note once, a page at a time. It fetches only those that it has not seen, unless any was consumed since. */
  async *pages(): AsyncGenerator<Waiting[]> {
    const kept = this.#known;
    const floor = kept && (await this.source.idleUntil(kept.number));
    let known = (this.#known = kept && floor !== undefined ? { ...kept, number: floor } : undefined);
    const seen = new Set(known?.notes.map(({ note }) => bytesToHex(note.id)));
    let [cursor, bytes] = [known?.cursor ?? front, sizeOf(known?.notes ?? [])];
    if (known) yield known.notes;
    // A pass that was left in the middle ends before the notes that have come since.
    for (let passes = known?.more ? 2 : 1; passes > 0; passes--) {
      for await (const page of this.source.pagesFrom(floor ?? 0n, cursor, seen)) {
        [cursor, bytes] = [page.cursor, bytes + sizeOf(page.notes)];
        if (bytes > 0 && bytes <= mostBytes) this.#known = known = known ? joined(known, page) : page;
        if (page.notes.length > 0) yield page.notes;
      }
    }
  }
}

const sizeOf = (notes: Waiting[]) => notes.reduce((sum, { note }) => sum + note.sealed.length, 0);

const joined = (first: Page, next: Page): Page => ({
  ...next,
  number: first.number < next.number ? first.number : next.number,
  notes: [...first.notes, ...next.notes],
});
