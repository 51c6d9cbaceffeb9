import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { check } from "./errors.js";
import type { Note, Run } from "./format.js";
import type { Key } from "./keys.js";
import type { Pool } from "./pool.js";
import { ask, Unanswered } from "./request.js";
import { checkNoteID } from "./seal.js";
import type { Seen } from "./seen.js";
import type { Problem, ReplyOf } from "./wire.js";

/** The largest page has about 2,000 of the smallest notes, well within what one transition may consume. */
const pageBytes = { least: 8 * 1024, first: 32 * 1024, most: 256 * 1024 };
/** Pages grow while they come faster than this, and shrink while they do not, so that a slow line gets each in time. */
const quickPageMs = 500;

/** A waiting note, as it was fetched. */
export interface Sealed {
  position: Run["position"];
  note: Note;
}

export type Cursor = ReplyOf<"page">["cursor"];
export const front: Cursor = { session: 0n, next: 0n, end: 0n };

/** The notes of a page that no earlier one had. None was consumed by transition `number` or before. */
export type Page = Pick<ReplyOf<"page">, "cursor" | "more" | "number" | "crowded" | "recovered"> & { notes: Sealed[] };

/** Yields the pages from a cursor to the end of its pass, without the notes whose ids are in `seen`, to which it adds. Those that are `kept` need not travel. */
export async function* pagesFrom(
  pool: Pool,
  floor: bigint,
  cursor: Cursor,
  seen: Set<string>,
  kept?: Seen,
  signer?: Key,
): AsyncGenerator<Page> {
  const named = kept?.notes.length ? { seen: { number: kept.number, marks: kept.notes.map(({ note }) => note.id.subarray(-8)) } } : {};
  let setback: Problem | undefined; // why it last left an operator, since it last found a new note
  for (let more = true, maxBytes = pageBytes.first, foundAt = performance.now(); more;) {
    const began = performance.now();
    const page = await ask(
      pool,
      { type: "fetch", cursor, maxBytes, wait: false, ...named, ...(signer && { signer }) },
      "page",
      (page, problem) => {
        setback = problem ?? setback;
        return checkPage(pool, page, floor, signer);
      },
    );
    const wasQuick = performance.now() - began < quickPageMs;
    maxBytes = wasQuick ? Math.min(2 * maxBytes, pageBytes.most) : Math.max(maxBytes / 2, pageBytes.least);
    const startsOver = cursor.session !== 0n && page.more && page.cursor.session !== cursor.session;
    if (startsOver && performance.now() - foundAt > pool.timeoutMs)
      throw new Unanswered(`no operator gets further in the mailbox${setback ? `: ${setback.message}` : ""}`, false, setback);
    ({ more, cursor } = page);
    const notes = unseenIn(page, seen, kept);
    yield { cursor, more, number: page.number, notes, crowded: page.crowded ?? false, recovered: page.recovered ?? 0n };
    if (notes.length > 0) [foundAt, setback] = [performance.now(), undefined];
  }
}

/** Returns a page's notes whose ids are not in `seen`, and adds those. */
export function unseenIn({ runs, skipped = 0n }: ReplyOf<"page">, seen: Set<string>, kept?: Seen): Sealed[] {
  const leftOut = kept?.notes.filter((_, i) => (skipped >> BigInt(i)) & 1n) ?? [];
  const sent = runs.flatMap(({ position, notes }) => notes.map((note) => ({ position, note })));
  return [...leftOut, ...sent].filter(({ note }) => seen.size < seen.add(bytesToHex(note.id)).size);
}

/** Yields each waiting note once, a page at a time. None was consumed by transition `floor` or before. */
export async function* waitingPages(pool: Pool, floor: bigint): AsyncGenerator<Sealed[]> {
  for await (const { notes } of pagesFrom(pool, floor, front, new Set())) if (notes.length > 0) yield notes;
}

export function checkPage({ login }: Pool, page: ReplyOf<"page">, floor: bigint, owner = login.key): ReplyOf<"page"> {
  check(page.number >= floor, "bad_reply", "its mailbox is behind the chain");
  for (const note of page.runs.flatMap((run) => run.notes)) {
    check(equalBytes(note.to, owner.address), "bad_reply", "it sent notes of another mailbox");
    checkNoteID(login.network, note);
  }
  return page;
}
