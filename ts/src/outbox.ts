// Gives each idempotency key one note, for good. The note is stored, as in doubt, before its first try.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { ask } from "./request.js";
import { check } from "./errors.js";
import type { Note, Receipt, Transition } from "./format.js";
import { formatAddress } from "./keys.js";
import { failed, saved, unproved, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { verifyReceipt } from "./proof.js";
import { checkPayment, seal, type Payment } from "./seal.js";
import type { Store } from "./store.js";
import type { Writer } from "./writer.js";

/** A payment, and what is known of it. */
export interface Sent extends Required<Payment>, Verdict {
  /** The idempotency key. */
  id: string;
  /** When it was first tried, in Unix milliseconds. */
  time: number;
  /** A direct note debits nothing. Any other is an output of this wallet's chain. */
  direct: boolean;
  /** Absent if it was refused before a note was made. */
  noteID?: string;
  /** Of a saved direct note. */
  receipt?: Receipt;
}

/** A stored payment. While it is in doubt, it has the exact bytes to repeat. */
interface Letter {
  sent: Sent;
  note?: Note;
  transition?: Transition;
}

const samePayment = (a: Sent, b: Sent) =>
  a.direct === b.direct && a.to === b.to && a.asset === b.asset && a.amount === b.amount && equalBytes(a.memo, b.memo);

export class Outbox {
  constructor(
    private readonly pool: Pool,
    private readonly writer: Writer,
    private readonly store: Store,
  ) {}

  async post(id: string, payment: Payment, direct: boolean): Promise<Sent> {
    check(typeof id === "string" && /^[ -~]{1,256}$/.test(id), "bad_payment", "an id is 1 to 256 printable ASCII characters");
    const to = formatAddress(checkPayment(payment));
    const memo = new Uint8Array(payment.memo ?? []);
    const sent = { id, time: Date.now(), direct, to, asset: payment.asset, amount: payment.amount, memo, ...unproved };
    return this.#alone(id, (letter) => {
      if (!letter) return direct ? this.#send(sent) : this.#pay(sent);
      check(samePayment(letter.sent, sent), "id_reused", "the id was already used for a different payment");
      return this.#repeat(letter);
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

  async #send(sent: Sent): Promise<Sent> {
    const note = await seal(this.pool.login.network, this.pool.login.key, sent);
    sent.noteID = bytesToHex(note.id);
    await this.store.put(sent.id, { sent, note } satisfies Letter);
    return this.#conclude(sent, await this.#offer(note, false));
  }

  async #pay(sent: Sent): Promise<Sent> {
    const verdict = await this.writer.pay(sent, (transition) => {
      for (const output of transition.outputs) sent.noteID = bytesToHex(output.id);
      return this.store.put(sent.id, { sent, transition } satisfies Letter);
    });
    return this.#conclude(sent, verdict);
  }

  async #repeat({ sent, note, transition }: Letter): Promise<Sent> {
    if (note) return this.#conclude(sent, await this.#offer(note, true));
    if (transition) return this.#conclude(sent, await this.writer.repeat(transition));
    return sent;
  }

  #offer(note: Note, again: boolean): Promise<Verdict & Pick<Sent, "receipt">> {
    return ask(this.pool, { type: "send", notes: [note] }, "receipts", ({ proof, notes: [first] }) => {
      check(first, "bad_reply", "it sent no receipt");
      const receipt = { path: first.path, proof };
      verifyReceipt(this.pool.login.network, note.id, receipt);
      return { ...saved, receipt };
    }).catch((error: unknown) => failed(error, again));
  }

  /** A refusal counts only once it is stored: until then a retry could still send the note. */
  async #conclude(before: Sent, verdict: Verdict): Promise<Sent> {
    const sent = { ...before, ...verdict };
    if (sent.outcome !== "in_doubt") await this.store.put(sent.id, { sent } satisfies Letter);
    return sent;
  }
}
