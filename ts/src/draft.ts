// Makes one transition: it has the rules book each note and payment, keeps within a transition's limits, and signs.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { clip, encode, fromText, maxU64 } from "./codec.js";
import { HeldReturn, heldTable, slipFor } from "./earlier/notes.js";
import { takeOutShares, type ReadPast } from "./earlier/recount.js";
import { duesIn } from "./earlier/shares.js";
import { Tags } from "./earlier/tags.js";
import { check } from "./errors.js";
import { zeroHash, type Note, type Transition } from "./format.js";
import { lineOf, type AskStanding } from "./heirs.js";
import { advisedEntries, describe, entryOf, isBookkeeping, type Incoming } from "./incoming.js";
import { flipped, type Order } from "./keyed.js";
import { formatAddress, type Key } from "./keys.js";
import { nextTransition, type Head, type Payout, type StateChange } from "./ledger.js";
import { encodeMovements, entryBytes, type Recorded } from "./movements.js";
import type { Network } from "./network.js";
import type { Waiting } from "./opening.js";
import { statePolicy, type Wishes } from "./policy.js";
import { beginAfter, payoutWaits } from "./reconciled.js";
import { CameBack, Edits, Policy, records, type Register } from "./register.js";
import { Unanswered } from "./request.js";
import type { Origin } from "./route.js";
import { Books, factsOf, Output, type Facts, type Verdict } from "./slips/book.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { sealSlip } from "./slips/sealing.js";
import { noteIDOf, payoutKeyOf, refOf } from "./slips/source.js";
import { draftSnapshot } from "./snapshot.js";

const maxConsumed = 8192;
const maxReturns = 512;
/** Together these keep a change within its limit, and leave room for notes beside the most balances. */
const maxEditBytes = 64 * 1024;
const maxBulk = 930 * 1024;
const maxBalanceBytes = 53;
/** Operators that are short of space take transitions of up to 64 KiB. */
const onLowDisks = { maxConsumed: 256, maxEditBytes: 16 * 1024 };
/** More than this may leave no room in a change for a snapshot. */
const maxBulkBesideSnapshot = 12_000 * maxBalanceBytes;

const unanswered = "the operators have not yet said what it takes to judge it, so it goes on waiting";

/** What a draft must know of its writer. */
export interface Terms extends Wishes {
  network: Network;
  key: Key;
  /** The network's, which dates the transition. */
  time: number;
  standing: AskStanding;
  past?: ReadPast;
  /** The addresses, in hexadecimal, whose mailboxes have no room for a return. */
  blocked?: ReadonlySet<string>;
  /** How many returns may leave. Each takes a unit of the token's rate, and a forger can cause any number. */
  maxReturns?: number;
  /** The operators take only small transitions that consume notes. */
  lowDisks?: boolean;
  /** The mark of the last recovery. */
  recovered?: bigint;
}

/** Returns the ids of the collected notes whose money has yet to go back. */
export function heldReturns(edits: Edits): string[] {
  const earlier = edits.keys(heldTable).flatMap((key) => edits.read(key, HeldReturn)?.route.returns ?? []);
  return [...earlier.map(({ note }) => bytesToHex(note)), ...edits.keys("H").map((key) => key.slice(-64))];
}

export class Draft {
  policy: Policy | undefined;
  /** Why it has left a note for later. */
  leftFor: Unanswered | undefined;
  /** It has left a payout that a lost transition may have sent back. */
  holdsPayouts = false;
  readonly #edits: Edits;
  readonly #facts: Facts;
  readonly #books: Books;
  readonly #consumed: Waiting[] = [];
  readonly #entries: Recorded[] = [];
  readonly #uncredited = new Map<string, NonNullable<StateChange["uncredited"]>[number]>();
  #entryBytes = 0;
  #released = 0;
  /** It has credited a note from before the last recovery, which a lost transition may have spent. */
  #creditsOld = false;
  #payout: Omit<Payout, "note"> | undefined;

