// Opens a mailbox's notes: plain ones, slips with their enclosures, and bounces.
import { equalBytes } from "@noble/curves/utils.js";
import { decode, fromText } from "./codec.js";
import { check, rejectAs, Rejected, unlessRejected } from "./errors.js";
import { Note, zeroHash } from "./format.js";
import type { Key } from "./keys.js";
import type { Sealed } from "./mailbox.js";
import type { Network } from "./network.js";
import { opener } from "./seal.js";
import type { Arrival } from "./slips/book.js";
import { reasons, reasonText, wordsOf } from "./slips/reasons.js";
import { isSlip, openOwnEnclosure, openOwnSlip, slipOpener } from "./slips/sealing.js";
import { events, type Slip } from "./slips/slip.js";
import type { Unanswered } from "./request.js";

/** A waiting note, and what it says. */
export interface Waiting extends Sealed, Arrival {
  /** The address that its recipient acts for. */
  wallet?: Uint8Array;
  /** Out of its enclosure, if it had one. That of a return says why. */
  memo: Uint8Array;
  /** Only the member that passed it on vouches for the memo. */
  memoUnproved?: boolean;
  /** Why it says nothing, and has no sender. */
  unreadable?: string;
  /** Why the operators have not said what booking it takes. It is not consumed yet. */
  waits?: Unanswered;
}

const none = new Uint8Array();

export class Opener {
  readonly #opened = new WeakMap<Sealed, Promise<Waiting>>();
  #keys: Promise<[Awaited<ReturnType<typeof opener>>, Awaited<ReturnType<typeof slipOpener>>]> | undefined;

  constructor(
    private readonly net: Network,
    private readonly key: Key,
  ) {}

  /** It opens each note once, for as long as its caller remembers that. */
  open(notes: Sealed[]): Promise<Waiting[]> {
    return Promise.all(
      notes.map((sealed) => {
        const opened = this.#opened.get(sealed) ?? this.#open(sealed);
        this.#opened.set(sealed, opened);
        return opened;
      }),
    );
  }

  #openers() {
    return (this.#keys ??= Promise.all([opener(this.net, this.key), slipOpener(this.net, this.key)]));
  }

  async #open(sealed: Sealed): Promise<Waiting> {
    const blank = { ...sealed, id: sealed.note.id, stamp: sealed.note.stamp, from: zeroHash, memo: none, wallet: this.key.wallet };
    try {
      return { ...blank, ...(await this.#read(sealed.note)) };
    } catch (error) {
      if (!(error instanceof Rejected)) throw error;
      return { ...blank, unreadable: error.message };
    }
  }

  async #read(note: Note): Promise<Partial<Waiting>> {
    // Operators send back an output that waits for a closed chain. Its stamp has number 0, which no commit gives.
    if (note.stamp?.number === 0n) {
      const paid = rejectAs("bad_content", "it holds no payment", () => decode(Note, note.sealed));
      const slip = await unlessRejected(openOwnSlip(this.net, this.key, paid));
      return { from: note.stamp.partition, paid: paid.stamp, slip, memo: fromText(reasonText(reasons.payeeLeft)) };
    }
    const [openPlain, slips] = await this.#openers();
    if (!isSlip(note)) {
      const plain = await openPlain(note);
      return { from: plain.from, plain, memo: plain.memo, memoUnproved: plain.route.for !== undefined && !plain.route.returns };
    }
    const { from, slip } = await slips.slip(note);
    // Anyone can pay the address of a recovered wallet's mailbox. But such an account is never open, and the wallet's always is.
    check(slip.type !== "advice" || slip.open || !this.key.isRecovered, "bad_content", "it tells of another account than this wallet's");
    return {
      from,
      slip,
      ...(slip.type === "advice" && !this.net.mayBeFromHome(note, this.key.wallet) ? {} : await this.#memoOf(from, slip)),
    };
  }

  /** An enclosure that does not open loses only the memo. */
  async #memoOf(from: Uint8Array, slip: Slip): Promise<Pick<Waiting, "memo" | "memoUnproved">> {
    const [[, slips], self] = [await this.#openers(), this.key.wallet];
    const enclosed = async (opening: Promise<Uint8Array>) => ({ memo: (await unlessRejected(opening)) ?? none });
    if (slip.type === "return" || slip.type === "declined") return { memo: fromText(wordsOf(slip.why)) };
    if (slip.type === "transfer") {
      const { payment, memo, enclosure } = slip;
      return memo.length > 0 ? { memo, memoUnproved: !equalBytes(payment.payer, from) } : enclosed(slips.enclosure(payment, enclosure));
    }
    if (slip.type !== "advice" || !slip.moved) return { memo: none };
    const { party, asset, amount, why, enclosure } = slip.moved;
    const moved = { ref: slip.ref, asset, amount };
    if (slip.event === events.paid || slip.event === events.refused)
      return enclosed(openOwnEnclosure(this.net, this.key, { ...moved, payer: self, payee: party }, enclosure));
    if (slip.event !== events.credited) return { memo: fromText(wordsOf(why)) };
    const proved = await enclosed(slips.enclosure({ ...moved, payer: party, payee: self }, enclosure));
    return proved.memo.length > 0 ? proved : { memo: why.words, memoUnproved: true };
  }
}
