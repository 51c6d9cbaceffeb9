// Gives each idempotency key one payment, for good. It is stored, as in doubt, before its first try.
//
// A payment is refused only if the operators hold a refusal of its id, or if its call drew the id and gives it to nobody.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { deskSends, search, type Sender } from "./direct.js";
import { check, Rejected } from "./errors.js";
import { zeroHash, type Note, type Receipt, type Transition } from "./format.js";
import { boundID, drawnAt, fitsID, isPayID, isVoid, reused, termsOf, voidID, type Order } from "./keyed.js";
import { formatAddress, parseAddress } from "./keys.js";
import type { Orders } from "./orders.js";
import { failed, refusedBefore, unproved, type Verdict } from "./outcome.js";
import type { Part, Payer, Result } from "./payer.js";
import type { Pool } from "./pool.js";
import type { Flagged } from "./recovery.js";
import { checkPayment, type Payment } from "./seal.js";
import { idOf, namesSource, newRef, refIn } from "./slips/source.js";
import { checkID, flawOf } from "./spelling.js";
import type { Store } from "./store.js";
import { Turns } from "./turns.js";

const mendingAdvice =
  "Nothing was sent under it. Mend only the ids that are rejected: " +
  "an earlier release may have paid others like it, and those would pay again once mended, except from the store that paid them";

/** Where a payment comes from. Balances never choose, and an id that was used before keeps its source. */
export interface From {
  /** A treasury's id, or "own" for the key's own balance. The default is the network's first treasury with tellers, or else the own balance. */
  from?: string;
}

/** A payment, and what is known of it. */
export interface Sent extends Required<Payment>, Verdict, Flagged {
  /** The idempotency key. One that the call drew is empty until something may have left under it, and void if that call was refused. */
  id: string;
  /** When it was first tried, in Unix milliseconds. */
  time: number;
  /** A direct note debits nothing. Any other is paid from an account, or from the key's own balance. */
  direct: boolean;
  /** Absent if no note was made. It may change until the payment is saved. That of a payment from an account is its ref, and zeros. */
  noteID?: string;
  /** The treasury in which the account is that it is paid from. */
  treasury?: string;
  /** The wallet's name for a payment, which its payee and its return have too, in hexadecimal. */
  ref?: string;
  /** Of a saved direct note. */
  receipt?: Receipt;
  /** Of a payment from the balance that was made through this store. They may change until it is saved. */
  parts?: Part[];
  /** Of the transition that paid it from the key's own balance. */
  number?: bigint;
  /** As given to `pay`. */
  seen?: bigint;
  /** The `from` that was given to `pay`. */
  source?: string;
  /** Until when the teller may pay the last order that this store made for it, in Unix milliseconds. */
  deadline?: number;
  /** `withdraw` was called while it was in doubt, so this store sends nothing more that could pay it. */
  withdrawn?: true;
}

/** A stored payment. One in doubt has its note or its last transition, once that may have left. */
interface Letter {
  sent: Sent;
  note?: Note | undefined;
  transition?: Transition;
  /** Its call drew the id, and has not given it out. */
  concealed?: boolean;
  /** Its outcome holds on every device. Earlier releases stored refusals that did not. */
  final?: boolean;
  /** Another store made the payment, and the chain recorded its id. The first release's chains recorded none. */
  recorded?: boolean;
  /** It was refused in that way, so this store never pays it. */
  barred?: boolean;
}

const interrupted: Verdict = { outcome: "refused", reason: "it was interrupted before it was sent", obstacle: "interrupted" };
const taken: Verdict = { outcome: "in_doubt", reason: "another tab is still at work on it", obstacle: "rival" };

const untraced: Verdict = { outcome: "in_doubt", reason: "the operators have no trace of it, and this store cannot safely make it again" };

const lostDebit: Verdict = {
  outcome: "in_doubt",
  reason: "the operators have lost its debit, and its payee has its note: do not pay it again",
};

const isSource = (from: unknown) => typeof from === "string" && /^(own|[0-9a-f]{64})$/.test(from);

const samePayment = (a: Sent, b: Sent) =>
  a.direct === b.direct && a.to === b.to && a.asset === b.asset && a.amount === b.amount && equalBytes(a.memo, b.memo);

const orderOf = (sent: Omit<Sent, "id">): Order => ({ ...sent, to: parseAddress(sent.to) });
const shown = ({ sent, concealed }: Letter): Sent =>
  concealed ? { ...sent, id: sent.outcome === "refused" ? voidID(sent.id) : "" } : sent;
