// Sends a direct note once, and refuses it only if no device can still send it. docs/internals/encoding.md has the rules for its id.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { check } from "./errors.js";
import type { Note, Receipt } from "./format.js";
import { standingsAt } from "./heirs.js";
import {
  drawnAt,
  isBound,
  isRefusal,
  isUseOf,
  RecordChain,
  recordKey,
  reused,
  sharesIDs,
  termsOf,
  type IDRecord,
  type Order,
} from "./keyed.js";
import { failed, refusedBefore, saved, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { verifyReceipt } from "./proof.js";
import { ask } from "./request.js";
import { noRoute } from "./route.js";
import { seal, timeOf } from "./seal.js";
import { awaitedFlag, type ReplyOf } from "./wire.js";

export const deskSends = "this is a desk's key, and a direct note would not debit the desk: pay with the noterelay command";

/** One try of a direct note. */
export interface Sending {
  id: string;
  order: Order;
  /** The note's time, unless its id or its record has one. */
  time: number;
  /** This call drew the id, so nobody else has it. */
  own: boolean;
  /** An earlier release refused it in this store, so it must not leave from here. */
  barred: boolean;
  /** What an earlier try stored. */
  note: Note | undefined;
  /** Stores the note, before it leaves. */
  keep: (note: Note) => Promise<void>;
  withheld: () => boolean;
}

type Result = Verdict & { noteID?: string; receipt?: Receipt };

const barredHere: Verdict = { outcome: "in_doubt", reason: "this store has refused it, and cannot tell whether another has sent it" };
const usedOtherwise: Verdict = {
  outcome: "in_doubt",
  reason: "the operators do not have this note, and it is not sent again, since another store has used its id otherwise",
};

/** Gives a direct note to the operators, and returns its verified receipt. An order is taken only if its teller keeps up. */
export function post(pool: Pool, note: Note, withheld?: () => boolean, isOrder = false): Promise<Receipt> {
  const accept = ({ proof, notes: [first] }: ReplyOf<"receipts">) => {
    check(first, "bad_reply", "it sent no receipt");
    const receipt = { path: first.path, proof };
    verifyReceipt(pool.login.network, note.id, receipt);
    return receipt;
  };
  return ask(pool, { type: "send", notes: [note], flags: isOrder ? awaitedFlag : 0 }, "receipts", accept, withheld);
}

/** Asks whether a mailbox's owner has consumed a note. The answer is one operator's word. */
export function isConsumed(pool: Pool, mailbox: Uint8Array, note: Uint8Array): Promise<boolean> {
  return ask(pool, { type: "lookup", mailbox, note }, "fate", (fate) => fate.consumed);
}

/** Asks the operators where a note is. Give the number of this key's transition that paid it, if one did, since it may be on its way. */
export async function search(
  pool: Pool,
  mailbox: Uint8Array,
  note: Uint8Array,
  paidBy?: bigint,
): Promise<"waiting" | "consumed" | undefined> {
  const inMailbox = { address: mailbox, number: 0n };
  // It may arrive between two questions.
  const places = paidBy ? [inMailbox, { address: pool.login.key.address, number: paidBy }, inMailbox] : [inMailbox];
  for (const place of places) {
    const { consumed, held } = await ask(pool, { type: "search", note, ...place }, "found", (found) => found);
    if (consumed || held) return consumed ? "consumed" : "waiting";
  }
  return undefined;
}

export class Sender {
  #sharesIDs = false; // once that is known, it holds for good

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
  ) {}

  async send(sending: Sending): Promise<Result> {
    try {
      const drawn = drawnAt(sending.id);
      const note = sending.note ?? (await this.#seal(sending, drawn ?? sending.time));
      if (drawn === undefined) return await this.#sendNamed(sending, note);
      if (sending.barred) return await this.#lookUp(note.to, note.id, barredHere);
      if (!isBound(sending.id) && !sending.note) {
        const wanted = this.#recordOf(sending, note);
        check(isUseOf((await this.#records(sending).begin(wanted)).record, wanted), "id_reused", reused);
      }
      return await this.#offer(sending, note, !sending.own);
    } catch (error) {
      return failed(error, !sending.own);
    }
  }

  /** Makes a lost note again. It returns nothing if the note was sealed at random, as the first releases did. */
  async remake(id: string, order: Order, noteID: Uint8Array): Promise<Note | undefined> {
    const note = await this.#seal({ id, order }, timeOf(noteID));
    return equalBytes(note.id, noteID) ? note : undefined;
  }

  /** The id's first record names the note. Its second says whether that was refused, or is open to repeats. */
  async #sendNamed(sending: Sending, note: Note): Promise<Result> {
    if (!sending.note) {
      this.#sharesIDs ||= await sharesIDs(this.pool, this.chain);
      check(this.#sharesIDs, "desk_key", deskSends);
    }
    const [records, wanted] = [this.#records(sending), this.#recordOf(sending, note)];
    const first = await records.begin(wanted);
    if (first.isOwn && !sending.note && !sending.barred) {
      const verdict = await this.#offer(sending, note, false);
      if (verdict.outcome !== "refused") return verdict;
      const { record } = await records.decide(first, "refuse");
      return isRefusal(record, wanted) ? verdict : { ...verdict, outcome: "in_doubt" };
    }

    const isOurs = isUseOf(first.record, wanted);
    // A note that is older than its id's record may be saved, but only the one that the record names is ever sent.
    if (!isOurs && sending.note) return this.#lookUp(note.to, note.id, usedOtherwise);
    check(isOurs, "id_reused", reused);
    // Another store's note may be saved, though this one has refused its own.
    const mayRefuse = sending.barred && equalBytes(first.record.note, note.id);
    if (mayRefuse && (await isConsumed(this.pool, note.to, note.id))) return { ...saved, noteID: bytesToHex(note.id) };
    // An earlier release's repeat left no second record, so the note may wait in its mailbox.
    if (mayRefuse && !first.isOwn && !isRefusal(first.record, wanted)) return barredHere;
    const { record } = await records.decide(first, mayRefuse ? "refuse" : "repeat");
    if (isRefusal(record, wanted)) return refusedBefore;
    if (mayRefuse) return barredHere;
    const named = equalBytes(record.note, note.id) ? note : await this.#seal(sending, timeOf(record.note));
    if (equalBytes(record.note, named.id)) return this.#offer(sending, named, true);
    // An earlier release sealed the id's note at random, so only its own state has the bytes.
    return this.#lookUp(record.to, record.note, {
      outcome: "in_doubt",
      reason: "only the state folder that first sent it can send it again",
    });
  }

  #seal({ id, order }: Pick<Sending, "id" | "order">, time: number): Promise<Note> {
    const { network, key } = this.pool.login;
    return seal(network, key, { ...order, route: noRoute }, { time, id });
  }

  #recordOf({ order }: Sending, note: Note): IDRecord {
    return { paid: false, terms: termsOf(this.pool.login.network, order), to: order.to, note: note.id, saved: false };
  }

  #records({ id }: Sending): RecordChain {
    const { network, key } = this.pool.login;
    return new RecordChain(this.pool, recordKey(network, key, id));
  }

  /** A note that this store cannot send is saved if the operators have it. */
  async #lookUp(to: Uint8Array, note: Uint8Array, otherwise: Verdict): Promise<Result> {
    const { closed } = await standingsAt(this.pool)(to); // such a desk may hold a note that was refused, and has spread since
    const found = await search(this.pool, to, note);
    return { ...(found === "consumed" || (found && !closed) ? saved : otherwise), noteID: bytesToHex(note) };
  }

  /** `again` says that the note may have been saved before. */
  async #offer({ keep, withheld }: Sending, note: Note, again: boolean): Promise<Result> {
    await keep(note);
    return post(this.pool, note, withheld).then(
      (receipt) => ({ ...saved, receipt }),
      (error: unknown) => failed(error, again),
    );
  }
}