  /** Begins with the conversion of what an earlier release has left in the chain. */
  static async begin(terms: Terms, head: Head, register: Register): Promise<Draft> {
    const draft = new Draft(terms, head, register);
    await takeOutShares(draft.#edits, draft.#books.balances, (desk) => lineOf(terms.standing, desk), terms.past);
    return draft;
  }

  private constructor(
    private readonly terms: Terms,
    private readonly head: Head,
    private readonly register: Register,
  ) {
    this.#edits = new Edits(register);
    this.#facts = {
      ...factsOf(terms.network, terms.key),
      policy: () => this.policy,
      holds: (to) => this.#mustHold(to),
      recovered: terms.recovered,
    };
    this.#books = new Books(this.#facts, this.#edits, head.balances);
    this.policy = statePolicy(this.#edits, terms.key.address, terms);
  }

  /** Has a draft with no policy state this one, if there is any. */
  adopt(early: Policy | undefined): void {
    if (this.policy || !early) return;
    this.policy = early;
    this.#edits.set(records.policy, encode(Policy, early));
  }

  /** Whether a note's fate depends on a policy that the draft lacks. Most wallets never get such a note. */
  lacksPolicyFor(waiting: Waiting): boolean {
    return !this.policy && !this.#books.believes(waiting);
  }

  /** Whether one more note fits, whatever becomes of it. */
  get hasRoom(): boolean {
    const limits = this.terms.lowDisks ? onLowDisks : { maxConsumed, maxEditBytes };
    const recordFits = this.terms.lowDisks
      ? this.#edits.size + this.#entryBytes < limits.maxEditBytes
      : this.#bulk < maxBulk || this.#entries.length === 0;
    const editsFit = this.#edits.size < limits.maxEditBytes;
    return this.#consumed.length < limits.maxConsumed && this.#books.outputs.length < maxReturns && editsFit && recordFits;
  }

  /** The most that the balances and the record of movements take in the change. */
  get #bulk(): number {
    return this.#books.balances.size * maxBalanceBytes + this.#entryBytes;
  }

  /** A new policy is worth a transition. But a chain is not begun for it, since the key could then never join an account. */
  get isEmpty(): boolean {
    const statesPolicy = this.#edits.has(records.policy) && this.head.number > 0n && !this.terms.lowDisks;
    return this.#consumed.length === 0 && this.#released === 0 && !statesPolicy;
  }

