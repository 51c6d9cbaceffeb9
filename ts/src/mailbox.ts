import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { ask } from "./request.js";
import { check, Rejected } from "./errors.js";
import type { Note, Run } from "./format.js";
import { formatAddress } from "./keys.js";
import type { Pool } from "./pool.js";
import { checkNoteID, opener } from "./seal.js";
import type { ReplyOf } from "./wire.js";

/** About 2,000 of the smallest notes, well within what one transition may consume. */
const pageBytes = 256 * 1024;

/** A note for this wallet. */
export interface Incoming {
  noteID: string;
  /** When the sender says that it made the note, in Unix milliseconds. */
  time: number;
  /** Nothing backs a direct note's amount. Any other was paid by its sender's chain. */
  direct: boolean;
  from: string;
  asset: string;
  amount: bigint;
  memo: Uint8Array;
  /** Why the note credits nothing. */
  discarded?: string;
}

/** Yields each waiting note once, a page at a time. None was consumed by transition `floor` or before. */
export async function* waitingRuns(pool: Pool, floor: bigint): AsyncGenerator<Run[]> {
  const seen = new Set<string>();
  const isNew = ({ id }: Note) => seen.size < seen.add(bytesToHex(id)).size;
  for (let more = true, cursor = { session: 0n, next: 0n, end: 0n }; more;) {
    const page = await ask(pool, { type: "fetch", cursor, maxBytes: pageBytes, wait: false }, "page", (page) =>
      checkPage(pool, page, floor),
    );
    ({ more, cursor } = page);
    const runs = page.runs.map((run) => ({ ...run, notes: run.notes.filter(isNew) })).filter((run) => run.notes.length > 0);
    if (runs.length > 0) yield runs;
  }
}

function checkPage({ login }: Pool, page: ReplyOf<"page">, floor: bigint): ReplyOf<"page"> {
  check(page.number >= floor, "bad_reply", "its mailbox is behind the chain");
  for (const note of page.runs.flatMap((run) => run.notes)) {
    check(equalBytes(note.to, login.key.address), "bad_reply", "it sent notes of another mailbox");
    checkNoteID(login.network, note);
  }
  return page;
}

/** Opens a page's notes. One that cannot be opened comes back as discarded. */
export async function openRuns({ login }: Pool, runs: Run[]): Promise<Incoming[]> {
  const open = await opener(login.network, login.key);
  const describe = async (note: Note): Promise<Incoming> => {
    const noteID = bytesToHex(note.id);
    const known = { noteID, time: parseInt(noteID.slice(0, 12), 16), direct: !note.stamp };
    try {
      const content = await open(note);
      return { ...known, ...content, from: formatAddress(content.from) };
    } catch (error) {
      if (!(error instanceof Rejected)) throw error;
      return { ...known, from: "", asset: "", amount: 0n, memo: new Uint8Array(), discarded: error.message };
    }
  };
  return Promise.all(runs.flatMap((run) => run.notes).map(describe));
}