/** Where a letter is stored. That of a drawn payment stays in its place when its source is chosen. */
const placeOf = (id: string) => (namesSource(id) ? `\0${refIn(id)}` : id);
const hasEnded = ({ sent, final }: Letter) => sent.outcome === "saved" || final === true;
/** The store is a cache: operators that resume from old disks can lose an outcome. Only the refusal of a direct note or of a concealed id needs none. */
const restsOnOperators = ({ sent, concealed }: Letter) => sent.outcome === "saved" || (!sent.direct && !concealed);

export class Outbox {
  readonly #turns: Turns;

  constructor(
    private readonly pool: Pool,
    private readonly sender: Sender,
    private readonly payer: Payer,
    private readonly orders: Orders,
    private readonly store: Store,
    private readonly withhold: (sent: Sent) => boolean,
  ) {
    this.#turns = new Turns(store, pool.timeoutMs);
  }

  /** With no id, it draws one. */
  async post(given: string | undefined, payment: Payment & From, direct: boolean, seen?: bigint): Promise<Sent> {
    const { network, key } = this.pool.login;
    const to = formatAddress(checkPayment(payment));
    check(seen === undefined || (typeof seen === "bigint" && seen >= 0n), "bad_payment", "`seen` is a transition's number, as a bigint");
    const { from } = payment;
    check(from === undefined || isSource(from), "bad_payment", '`from` is a treasury\'s id, as `balance` lists it, or "own"');
    check(!(direct && payment.amount > 0n && key.forDesk), "desk_key", deskSends);
    const memo = new Uint8Array(payment.memo ?? []);
    const terms = { time: this.pool.now(), direct, to, asset: payment.asset, amount: payment.amount, memo, ...unproved };
    const own = given === undefined;
    // A payment's drawn id changes if its source turns out to be an account. Until then nobody is given it.
    const drawPayID = () => idOf(network, key, { treasury: zeroHash, ref: newRef(terms.time) }, termsOf(network, orderOf(terms)));
    const id = own ? (direct ? boundID(network, key, orderOf(terms)) : drawPayID()) : await this.#asSpeltBefore(given);
    check(
      direct ? !isPayID(id) && !namesSource(id) : drawnAt(id) === undefined,
      "id_reused",
      "an id from newID is for send, and one from newPayID for pay",
    );
    check(fitsID(network, key, id, orderOf(terms)), "id_reused", reused);
    const sent: Sent = { id, ...terms, ...(seen === undefined ? {} : { seen }), ...(from && !direct && { source: from }) };
    if (isVoid(id)) return { ...sent, ...refusedBefore };
    return this.#alone(id, sent, async (stored) => {
      if (stored) return this.#repeat(stored);
      const doubt = await this.#checkSpelling(sent);
      if (doubt) return { ...sent, ...doubt };
      const letter = { sent, concealed: own };
      if (!(own && direct)) await this.store.put(placeOf(id), letter); // that one is stored with its note, before it asks anything
      return this.#attempt(letter, own ? "own" : "first");
    });
  }

  async retry(id: string): Promise<Sent> {
    checkID(id);
    const refused = isVoid(id) && (await this.list()).find((sent) => sent.id === id);
    if (refused) return refused;
    return this.#alone(id, undefined, (letter) => {
      check(letter, "unknown_id", "nothing was sent under this id");
      return this.#repeat(letter);
    });
  }

  async withdraw(id: string): Promise<Sent> {
    checkID(id);
    if (isVoid(id)) return this.retry(id);
    const task = async (stored: Letter | undefined) => {
      check(stored, "unknown_id", "nothing was sent under this id");
      check(!stored.sent.direct, "bad_payment", "a direct note cannot be withdrawn");
      if (hasEnded(stored)) return shown(stored);
      const letter: Letter = { ...stored, sent: { ...stored.sent, withdrawn: true } };
      await this.store.put(placeOf(id), letter);
      return this.#repeat(letter);
    };
    // Only the teller ends an order, so a frozen tab that wakes cannot store another outcome.
    return this.#alone(id, undefined, task, ({ sent }) => sent.treasury !== undefined);
  }

  /** Repeats the payments in doubt, oldest first. */
  async settle(skip: (sent: Sent) => boolean): Promise<Sent[]> {
    const doubtful = (await this.#letters()).filter((letter) => letter.sent.outcome === "in_doubt" && !skip(shown(letter)));
    const settled: Sent[] = [];
    for (const letter of doubtful.sort((a, b) => a.sent.time - b.sent.time)) {
      try {
        settled.push(await this.retry(letter.sent.id));
      } catch (error) {
        if (!(error instanceof Rejected)) throw error;
        // If it is gone, its own call has ended meanwhile, and told its caller.
        if (error.failure === "unknown_id") continue;
        // A desk may have paid the id itself. Under an id that was used for another payment, nobody can make this one.
        const outcome = error.failure === "id_reused" ? "refused" : "in_doubt";
        settled.push({ ...shown(letter), outcome, reason: error.message, obstacle: error.failure });
      }
    }
    return settled;
  }

  async list(): Promise<Sent[]> {
    return (await this.#letters()).map(shown);
  }

  async #letters(): Promise<Letter[]> {
    return (await this.store.list("")) as Letter[];
  }

  /** Runs a task on an id's letter, unless another tab holds on to one that it cannot share. A stored letter must be of the `wanted` payment. */
  #alone(
    id: string,
    wanted: Sent | undefined,
    task: (letter: Letter | undefined) => Promise<Sent>,
    mayShare?: (letter: Letter) => boolean,
  ): Promise<Sent> {
    const read = async () => {
      const letter = (await this.store.get(placeOf(id))) as Letter | undefined;
      check(!letter || !wanted || (letter.sent.id === id && samePayment(letter.sent, wanted)), "id_reused", reused);
      return letter?.sent.id === id ? letter : undefined;
    };
    const look = async () => {
      const letter = (await read()) ?? (wanted && { sent: wanted });
      check(letter, "unknown_id", "nothing was sent under this id");
      if (mayShare?.(letter)) return task(letter);
      return hasEnded(letter) && !restsOnOperators(letter) ? shown(letter) : { ...shown(letter), ...taken };
    };
    return this.#turns.take(placeOf(id), async () => task(await read()), look);
  }

  /** Earlier releases took ids with spaces at their ends. If this store has used one, the id without those stands for it. */
  async #asSpeltBefore(id: string): Promise<string> {
    checkID(id);
    const padded = (await Promise.all([" ", `${id} `].map((start) => this.store.list(start)))).flat() as Letter[];
    const earlier = padded.find(({ sent }) => sent.id.trim() === id && sent.outcome !== "refused");
    return earlier && !(await this.store.get(id)) ? earlier.sent.id : id;
  }

  /**
   * Rejects a misspelt id, unless an earlier release has used it: a caller who heard that a paid id is bad would mend it, and pay twice.
   * It returns a verdict if the operators do not say.
   */
  async #checkSpelling(sent: Sent): Promise<Verdict | undefined> {
    const flaw = flawOf(sent.id);
    if (!flaw) return undefined;
    let used;
    try {
      used = await this.payer.wasUsed(sent.id);
    } catch (error) {
      const verdict = failed(error, true);
      return { ...verdict, reason: `the id ${flaw}, and counts only if it was used before: ${verdict.reason}` };
    }
    check(used, "bad_payment", `the id ${flaw}, so it could pay again what an id that reads the same has paid. ${mendingAdvice}`);
    return undefined;
  }

  async #repeat(letter: Letter): Promise<Sent> {
    if (hasEnded(letter)) return restsOnOperators(letter) ? this.#confirm(letter) : shown(letter);
    if (letter.concealed) return this.#end(letter.sent, interrupted, true);
    const barred = letter.barred === true || letter.sent.withdrawn === true || letter.sent.outcome === "refused";
    return this.#attempt({ ...letter, sent: { ...letter.sent, ...unproved }, barred }, "repeat");
  }

  /** Gives a letter's outcome again if the operators have it. Otherwise the letter is in doubt again, and a new try decides it. */
  async #confirm({ sent, recorded }: Letter): Promise<Sent> {
    const reopened: Letter = { sent: { ...sent, ...unproved }, barred: sent.outcome === "refused" };
    const noteID = hexToBytes(sent.noteID ?? "");
    const held = async () => noteID.length > 0 && (await search(this.pool, parseAddress(sent.to), noteID)) !== undefined;
    // The first release's chains list no payments, so a chain that lacks such a one proves no loss.
    const unlisted = !sent.direct && sent.outcome === "saved" && !sent.parts && !recorded;
    try {
      if (
        (!sent.direct && (await (sent.treasury ? this.orders : this.payer).isOnRecord(sent))) ||
        ((sent.direct || unlisted) && (await held()))
      )
        return sent;
      if (await this.#isDelivered(sent)) return { ...sent, ...lostDebit };
      if (sent.direct) reopened.note = await this.sender.remake(sent.id, orderOf(sent), noteID);
    } catch (error) {
      return { ...sent, ...failed(error, true) };
    }
    if (sent.direct ? !reopened.note : unlisted) return { ...sent, ...untraced };
    delete reopened.sent.receipt;
    delete reopened.sent.beforeRecovery;
    await this.store.put(placeOf(sent.id), reopened);
    return this.#attempt(reopened, "repeat");
  }

  /** Reports whether a payee has a note that this store paid from the key's own balance. A recovery can keep that, and lose its debit. */
  async #isDelivered({ outcome, treasury, parts = [] }: Sent): Promise<boolean> {
    if (treasury || outcome !== "saved") return false;
    const found = await Promise.all(parts.map(({ via, noteID }) => search(this.pool, parseAddress(via), hexToBytes(noteID))));
    return found.some(Boolean);
  }

  /** Takes a letter as far as it will go. */
  async #attempt(letter: Letter, kind: "own" | "first" | "repeat"): Promise<Sent> {
    const own = kind === "own";
    const verdict = await (letter.sent.direct ? this.#send(letter, own) : this.#pay(letter, own, kind === "repeat"));
    const { sent } = letter;
    const obstacle = verdict.obstacle === "other_payment" ? "id_reused" : verdict.obstacle;
    const isUntried = (obstacle === "paid_since" && !sent.treasury) || obstacle === "unlisted_treasury" || obstacle === "name_the_source";
    if (obstacle === "id_reused" || obstacle === "desk_key" || (isUntried && kind !== "repeat")) {
      await this.store.delete(placeOf(sent.id)); // so that the id is free, or its first payment can still be repeated here
      throw new Rejected(obstacle, verdict.reason ?? reused);
    }
    if (verdict.outcome !== "in_doubt") return this.#end(sent, verdict, own && verdict.outcome === "refused");
    if (letter.barred) await this.store.put(placeOf(sent.id), letter);
    return { ...sent, ...verdict };
  }

  /** A refusal counts only once it is stored: until then a retry could still send the note. */
  async #end(before: Sent, { recorded = false, ...verdict }: Result, concealed: boolean): Promise<Sent> {
    const sent = { ...before, ...verdict };
    if (!sent.direct && (sent.outcome === "refused" || sent.noteID !== before.noteID)) {
      // What this store made ready is not what was paid.
      delete sent.parts;
      delete sent.number;
      if (sent.outcome === "refused") delete sent.noteID;
    }
    const letter: Letter = { sent, concealed, recorded, final: true };
    await this.store.put(placeOf(sent.id), letter);
    return shown(letter);
  }

  #send({ sent, note, barred = false }: Letter, own: boolean): Promise<Verdict> {
    const keep = async (leaving: Note) => {
      sent.noteID = bytesToHex(leaving.id);
      if (leaving !== note) await this.store.put(placeOf(sent.id), { sent, note: leaving } satisfies Letter);
    };
    return this.sender.send({
      id: sent.id,
      order: orderOf(sent),
      time: sent.time,
      own,
      barred,
      note,
      keep,
      withheld: () => this.withhold(sent),
    });
  }

  #pay({ sent, transition, barred = false }: Letter, own: boolean, repeat: boolean): Promise<Result> {
    const keep = (how: Partial<Sent>, transition?: Transition) => {
      delete sent.number;
      delete sent.treasury;
      Object.assign(sent, how);
      return this.store.put(placeOf(sent.id), { sent, ...(transition && { transition }) } satisfies Letter);
    };
    const withheld = () => this.withhold(sent);
    return this.orders.pay({
      id: sent.id,
      order: orderOf(sent),
      from: sent.source,
      own,
      repeat,
      barred,
      header: transition?.header,
      seen: sent.seen,
      madeHere: async () => new Set((await this.list()).map(({ ref }) => ref)),
      source: sent.treasury && sent.ref ? { treasury: hexToBytes(sent.treasury), ref: hexToBytes(sent.ref) } : undefined,
      keep,
      withheld,
    });
  }
}
