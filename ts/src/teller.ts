// Sends a slip to a teller, and waits for its answer.
import { equalBytes } from "@noble/curves/utils.js";
import { isConsumed, post } from "./direct.js";
import type { Note } from "./format.js";
import type { Glance, Inbox } from "./inbox.js";
import type { Key } from "./keys.js";
import { checkPage, type Sealed } from "./mailbox.js";
import type { Opener, Waiting } from "./opening.js";
import { Places } from "./places.js";
import type { Pool } from "./pool.js";
import { ask, NotHeeded, TellerSilent, Unanswered } from "./request.js";
import { timeOf } from "./seal.js";
import { mayBeLost } from "./slips/book.js";
import { reasons } from "./slips/reasons.js";
import { sealSlip } from "./slips/sealing.js";
import type { Slip } from "./slips/slip.js";
import { newRef } from "./slips/source.js";
import { awaitMs, fetchWaitMs, maxAwaiting, standingFlags } from "./wire.js";

export interface Errand {
  teller: Uint8Array;
  slip: Slip;
  /** The ref that the answer will have. */
  ref: Uint8Array;
  /** It is also given the time of the note. */
  isAnswer: (slip: Slip, time: number) => boolean;
  /** The pool's key, as it is to name its recovery key. */
  as?: Key;
  patienceMs?: number;
  withheld?: () => boolean;
}

/** Why a wallet's advices may not tell its balance. */
export interface Mishaps {
  heldBack: boolean;
  recovered: bigint;
}

/** An answer can come this long before a fetch shows it. */
export const earlyMs = 5000;

/** These get a verdict. Every try of one has the same ref, so a verdict that waits in the mailbox may be an earlier try's. */
const orders: Slip["type"][] = ["order", "offer", "take"];

/** A wallet that has never paid may send these. They leave its account unopened, so it must show its use in another way. */
const opensNoAccount: Slip["type"][] = ["look", "cancel", "check"];

/**
 * Throws on a teller's word that this key does not act for its wallet. One that lacks the wallet's words may take them later,
 * and every try of an order has one ref, so there that word may be an old one.
 */
export function checkHeeded(slip: Slip | undefined, ref: Uint8Array, isOrder: boolean): void {
  const unheeded = [reasons.replacedKey, reasons.otherWords, ...(isOrder ? [] : [reasons.noWords])];
  if (slip?.type === "denial" && equalBytes(slip.ref, ref) && unheeded.includes(slip.reason)) throw new NotHeeded(slip.reason);
}

export class Tellers {
  /** It leaves a few of the operator's places for the wallet's other devices. */
  readonly #places = new Places((maxAwaiting * 7) / 8);
  #early: { answer: Waiting; at: number }[] = [];

  constructor(
    private readonly pool: Pool,
    private readonly inbox: Inbox,
    private readonly opener: Opener,
    private readonly showUse?: () => Promise<unknown>,
  ) {}

  /** Returns the teller's answer, or throws an Unanswered, which says whether the slip may have reached it. */
  async ask(errand: Errand): Promise<Waiting> {
    // It gives up while there is still time for a verdict, so that a burst ends busy, and not in doubt.
    const { timeoutMs } = this.pool;
    const leave = await this.#places.take(Math.max(timeoutMs / 2, timeoutMs - 2 * awaitMs));
    if (!leave) throw new Unanswered("the wallet has too many payments open", false, undefined, true);
    const asking = this.#ask(errand).finally(leave);
    const reached = await asking.then(
      () => true,
      (error: unknown) => error instanceof TellerSilent,
    );
    if (reached && opensNoAccount.includes(errand.slip.type)) await this.showUse?.();
    return asking;
  }

  async #ask({ teller, slip, ref, isAnswer, patienceMs = this.pool.timeoutMs, withheld, as }: Errand): Promise<Waiting> {
    const { network, key } = { ...this.pool.login, ...(as && { key: as }) };
    const began = performance.now();
    const deadline = began + patienceMs;
    const ticket = network.digest("ticket", key.address, ref).slice(0, 4);
    const mayAnswer = (note: Note) =>
      network.isFromTeller(note) && equalBytes(note.stamp.partition, teller) && equalBytes(note.sealed.subarray(32, 36), ticket);
    const among = async (notes: Sealed[]) => {
      const opened = await this.opener.open(notes.filter(({ note }) => mayAnswer(note)));
      const answer = opened.find(({ slip, id }) => slip && isAnswer(slip, timeOf(id)));
      if (!answer) for (const denial of opened) checkHeeded(denial.slip, ref, orders.includes(slip.type));
      return answer;
    };
    const wait = async () => {
      const waitedMs = Math.round(Math.max(Math.min(performance.now() - began, deadline - performance.now(), fetchWaitMs), 0));
      const { runs } = await ask(this.pool, { type: "await", mailbox: key.address, ticket, waitedMs }, "page", (page) =>
        checkPage(this.pool, page, 0n),
      );
      const answer = await among(runs.flatMap(({ position, notes }) => notes.map((note) => ({ position, note }))));
      if (answer) this.#early = [...this.#stillEarly(), { answer, at: performance.now() }];
      return answer;
    };

