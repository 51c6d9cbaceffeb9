// A lone key's half of the rules in docs/internals/tellers.md. The booking vectors hold it to internal/money.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { bool, clip, encode, fromText, struct, u64, type Of } from "../codec.js";
import { carriedIn, noteUncredited, shortfallKey } from "../earlier/carry.js";
import { meaningOf } from "../earlier/notes.js";
import { lowerOwn, strikeDues } from "../earlier/shares.js";
import { Address, isOfAccount, zeroHash, type Stamp } from "../format.js";
import type { Line } from "../heirs.js";
import { usable, type Key } from "../keys.js";
import { Balances, credit, maxOpenAssets } from "../ledger.js";
import { isHome, type Network } from "../network.js";
import { hasComeBack, mayHaveReturned, noteComeBack, returnSurvived } from "../reconciled.js";
import { recordName, type Edits, type Policy } from "../register.js";
import { timeOf, type Content } from "../seal.js";
import { reasons } from "./reasons.js";
import { events, maxWords, Slip, Sum, why, type Advice, type Payment, type SlipOf, type Why } from "./slip.js";

export interface Facts {
  self: Uint8Array;
  /** The address that `self` acts for, if that may be another. */
  wallet?: Uint8Array;
  policy(): Omit<Policy, "label"> | undefined;
  /** The trusted treasuries' tellers, by the treasury's id in hexadecimal. */
  trusted: Map<string, Uint8Array[]>;
  /** By the desk's address in hexadecimal. */
  heirs: Map<string, Line>;
  /** Reports whether an answer must wait in the register, for room or for its turn. */
  holds(to: Uint8Array): boolean;
  /** When the operators last recovered from too many old disks. */
  recovered?: bigint | undefined;
}

export function factsOf({ tellers }: Network, { address, wallet }: Key): Facts {
  return { self: address, wallet, policy: () => undefined, trusted: tellers, heirs: new Map(), holds: () => false };
}

/** A note of the mailbox, opened. */
export interface Arrival {
  id: Uint8Array;
  /** Its signer, or the closed desk that it bounced off. */
  from: Uint8Array;
  stamp?: Stamp | undefined;
  /** For a bounce, the stamp of the output that it holds. */
  paid?: Stamp | undefined;
  slip?: Slip | undefined;
  plain?: Content | undefined;
  /** The chain's old tags show the earlier payment that it returns. */
  tagged?: boolean | undefined;
  refusal?: Why | undefined;
}

/** A note that `waits` has changed nothing, and must stay in the mailbox until `facts.heirs` has that desk, or with none until its payer has listed. */
export type Verdict =
  | { outcome: "read" | "credited" | "paid" | "refused" | "sent back" | "suspended"; reason: number }
  | { outcome: "waits"; reason: 0; heirsOf?: Uint8Array };

export const Output = struct({ to: Address, slip: Slip });
export type Output = Of<typeof Output>;

/** A wallet's account in one treasury, as its advices tell it. */
const View = struct({ number: u64, open: bool, stale: bool, balances: Balances });
export type View = Of<typeof View>;

/** Between which of its teller's transitions the view with this number was true. An earlier release may have changed the view since. */
const Rank = struct({ number: u64, from: u64, to: u64, dated: u64 });

/** Reports whether something of that date may tell of a write that the operators' last recovery has lost. */
export const mayBeLost = (dated: bigint | number, recovered: bigint): boolean => dated < recovered;

const none = new Uint8Array();
const read = (reason = 0): Verdict => ({ outcome: "read", reason });
const half = (address: Uint8Array) => address.subarray(0, 16);
const includes = (all: Uint8Array[], one: Uint8Array) => all.some((each) => equalBytes(each, one));

/** Returns the view after an advice, in whatever order those come, or nothing if that tells nothing new. */
function hear(view: View, { number, open, entry, balances, moved }: Advice): View | undefined {
  if (number < view.number || (number === view.number && (moved?.partial || !view.stale))) return undefined;
  if (!moved?.partial) return { number, open, stale: false, balances };
  const [patched, held] = [new Map(view.balances), balances.get(moved.asset)];
  if (held) patched.set(moved.asset, held);
  else patched.delete(moved.asset);
  return { number, open, stale: view.stale || number > view.number + 1n || entry !== number, balances: patched };
}

/** The money of one transition. Its caller ends it before it outgrows one. */
export class Books {
  readonly balances: Balances;
  readonly outputs: Output[] = [];

