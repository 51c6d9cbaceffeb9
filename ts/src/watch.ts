// Follows a mailbox. An operator holds each fetch until a note arrives, so nothing is polled.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Inbox } from "./inbox.js";
import { checkPage, unseenIn, type Cursor, type Sealed } from "./mailbox.js";
import type { Pool } from "./pool.js";
import { ask, Unanswered } from "./request.js";
import type { ReplyOf } from "./wire.js";

/** The least time between two fetches that bring nothing, as in an outage, or when an operator holds no more for this mailbox. */
const restMs = 1000;
const pageBytes = 32 * 1024;

/**
 * Yields what `read` makes of the notes that wait, and then of those that arrive, each once.
 * It ends when the signal or the wallet does, and outlasts outages.
 */
export async function* arrivals<T>(
  pool: Pool,
  inbox: Inbox,
  read: (notes: Sealed[]) => Promise<T[]>,
  signal?: AbortSignal,
): AsyncGenerator<T> {
  const told = new Set<string>();
  async function* tell(notes: Sealed[]) {
    const news = notes.filter(({ note }) => !told.has(bytesToHex(note.id)));
    const made = news.length > 0 ? await read(news) : []; // if that fails, they are fetched again
    for (const { note } of news) told.add(bytesToHex(note.id));
    yield* made;
  }
  let cursor: Cursor | undefined;
  while (!pool.closed && !signal?.aborted) {
    const began = performance.now();
    try {
      for (const pages = inbox.pages(); !cursor;) {
        const next = await pages.next(); // other looks share these
        if (signal?.aborted) return;
        if (next.done) cursor = next.value;
        else yield* tell(next.value);
      }
      const fetch = { type: "fetch", cursor, maxBytes: pageBytes, wait: true } as const;
      const page: ReplyOf<"page"> = await ask(pool, fetch, "page", (page) => checkPage(pool, page, 0n), undefined, signal);
      yield* tell(unseenIn(page, new Set()));
      cursor = page.cursor;
      if (page.more || page.runs.length > 0) continue;
    } catch (error) {
      if (!(error instanceof Unanswered) || error.denied) throw error;
    }
    if (!pool.closed && !signal?.aborted) await new Promise((resume) => setTimeout(resume, began + restMs - performance.now()));
  }
}
