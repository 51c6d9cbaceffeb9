// Gives each idempotency key one payment, for good. It is stored, as in doubt, before its first try.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { check, Rejected } from "./errors.js";
import { type Note, type Receipt, type Transition } from "./format.js";
import { drawnAt, drawnHere, isDrawn, isPayID, RecordChain, recordKey, sharesIDs, termsOf, type IDRecord, type Order } from "./keyed.js";
import { formatAddress, parseAddress } from "./keys.js";
import { failed, saved, unproved, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { verifyReceipt } from "./proof.js";
import { ask, Unanswered } from "./request.js";
import { noRoute } from "./route.js";
import { checkPayment, seal, timeOf, type Payment } from "./seal.js";
import type { Store } from "./store.js";
import type { ReplyOf } from "./wire.js";
import type { Part, Writer } from "./writer.js";

/** A payment, and what is known of it. */
export interface Sent extends Required<Payment>, Verdict {
  /** The idempotency key. */
  id: string;
  /** When it was first tried, in Unix milliseconds. */
  time: number;
  /** A direct note debits nothing. Any other is an output of this wallet's chain. */
  direct: boolean;
  /** Absent if no note was made. It may change until the payment is saved. */
  noteID?: string;
  /** Of a saved direct note. */
  receipt?: Receipt;
  /** Of a payment from the balance that was made through this store. */
  parts?: Part[];
  /** Of the transition that has those parts. */
  number?: bigint;
  /** As given to `pay`. */
  seen?: bigint;
}

/** A stored payment. One in doubt has its note or its last transition, once that may have left. */
interface Letter {
  sent: Sent;
  note?: Note;
  transition?: Transition;
}

const interrupted: Verdict = { outcome: "refused", reason: "it was interrupted before it was sent", obstacle: "interrupted" };
const reused = "the id was already used for a different payment";
const deskSends = "this is a desk's key, and a direct note would not debit the desk: pay with the noterelay command";

const samePayment = (a: Sent, b: Sent) =>
  a.direct === b.direct && a.to === b.to && a.asset === b.asset && a.amount === b.amount && equalBytes(a.memo, b.memo);

/** Reports whether a payment that a person has reviewed is still to be signed. Its id is drawn, so nothing of it has left. */
const isUnsigned = ({ sent, transition }: Letter) => !transition && sent.seen !== undefined && isPayID(sent.id);

const orderOf = (sent: Sent): Order => ({ ...sent, to: parseAddress(sent.to) });

/** Asks whether a mailbox's owner has consumed a note. The answer is one operator's word. */
export function isConsumed(pool: Pool, mailbox: Uint8Array, note: Uint8Array): Promise<boolean> {
  return ask(pool, { type: "lookup", mailbox, note }, "fate", (fate) => fate.consumed);
}

export class Outbox {
  #sharesIDs = false; // once that is known, it holds for good

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly writer: Writer,
    private readonly store: Store,
    private readonly withhold: (sent: Sent) => boolean,
  ) {}

  async post(id: string, payment: Payment, direct: boolean, seen?: bigint): Promise<Sent> {
    check(typeof id === "string" && /^[ -~]{1,256}$/.test(id), "bad_payment", "an id is 1 to 256 printable ASCII characters");
    const to = formatAddress(checkPayment(payment));
    const mints = direct && payment.amount > 0n && this.pool.login.key.forDesk;
    check(!mints, "desk_key", deskSends);
    check(direct ? !isPayID(id) : drawnAt(id) === undefined, "id_reused", "an id from newID is for send, and one from newPayID for pay");
    const memo = new Uint8Array(payment.memo ?? []);
    const sent: Sent = { id, time: Date.now(), direct, to, asset: payment.asset, amount: payment.amount, memo, ...unproved };
    if (seen !== undefined) sent.seen = seen;
    return this.#alone(id, (letter) => {
      check(!letter || samePayment(letter.sent, sent), "id_reused", reused);
      return letter ? this.#repeat(letter) : this.#attempt({ sent }, isDrawn(id) && !drawnHere(id));
    });
  }

  retry(id: string): Promise<Sent> {
    return this.#alone(id, (letter) => {
      check(letter, "unknown_id", "nothing was sent under this id");
      return this.#repeat(letter);
    });
  }

  async list(): Promise<Sent[]> {
    return ((await this.store.list("")) as Letter[]).map((letter) => letter.sent);
  }

  #alone(id: string, task: (letter: Letter | undefined) => Promise<Sent>): Promise<Sent> {
    return this.store.exclusive(id, async () => task((await this.store.get(id)) as Letter | undefined));
  }

  async #repeat(letter: Letter): Promise<Sent> {
    const { sent } = letter;
    if (sent.outcome === "in_doubt" && isUnsigned(letter)) {
      const dropped = { ...sent, ...interrupted };
      await this.store.put(sent.id, { sent: dropped } satisfies Letter);
      return dropped;
    }
    let open = sent.outcome === "in_doubt";
    try {
      open ||= sent.outcome === "refused" && (await this.#usedElsewhere(sent));
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      return isDrawn(sent.id) ? sent : { ...sent, ...failed(error, true) };
    }
    return open ? this.#attempt({ ...letter, sent: { ...sent, ...unproved } }, true) : sent;
  }

  /** A refusal stands, unless the operators show that another device has used the id. */
  async #usedElsewhere(sent: Sent): Promise<boolean> {
    if (!sent.direct) return (await this.writer.paidAs(sent.id, orderOf(sent), await this.chain.head())) !== undefined;
    const record = drawnAt(sent.id) === undefined ? await this.#recordOf(sent.id).read() : undefined;
    return record !== undefined && bytesToHex(record.note) !== sent.noteID;
  }

  /** Takes a letter as far as it will go. `again` says that it may have taken effect before. */
  async #attempt(letter: Letter, again: boolean): Promise<Sent> {
    const verdict = await (letter.sent.direct ? this.#send(letter, again) : this.#pay(letter, again));
    const sent = { ...letter.sent, ...verdict };
    const { obstacle } = sent;
    if (obstacle === "id_reused" || (obstacle === "desk_key" && sent.direct) || (obstacle === "paid_since" && !again)) {
      await this.store.delete(sent.id); // so that the id is free, or its first payment can still be repeated here
      throw new Rejected(obstacle, sent.reason ?? reused);
    }
    // A refusal counts only once it is stored: until then a retry could still send the note.
    if (sent.outcome !== "in_doubt") await this.store.put(sent.id, { sent } satisfies Letter);
    return sent;
  }

  async #send(letter: Letter, again: boolean): Promise<Verdict> {
    if (letter.note) return this.#offer(letter.sent, letter.note, again);
    const { sent } = letter;
    const { network, key } = this.pool.login;
    const sealAt = (time: number) => seal(network, key, { ...orderOf(sent), route: noRoute }, { time, id: sent.id });
    let note = await sealAt(drawnAt(sent.id) ?? sent.time);
    sent.noteID = bytesToHex(note.id);

    const first = await this.#record(sent, note.id);
    if ("outcome" in first) return first;
    const theirs = !equalBytes(first.note, note.id);
    if (theirs) {
      note = await sealAt(timeOf(first.note));
      sent.noteID = bytesToHex(first.note);
    }
    if (!equalBytes(first.note, note.id)) return this.#fateOfRandom(first);
    await this.store.put(sent.id, { sent, note } satisfies Letter);
    return this.#offer(sent, note, again || theirs);
  }

  /** An earlier release sealed the id's note at random, so only its own state has the bytes. */
  async #fateOfRandom({ to, note, saved: isSaved }: IDRecord): Promise<Verdict> {
    const consumed = isSaved || (await isConsumed(this.pool, to, note).catch(() => false));
    return consumed ? saved : { outcome: "in_doubt", reason: "only the state folder that first sent it can send it again" };
  }

  async #pay(letter: Letter, again: boolean): Promise<Verdict & Pick<Sent, "noteID">> {
    const { sent, transition } = letter;
    let tried = again;
    if (isUnsigned(letter)) {
      await this.store.put(sent.id, { sent } satisfies Letter); // so that it leaves a trace if the page closes
    } else if (!transition) {
      const nonce = randomBytes(32); // in place of a note's id, it tells this record from another device's
      const first = await this.#record(sent, nonce);
      if ("outcome" in first) return first;
      if (first.saved) return { ...saved, noteID: bytesToHex(first.note) };
      tried ||= !equalBytes(first.note, nonce);
    }
    const verdict = await this.writer.pay(
      sent.id,
      orderOf(sent),
      { tried, header: transition?.header, seen: sent.seen },
      (transition, parts) => {
        Object.assign(sent, { parts, number: transition.header.number, noteID: parts[0]?.noteID });
        return this.store.put(sent.id, { sent, transition } satisfies Letter);
      },
    );
    if (verdict.obstacle === "rival" && !drawnHere(sent.id)) return { ...verdict, outcome: "in_doubt" }; // it may have paid this id
    if (verdict.noteID && verdict.noteID !== sent.noteID) {
      // Another device's transition paid it.
      delete sent.parts;
      delete sent.number;
    }
    return verdict;
  }

  /** Records an id at the operators, unless it was drawn. It returns the record that stands if that is of this payment, and else a verdict. */
  async #record(sent: Sent, note: Uint8Array): Promise<IDRecord | Verdict> {
    const order = orderOf(sent);
    const wanted = { paid: !sent.direct, terms: termsOf(this.pool.login.network, order), to: order.to, note, saved: false };
    if (isDrawn(sent.id)) return wanted;
    await this.store.put(sent.id, { sent } satisfies Letter);
    try {
      if (sent.direct && sent.amount > 0n) {
        this.#sharesIDs ||= await sharesIDs(this.pool, this.chain);
        check(this.#sharesIDs, "desk_key", deskSends);
      }
      const first = await this.#recordOf(sent.id).put(wanted);
      check(first.paid === wanted.paid && equalBytes(first.terms, wanted.terms), "id_reused", reused);
      return first;
    } catch (error) {
      return failed(error, true); // only the operators know whether the id was used before
    }
  }

  #recordOf(id: string): RecordChain {
    const { network, key } = this.pool.login;
    return new RecordChain(this.pool, recordKey(network, key, id));
  }

  #offer(sent: Sent, note: Note, again: boolean): Promise<Verdict & Pick<Sent, "receipt">> {
    const accept = ({ proof, notes: [first] }: ReplyOf<"receipts">) => {
      check(first, "bad_reply", "it sent no receipt");
      const receipt = { path: first.path, proof };
      verifyReceipt(this.pool.login.network, note.id, receipt);
      return { ...saved, receipt };
    };
    const answer = ask(this.pool, { type: "send", notes: [note] }, "receipts", accept, () => this.withhold(sent));
    return answer.catch((error: unknown) => failed(error, again));
  }
}