    let note = await sealSlip(network, key, teller, slip, undefined, this.pool.now());
    const send = () => post(this.pool, note, withheld, orders.includes(slip.type));
    const [sent, awaited] = await Promise.allSettled([send(), wait()]); // in one frame
    if (awaited.status === "fulfilled" && awaited.value) return awaited.value;
    if (awaited.status === "rejected" && awaited.reason instanceof NotHeeded) throw awaited.reason;
    if (sent.status === "rejected") throw sent.reason;
    let full = false;
    try {
      for (let waits = 1; performance.now() < deadline; waits++) {
        // That operator may have missed the answer. Or another device has cleared it, and only a fresh try brings another.
        const missed = await among((await this.inbox.ofBalance(true)).notes);
        if (missed && !(orders.includes(slip.type) && mayBeLost(timeOf(missed.id), (await this.mishapsOf(teller)).recovered)))
          return missed;
        if (waits % 2 === 0 && (await isConsumed(this.pool, teller, note.id))) {
          full = (await this.mishapsOf(teller)).heldBack;
          note = await sealSlip(network, key, teller, slip, undefined, this.pool.now());
          await send();
        }
        const answer = await wait();
        if (answer) return answer;
      }
    } catch (error) {
      throw error instanceof Unanswered && !(error instanceof NotHeeded) ? new Unanswered(error.message, true, error.problem) : error;
    }
    throw new TellerSilent(full);
  }

  /**
   * Returns the reason that a recall of this wallet's payment would come to at the payee's home. It changes nothing.
   * `paidAt` is the time of the payment's verdict, if that is known.
   */
  async question(teller: Uint8Array, payee: Uint8Array, ref: Uint8Array, paidAt?: number): Promise<number> {
    const drawnAt = timeOf(ref) > 1 ? timeOf(ref) : Infinity; // an undated ref has the time 1
    const asked = newRef(paidAt ?? Math.min(drawnAt, this.pool.now()));
    const question = { type: "question", payer: this.pool.login.key.wallet, payee, ref, asked } as const;
    const isAnswer = (slip: Slip) => slip.type === "denial" && equalBytes(slip.ref, asked);
    const { slip } = await this.ask({ teller, slip: question, ref: asked, isAnswer });
    return slip?.type === "denial" ? slip.reason : reasons.none;
  }

  /**
   * Says whether a teller's notes wait for room in the mailbox, or may for all that is known, and when the operators last recovered.
   * Only they know their quotas. It takes one's word, which may lag, so a crowded mailbox counts as full too.
   */
  mishapsOf(teller: Uint8Array): Promise<Mishaps> {
    const question = { flags: standingFlags.isBlocked, about: this.pool.login.key.address };
    return ask(this.pool, { type: "askStanding", mailbox: teller, question }, "standing", (standing) => standing).then(
      ({ blocked = false, recovered = 0n }) => ({ heldBack: blocked, recovered }),
      () => ({ heldBack: true, recovered: BigInt(this.pool.now()) + 1n }), // the worst may be true
    );
  }

  /** Opens the waiting notes that bear on the balance, and adds the answers that no fetch has shown yet. */
  async waiting(hasty = false): Promise<Glance & { notes: Waiting[] }> {
    const { notes, ...look } = await this.inbox.ofBalance(hasty);
    this.#early = this.#stillEarly().filter(({ answer }) => !notes.some(({ note }) => equalBytes(note.id, answer.id)));
    return { notes: [...this.#early.map(({ answer }) => answer), ...(await this.opener.open(notes))], ...look };
  }

  /** The last look found so much that the mailbox may be full. */
  get mayBeFull(): boolean {
    return this.inbox.isCrowded;
  }

  #stillEarly() {
    return this.#early.filter(({ at }) => performance.now() - at < earlyMs);
  }
}
