import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { check, Rejected } from "./errors.js";
import { zeroHash, type Note, type Run, type Stamp } from "./format.js";
import { formatAddress } from "./keys.js";
import type { Pool } from "./pool.js";
import { ask, Unanswered } from "./request.js";
import { checkNoteID, opener, timeOf, type Content } from "./seal.js";
import type { ReplyOf } from "./wire.js";

/** The largest page has about 2,000 of the smallest notes, well within what one transition may consume. */
const pageBytes = { least: 8 * 1024, first: 32 * 1024, most: 256 * 1024 };
/** Pages grow while they come faster than this, and shrink while they do not, so that a slow line gets each in time. */
const quickPageMs = 500;

/** A note for this wallet. */
export interface Incoming {
  noteID: string;
  /** When the sender says that it made the note, in Unix milliseconds. */
  time: number;
  /** Nothing backs a direct note's amount. Any other was paid by its sender's chain. */
  direct: boolean;
  /** Who signed it. */
  from: string;
  asset: string;
  amount: bigint;
  memo: Uint8Array;
  /** Why its amount is not credited. */
  discarded?: string;
  /** It waits for a desk, whose own program decides whether to credit it. */
  unjudged?: boolean;
  /** It is not credited, and goes back to its sender. */
  returned?: boolean;
  /** The note id of this wallet's own payment, which it brings back. Its memo says why. */
  returns?: string;
  /** The wallet whose payment the desk `from` passes on. */
  payer?: string;
  /** The same, on the word of a desk that this wallet does not trust. Either way, the memo is not that desk's own. */
  claimedPayer?: string;
  /** The note id of a direct note that `from` says it did not credit. Its memo says why. */
  declines?: string;
}

/** A waiting note, and what it says, or why it cannot be opened. */
export interface Waiting {
  position: Run["position"];
  note: Note;
  content: Content | Rejected;
  /** It is the bounce of this key's own return, which goes on to this heir of its payer unless the wallet may keep it. */
  heir?: Uint8Array | undefined;
  /** It is an heir's refund of this key's payment, and this is the return that it stands for. */
  refund?: Content;
  /** It is a direct note with an amount, signed by a key that has been replaced. */
  keyReplaced?: boolean;
  /** What a message says, if it is discarded for that reason. */
  memo?: Uint8Array;
  /** Why the operators have not said what booking it takes. It is not consumed yet. */
  waits?: Unanswered;
}

/** Returns what a note says, with no verdict on it unless it cannot be opened. */
export function describe({ note, content, memo: unsigned = new Uint8Array() }: Waiting): Incoming {
  const known = { noteID: bytesToHex(note.id), time: timeOf(note.id), direct: !note.stamp };
  if (content instanceof Error) return { ...known, from: "", asset: "", amount: 0n, memo: unsigned, discarded: content.message };
  const { from, asset, amount, memo, route } = content;
  const opened = { ...known, from: formatAddress(from), asset, amount, memo };
  return route.for && !route.returns && isByDesk(note) ? { ...opened, claimedPayer: formatAddress(route.for.partition) } : opened;
}

/** Reports whether a desk paid a note. A direct note has no stamp, and a wallet's has no account. */
export const isByDesk = (note: Note): note is Note & { stamp: Stamp } =>
  note.stamp !== undefined && !equalBytes(note.stamp.account, zeroHash);

export type Cursor = ReplyOf<"page">["cursor"];
export const front: Cursor = { session: 0n, next: 0n, end: 0n };

/** The notes of a page that no earlier one had. None was consumed by transition `number` or before. */
export type Page = Pick<ReplyOf<"page">, "cursor" | "more" | "number"> & { notes: Waiting[] };

/** Yields the pages from a cursor to the end of its pass, without the notes whose ids are in `seen`, to which it adds. */
export async function* pagesFrom(pool: Pool, floor: bigint, cursor: Cursor, seen: Set<string>): AsyncGenerator<Page> {
  const isNew = ({ id }: Note) => seen.size < seen.add(bytesToHex(id)).size;
  for (let more = true, maxBytes = pageBytes.first, foundAt = performance.now(); more;) {
    const began = performance.now();
    const page = await ask(pool, { type: "fetch", cursor, maxBytes, wait: false }, "page", (page) => checkPage(pool, page, floor));
    const wasQuick = performance.now() - began < quickPageMs;
    maxBytes = wasQuick ? Math.min(2 * maxBytes, pageBytes.most) : Math.max(maxBytes / 2, pageBytes.least);
    const startsOver = cursor.session !== 0n && page.more && page.cursor.session !== cursor.session;
    if (startsOver && performance.now() - foundAt > pool.timeoutMs) throw new Unanswered("no operator gets further in the mailbox", false);
    ({ more, cursor } = page);
    const notes = page.runs.flatMap(({ position, notes }) => notes.filter(isNew).map((note) => ({ position, note })));
    yield { cursor, more, number: page.number, notes: notes.length > 0 ? await openAll(pool, notes) : [] };
    if (notes.length > 0) foundAt = performance.now();
  }
}

/** Yields each waiting note once, a page at a time. None was consumed by transition `floor` or before. */
export async function* waitingPages(pool: Pool, floor: bigint): AsyncGenerator<Waiting[]> {
  for await (const { notes } of pagesFrom(pool, floor, front, new Set())) if (notes.length > 0) yield notes;
}

function checkPage({ login }: Pool, page: ReplyOf<"page">, floor: bigint): ReplyOf<"page"> {
  check(page.number >= floor, "bad_reply", "its mailbox is behind the chain");
  for (const note of page.runs.flatMap((run) => run.notes)) {
    check(equalBytes(note.to, login.key.address), "bad_reply", "it sent notes of another mailbox");
    checkNoteID(login.network, note);
  }
  return page;
}

async function openAll({ login }: Pool, notes: Omit<Waiting, "content">[]): Promise<Waiting[]> {
  const open = await opener(login.network, login.key);
  const keepRejection = (error: unknown) => {
    if (error instanceof Rejected) return error;
    throw error;
  };
  return Promise.all(notes.map(async (sealed) => ({ ...sealed, content: await open(sealed.note).catch(keepRejection) })));
}