  constructor(
    private readonly facts: Facts,
    private readonly edits: Edits,
    balances: Balances,
  ) {
    this.balances = new Map(balances);
  }

  /** Books that are never committed show an account's balance without a transition. */
  view(treasury: Uint8Array): View {
    return this.edits.read(recordName("W", treasury), View) ?? { number: 0n, open: false, stale: false, balances: new Map() };
  }

  /** Pays from the key's own balance. */
  pay(payment: Omit<Payment, "payer">, memo: Uint8Array): Verdict {
    const { payee, asset, amount } = payment;
    const [payer, held] = [this.facts.self, this.balances.get(asset) ?? 0n];
    if (held < amount) return { outcome: "refused", reason: reasons.lowBalance };
    if (amount > 0n) {
      this.balances.set(asset, held - amount);
      this.#changePaidOut({ ...payment, payer }, amount);
    }
    this.outputs.push({ to: payee, slip: { type: "transfer", payment: { ...payment, payer }, memo, enclosure: none } });
    return { outcome: "paid", reason: 0 };
  }

  book(note: Arrival): Verdict {
    const { plain, slip, stamp, paid } = note;
    if (plain) return stamp ? this.#earlier(note, stamp, plain) : this.#deposit(note, plain);
    if (paid) return this.#bounced(note, paid);
    if (!slip) return read(reasons.unreadable);
    if (!stamp) return read(reasons.misrouted); // only a teller takes orders
    switch (slip.type) {
      case "transfer":
        return this.#transfer(note, stamp, slip.payment, slip.memo);
      case "return":
        return this.#returned(note, slip);
      case "advice":
        return this.#advised(note, stamp, slip);
      case "declined":
        return read(slip.why.reason);
      case "deposit": {
        // Only a treasury's member credits one.
        const { ref, asset, amount } = slip.payment;
        const named = Uint8Array.of(...ref, ...new Uint8Array(16));
        return this.#giveBack(note, note.from, { type: "declined", note: named, asset, amount, why: why(reasons.untrusted) });
      }
      case "offers":
        return read();
      case "offer":
      case "take": {
        const payment = { payer: note.from, payee: this.facts.self, ref: slip.ref, asset: slip.asset, amount: slip.amount };
        return this.#giveBack(note, note.from, {
          type: "return",
          treasury: stamp.account,
          by: note.from,
          payment,
          why: why(reasons.misrouted),
        });
      }
      default:
        return read(slip.type === "recall" || slip.type === "list" ? reasons.misrouted : reasons.untrusted);
    }
  }

  #sum(key: string): bigint {
    return this.edits.read(key, Sum) ?? 0n;
  }

  #add(key: string, amount: bigint): void {
    const sum = this.#sum(key) + amount;
    this.edits.set(key, sum === 0n ? none : encode(Sum, sum));
  }

  #paidOutKey = ({ payee, asset }: Payment) => recordName("u", half(this.facts.self), Uint8Array.of(0), half(payee), fromText(asset));

  #changePaidOut(payment: Payment, amount: bigint): void {
    this.#add(this.#paidOutKey(payment), amount);
  }

  #giveBack(cause: Arrival, to: Uint8Array, slip: SlipOf<"return" | "declined">): Verdict {
    if (this.facts.holds(to)) this.edits.set(recordName("H", to, cause.id), encode(Output, { to, slip }));
    else this.outputs.push({ to, slip });
    return { outcome: "sent back", reason: slip.why.reason };
  }

  /** Reports whether a note is from a member of a trusted treasury, or from a listed sender. */
  believes({ from, stamp }: Arrival): boolean {
    return (stamp && this.facts.trusted.has(bytesToHex(stamp.account))) || includes(this.facts.policy()?.senders ?? [], from);
  }

  /** Credits the key's own balance, or returns why not. */
  #accept(note: Arrival, asset: string, amount: bigint): Why | undefined {
    const [named, { refusal }] = [this.believes(note), note];
    if (refusal) return { ...refusal, words: clip(refusal.words, maxWords) };
    if (!named && !this.facts.policy()?.anyone) return why(reasons.untrusted);
    const crowded = !named && this.balances.size >= maxOpenAssets && !this.balances.has(asset);
    return !crowded && credit(this.balances, asset, amount) ? undefined : why(reasons.manyAssets);
  }

  #deposit(note: Arrival, plain: Content): Verdict {
    if (plain.amount === 0n) return read();
    const refusal = this.#accept(note, plain.asset, plain.amount);
    return refusal ? this.#decline(note, plain, refusal) : { outcome: "credited", reason: 0 };
  }

  #decline(note: Arrival, { asset, amount }: Content, why: Why): Verdict {
    return this.#giveBack(note, note.from, { type: "declined", note: note.id, asset, amount, why });
  }

  #transfer(note: Arrival, stamp: Stamp, payment: Payment, memo: Uint8Array): Verdict {
    const [bySigner, toSelf] = [equalBytes(payment.payer, note.from), equalBytes(payment.payee, this.facts.self)];
    // Nobody passes a message on.
    if (payment.amount === 0n) return bySigner && toSelf ? this.#message(stamp, payment.asset, memo) : read(reasons.unreadable);
    if ((bySigner || isOfAccount(stamp)) && returnSurvived(this.edits, payment))
      return { outcome: "sent back", reason: reasons.turnedDown };
    const isCreditedPayout = toSelf && isOfAccount(stamp) && !note.refusal && this.believes(note);
    if (isCreditedPayout && mayHaveReturned(this.edits, note.from, BigInt(timeOf(note.id)), this.facts.recovered ?? 0n))
      return { outcome: "waits", reason: 0 };
    let refusal: Why | undefined = why(reasons.misrouted);
    if (!bySigner && !isOfAccount(stamp)) refusal = why(reasons.untrusted);
    else if (toSelf) refusal = this.#accept(note, payment.asset, payment.amount);
    if (!refusal) return { outcome: "credited", reason: 0 };
    const back = { type: "return", treasury: stamp.account, by: note.from, payment, why: refusal } as const;
    const isTeller = [...this.facts.trusted.values()].some((tellers) => includes(tellers, note.from));
    if (!isOfAccount(stamp) || !this.believes(note) || isTeller) return this.#giveBack(note, note.from, back);
    // If its desk has left since, nothing would tell this key to wait for the bounce.
    return this.#sendToHeir(note, back, () => this.#giveBack(note, note.from, back));
  }

  /** A payee, or its heir, may return as much as it was paid. */
  #returned({ id, from }: Arrival, { treasury, by, payment, why, trade }: Omit<SlipOf<"return">, "type">): Verdict {
    const ours = !trade && equalBytes(treasury, zeroHash) && equalBytes(by, this.facts.self);
    if (!ours || this.#sum(this.#paidOutKey(payment)) < payment.amount) return read(reasons.neverPaid);
    const made = BigInt(timeOf(id));
    if (hasComeBack(this.edits, payment, made, this.facts.recovered ?? 0n)) return read(reasons.mayBeRepeat);
    if (!equalBytes(from, payment.payee)) {
      const line = this.facts.heirs.get(bytesToHex(payment.payee));
      if (!line) return { outcome: "waits", reason: 0, heirsOf: payment.payee };
      if (!includes(line.heirs, from)) return read(reasons.neverPaid);
    }
    this.#changePaidOut(payment, -payment.amount);
    noteComeBack(this.edits, payment, made);
    return this.#undo(payment, why.reason);
  }

  #undo(whole: Payment, reason: number): Verdict {
    const short = this.#sum(shortfallKey(whole.asset));
    const payment = { ...whole, amount: whole.amount > short ? whole.amount - short : 0n };
    if (short > 0n) this.#add(shortfallKey(whole.asset), payment.amount - whole.amount);
    return credit(this.balances, payment.asset, payment.amount)
      ? { outcome: "credited", reason }
      : this.#suspend(payment, reasons.manyAssets);
  }

  #suspend({ payer, asset, amount }: Payment, reason: number): Verdict {
    this.#add(recordName("X", half(payer), fromText(asset)), amount);
    return { outcome: "suspended", reason };
  }

  #bounced(note: Arrival, paid: Stamp): Verdict {
    const { slip } = note;
    if (isOfAccount(paid) || !equalBytes(paid.partition, this.facts.self)) return read(reasons.neverPaid); // anyone can name this key as an heir
    if (!slip) return read(reasons.unreadable);
    if (slip.type === "return") return this.#sendToHeir(note, slip);
    if (slip.type === "estate") return read(reasons.untrusted);
    if (slip.type !== "transfer" || slip.payment.amount === 0n) return read(reasons.payeeLeft);
    return this.#returned(note, { treasury: zeroHash, by: paid.partition, payment: slip.payment, why: why(reasons.payeeLeft) });
  }

  #sendToHeir(bounce: Arrival, slip: SlipOf<"return">, withNone: () => Verdict = () => read(reasons.noHeir)): Verdict {
    const line = this.facts.heirs.get(bytesToHex(bounce.from));
    if (!line) return { outcome: "waits", reason: 0, heirsOf: bounce.from };
    const heir = line.heirs.at(-1);
    return line.open && heir && usable(heir) ? this.#giveBack(bounce, heir, slip) : withNone();
  }

  #advised({ id }: Arrival, stamp: Stamp, advice: Advice): Verdict {
    if (!this.facts.trusted.has(bytesToHex(stamp.account))) this.#missed(stamp.account, advice);
    if (!isHome(this.facts.trusted, this.facts.wallet ?? this.facts.self, stamp)) return read(reasons.untrusted);
    this.#hearRanked(stamp, BigInt(timeOf(id)), advice);
    strikeDues(this.edits, advice);
    return read();
  }

  /**
   * A teller's thief can give its advices any number. So the later transition wins, and the number decides only within one.
   * An earlier release held a statement, and sent it later than it was written. So it goes by its number, and its transition only bounds its time.
   */
  #hearRanked({ account, number: transition }: Stamp, time: bigint, advice: Advice): void {
    const view = this.view(account);
    const rank = this.edits.read(recordName("E", account), Rank) ?? { number: 0n, from: 0n, to: 0n, dated: 0n };
    if (transition < rank.from || advice.number === 0n) return;
    const held = advice.event === events.stated && advice.ref.every((byte) => byte === 0);
    const isLater = !held && rank.number === view.number && transition > rank.to;
    const overrules = isLater && (advice.number < view.number || (advice.number === view.number && !advice.moved?.partial));
    const heard = hear(overrules ? { ...view, number: 0n, stale: true } : view, advice);
    if (!heard) return;
    this.edits.set(recordName("W", account), encode(View, heard));
    const [from, dated] = [held ? rank.from : transition, advice.moved?.partial ? rank.dated : time];
    this.edits.set(recordName("E", account), encode(Rank, { number: heard.number, from, to: transition, dated }));
  }

  /**
   * Makes a view stale, and says so, if it is from before the operators' last recovery, which may have lost the transition that it tells of.
   * The teller then uses its numbers again, so its next advice wins whatever its rank. Only books that are never committed may do this.
   */
  doubt(treasury: Uint8Array, recovered: bigint): boolean {
    const [view, dated = 0n] = [this.view(treasury), this.edits.read(recordName("E", treasury), Rank)?.dated];
    if (view.number === 0n || !mayBeLost(dated, recovered)) return false;
    this.edits.set(recordName("W", treasury), encode(View, { ...view, stale: true }));
    this.edits.set(recordName("E", treasury), encode(Rank, { number: view.number, from: 0n, to: 0n, dated: 0n }));
    return true;
  }

  /** Has the wallet's other devices inquire, which may trust that treasury. */
  #missed(treasury: Uint8Array, { number }: Advice): void {
    const view = this.view(treasury);
    if (view.number > 0n && number > view.number) this.edits.set(recordName("W", treasury), encode(View, { ...view, stale: true }));
  }

  /** A wallet has no share for money that a desk carries over, so only that desk's message takes it out of its own balance. */
  #message(stamp: Stamp, asset: string, memo: Uint8Array): Verdict {
    if (!this.facts.trusted.has(bytesToHex(stamp.account))) return read();
    lowerOwn(this.edits, this.balances, asset, carriedIn(memo, this.edits) ?? 0n);
    return read();
  }

  /** Books an output from before there were tellers. */
  #earlier(note: Arrival, stamp: Stamp, plain: Content): Verdict {
    const meaning = meaningOf(this.facts.self, note, stamp, plain);
    switch (meaning.is) {
      case "owed":
        if (this.facts.trusted.has(bytesToHex(stamp.account))) noteUncredited(this.edits, note.id, plain.amount);
        return read(reasons.atHome);
      case "nothing":
        return read(meaning.reason);
      case "message":
        return this.#message(stamp, plain.asset, plain.memo);
      case "request to pass on":
        return this.#decline(note, plain, why(reasons.notOwed));
      case "transfer":
        return this.#transfer(note, stamp, meaning.payment, plain.memo);
      case "return":
        return this.#undo(meaning.payment, meaning.reason);
      case "bounced return":
        return this.#sendToHeir(note, meaning.slip);
    }
  }
}