  /**
   * Books a note: it is credited, or sent back, or only reported. One that waits for an answer is left alone.
   * It returns what to tell the wallet's owner, if anything.
   */
  async consume(waiting: Waiting): Promise<Incoming | undefined> {
    const { network, key } = this.terms;
    const note = await new Tags(network, key, this.register, this.#edits).read(waiting, this.#books.believes(waiting));
    const verdict = await this.#unlessUnanswered(() => this.#book(note));
    if (!verdict) return { ...describe(network, note), discarded: unanswered };
    if (verdict.outcome === "waits") {
      this.holdsPayouts = true;
      return { ...describe(network, note), discarded: payoutWaits.reason };
    }
    this.#consumed.push(waiting);
    const incoming = { ...describe(network, note), ...this.#conclude(note, verdict, note.place) };
    if (this.head.keep && incoming.discarded) this.#listUncredited(incoming.discarded, incoming.returned ?? false);
    if (incoming.declines) this.#edits.set(records.declined(note.from, hexToBytes(incoming.declines)), Uint8Array.of(1));
    const advised = advisedEntries(network, note);
    this.#creditsOld ||= advised.length === 0 && verdict.outcome === "credited" && incoming.time < (this.terms.recovered ?? 0n);
    if (advised.length > 0) advised.forEach((entry) => this.#enter(entry));
    else if (verdict.outcome === "suspended") this.#enter({ ...entryOf(incoming), ...placeOf(note), kind: "suspended" });
    else if (incoming.amount > 0n && !incoming.treasury) this.#enter({ ...entryOf(incoming), ...placeOf(note) });
    return isBookkeeping(network, note) ? undefined : incoming;
  }

  /** Records the verdict on the last note, or a bank's next machine would take that kept note for money. */
  #listUncredited(reason: string, returned: boolean): void {
    const name = `${returned} ${reason}`;
    const group = this.#uncredited.get(name) ?? { reason: clip(fromText(reason), 200), returned, places: [] };
    group.places.push(BigInt(this.#consumed.length - 1));
    this.#uncredited.set(name, group);
  }

  /** Reports whether it took the note that it was last given. */
  hasConsumed(waiting: Waiting): boolean {
    return this.#consumed.at(-1) === waiting;
  }

  async #unlessUnanswered<T>(task: () => Promise<T>): Promise<T | undefined> {
    try {
      return await task();
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      this.leftFor ??= error;
      return undefined;
    }
  }

  async #book(note: Waiting): Promise<Verdict> {
    if (note.waits) throw note.waits;
    const verdict = this.#books.book(note);
    if (verdict.outcome !== "waits" || !verdict.heirsOf) return verdict;
    if (this.leftFor) throw this.leftFor; // each question would take a whole timeout
    this.#facts.heirs.set(bytesToHex(verdict.heirsOf), await lineOf(this.terms.standing, verdict.heirsOf));
    return this.#book(note);
  }

  /** Says what became of a note. If it brought a payment back, the chain records that for every device. */
  #conclude(note: Waiting, { outcome, reason }: Verdict, earlier: Origin | undefined): Partial<Incoming> {
    const { network, key } = this.terms;
    const { slip, plain, paid, unreadable } = note;
    if (outcome === "sent back") return { discarded: reasonText(reason), returned: true };
    if (outcome !== "credited") {
      if (unreadable ?? (slip?.type === "declined" && !paid)) return {};
      const discarded = reasonText(reason) || (paid && plain?.amount ? "it brings back a note that had no money" : "");
      return discarded ? { discarded, returned: false } : {};
    }
    if (earlier) {
      this.#edits.set(records.returned(earlier.number, earlier.index), Uint8Array.of(1));
      return { returns: bytesToHex(earlier.note) };
    }
    if (slip?.type !== "return" && !(slip?.type === "transfer" && paid)) return {};
    const { ref, asset, amount } = slip.payment;
    const before = this.#edits.read(records.cameBack(ref), CameBack);
    const sum = amount + (before?.asset === asset ? before.amount : 0n);
    this.#edits.set(records.cameBack(ref), encode(CameBack, { asset, amount: sum < maxU64 ? sum : maxU64 }));
    const payout = this.register.payouts.get(bytesToHex(payoutKeyOf(network, key, ref)));
    return { returns: payout ? bytesToHex(payout.note) : noteIDOf(bytesToHex(ref)) };
  }

  #enter(entry: Recorded): void {
    this.#entries.push(entry);
    this.#entryBytes += entryBytes(entry);
  }

  /** A return waits in the register if it is one too many, or there is no room for it, for which operators would refuse the whole transition. */
  #mustHold(to: Uint8Array): boolean {
    const { maxReturns = Infinity, blocked, lowDisks = false } = this.terms;
    return this.#books.outputs.length >= maxReturns || lowDisks || (blocked?.has(bytesToHex(to)) ?? false);
  }

  /** Sends held returns, up to this share of those that may leave. Payers take turns, so a forger's wait behind everyone else's. */
  async releaseHeld(share = 1): Promise<void> {
    const most = Math.ceil(share * (this.terms.maxReturns ?? Infinity));
    const counts = new Map<string, number>();
    const held = [
      ...this.#edits.keys(heldTable).map((key) => ({ key, output: this.#edits.read(key, HeldReturn) })),
      ...this.#edits.keys("H").map((key) => ({ key, output: this.#edits.read(key, Output) })),
    ].flatMap(({ key, output }) => {
      if (!output) return [];
      const turn = (counts.get(bytesToHex(output.to)) ?? 0) + 1;
      counts.set(bytesToHex(output.to), turn);
      return [{ key, output, turn }];
    });
    for (const { key, output } of held.sort((a, b) => a.turn - b.turn)) {
      if (!this.hasRoom || this.#books.outputs.length >= most || this.#mustHold(output.to)) continue;
      const slip = "slip" in output ? output.slip : await slipFor(this.terms.key.address, output, this.terms.standing);
      if (slip) this.#books.outputs.push({ to: output.to, slip });
      this.#edits.set(key);
      this.#released++;
    }
  }

  /** Records that an id is refused, in place of its payment. */
  refuse({ key, terms }: Omit<Payout, "note">): void {
    this.#payout = { key, terms: flipped(terms) };
  }

  /** Books the draft's one payment, from the key's own balance. */
  pay({ to, asset, amount, memo }: Order, payout: Omit<Payout, "note">, id = ""): void {
    const isTeller = [...this.#facts.trusted.values()].flat().some((teller) => equalBytes(teller, to));
    check(amount === 0n || !isTeller, "bad_payment", reasonText(reasons.payeeIsTeller));
    const held = this.#books.balances.get(asset) ?? 0n;
    const { outcome } = this.#books.pay({ payee: to, ref: refOf(this.terms.network, this.terms.key, payout.key), asset, amount }, memo);
    const hasAccount = this.#edits.keys("W").length + duesIn(this.#edits).length > 0;
    const advice = hasAccount ? ". This id pays only from the key's own balance, and not from its account at a teller" : "";
    check(outcome === "paid", "overdraft", `the balance is too low: it is ${held} ${asset}, and the payment is ${amount}${advice}`);
    this.#payout = payout;
    this.#enter({ kind: "paid", party: formatAddress(to), asset, amount, id });
  }

  /** Seals the outputs, and returns the signed transition with its change and the head that it makes. */
  async sign(): Promise<{ transition: Transition; change: StateChange; next: Head }> {
    const { network, key, time, lowDisks = false, recovered = 0n } = this.terms;
    const number = this.head.number + 1n;
    const firstMoney = this.head.balances.size === 0 && this.#books.balances.size > 0;
    if (recovered > 0n && firstMoney && !this.#creditsOld) beginAfter(this.#edits, recovered);
    const outputs: Note[] = [];
    for (const [index, { to, slip }] of this.#books.outputs.entries()) {
      outputs.push(await sealSlip(network, key, to, slip, { account: zeroHash, partition: key.address, number, index }, time));
    }
    const postpone = lowDisks || this.#bulk > maxBulkBesideSnapshot;
    const { last, repeated } = draftSnapshot(this.register, this.#edits, number, this.#consumed.length, postpone);
    const edits = [...repeated, ...this.#edits.list()];
    const change = {
      balances: this.#books.balances,
      payouts: this.#payout ? [{ ...this.#payout, note: outputs[0]?.id ?? zeroHash }] : [],
      edits: this.head.registered || this.#payout || edits.length + this.#uncredited.size > 0 ? edits : undefined,
      movements: encodeMovements({ time, entries: this.#entries }),
      uncredited: [...this.#uncredited.values()],
    };
    const consumed = this.#consumed.map(({ id }) => id);
    const made = nextTransition(network, key, this.head, change, { consumed, sources: sourcesOf(this.#consumed), outputs }, last, lowDisks);
    return { ...made, change };
  }
}

function placeOf({ stamp, slip }: Waiting): Pick<Recorded, "place"> {
  const isMoney = slip?.type === "transfer" || slip?.type === "return";
  return stamp && isMoney ? { place: { number: stamp.number, index: stamp.index } } : {};
}

/** Names the runs that the notes came in. The notes of one run share one position object. */
function sourcesOf(consumed: Waiting[]): Transition["sources"] {
  const sources: Transition["sources"] = [];
  for (const { position } of consumed) {
    const last = sources.at(-1);
    if (last?.position === position) last.count++;
    else sources.push({ position, count: 1 });
  }
  return sources;
}
