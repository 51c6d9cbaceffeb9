// Books one transition's notes and payments, and so holds all of a wallet's rules about money. It does no I/O.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { addShare, readBacking, readOverlaps, recordOverlap, writeBacking } from "./backing.js";
import { least, total, Treasuries } from "./choose.js";
import { encode, fromText, maxU64, toText } from "./codec.js";
import { asRefund, isBounce, isBouncedReturn, lastHeir, openBounce, type Departure, type Departures } from "./departures.js";
import { check } from "./errors.js";
import { zeroHash, type Note, type Transition } from "./format.js";
import { flipped } from "./keyed.js";
import { formatAddress, type Key } from "./keys.js";
import { credit, debit, maxOpenAssets, nextTransition, type Balances, type Head, type Payout, type StateChange } from "./ledger.js";
import { describe, isByDesk, type Incoming, type Waiting } from "./mailbox.js";
import { encodeMovements, maxEntryBytes, type Entry } from "./movements.js";
import type { Network } from "./network.js";
import { choosePolicy, type Wishes } from "./policy.js";
import { Edits, maxDesks, Outgoing, Policy, records, tagBytes, tagOf, type Backing, type Register } from "./register.js";
import { Unanswered } from "./request.js";
import { reasonReplacedKey } from "./replaced.js";
import { isPlain, noRoute, type Origin } from "./route.js";
import { saltBytes, seal, type Content } from "./seal.js";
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
const maxOutputBytes = 4 * 2 ** 20;
/** At least what sealing adds to a memo. */
const sealBytes = 512;

/** Why a note is not credited. A payer reads the reason in its return. */
const reasons = {
  untrusted: "the recipient does not credit this sender",
  notADesk: "the recipient is a wallet, and passes no payment on",
  manyAssets: "the recipient holds too many assets to take another from a stranger",
  overflow: "the balances cannot hold the amount",
  neverPaid: "it returns a payment that this key did not make",
  returnedTwice: "it returns a payment that has already come back",
  declined: "it says that a direct note was not credited",
  unanswered: "the operators have not yet said what it takes to judge it, so it goes on waiting",
};

// What desks say in memos, and wallets act on.
const owesOnly = "the desk owes the sender only ";
const carriedOver = "the desk carries over an earlier balance of ";
const distrustful = [reasons.untrusted, "the application turned it down"].map(
  (reason) => `the address that was paid sent it back: ${reason}`,
);

/** What a draft must know of its writer. */
export interface Terms extends Wishes {
  network: Network;
  key: Key;
  /** The addresses, in hexadecimal, whose mailboxes have no room for a return. */
  blocked?: ReadonlySet<string>;
  /** How many returns may leave. Each takes a unit of the token's rate, and a forger can cause any number. */
  maxReturns?: number;
  /** The operators take only small transitions that consume notes. */
  lowDisks?: boolean;
}

export class Draft {
  policy: Policy | undefined;
  readonly #balances: Balances;
  readonly #edits: Edits;
  readonly #treasuries: Treasuries;
  readonly #consumed: Waiting[] = [];
  readonly #outputs: Outgoing[] = [];
  readonly #entries: Entry[] = [];
  #payout: Omit<Payout, "note"> | undefined;

  constructor(
    private readonly terms: Terms,
    private readonly head: Head,
    private readonly register: Register,
  ) {
    this.#balances = new Map(head.balances);
    this.#edits = new Edits(register);
    this.#treasuries = new Treasuries(this.#edits, terms.network.trustedAccounts);
    const recorded = this.#edits.read(records.policy, Policy);
    const same = (a: Policy, b: Policy) => equalBytes(encode(Policy, a), encode(Policy, b));
    this.policy = choosePolicy(recorded, terms);
    if (this.policy && !(recorded && same(this.policy, recorded))) this.#edits.set(records.policy, encode(Policy, this.policy));
  }

  /** Has a draft with no policy state this one, if there is any. */
  adopt(early: Policy | undefined): void {
    if (this.policy || !early) return;
    this.policy = early;
    this.#edits.set(records.policy, encode(Policy, early));
  }

  /** Whether a note's fate depends on a policy that the draft lacks. Most wallets never get such a note. */
  lacksPolicyFor({ note }: Waiting): boolean {
    return !this.policy && !this.#isOfTrustedAccount(note);
  }

  /** Whether one more note fits, whatever becomes of it. */
  get hasRoom(): boolean {
    const limits = this.terms.lowDisks ? onLowDisks : { maxConsumed, maxEditBytes };
    const recordFits = this.terms.lowDisks
      ? this.#edits.size + this.#entries.length * maxEntryBytes < limits.maxEditBytes
      : this.#bulk < maxBulk || this.#entries.length === 0;
    const editsFit = this.#edits.size < limits.maxEditBytes;
    return this.#consumed.length < limits.maxConsumed && this.#outputs.length < maxReturns && editsFit && recordFits;
  }

  /** The most that the balances and the record of movements take in the change. */
  get #bulk(): number {
    return this.#balances.size * maxBalanceBytes + this.#entries.length * maxEntryBytes;
  }

  /** A new policy is worth a transition. But a chain is not begun for it, since the key could then never join an account. */
  get isEmpty(): boolean {
    const statesPolicy = this.#edits.has(records.policy) && this.head.number > 0n && !this.terms.lowDisks;
    return this.#consumed.length === 0 && this.#outputs.length === 0 && !statesPolicy;
  }

  /** Opens a bounce, which takes the register, and asks the operators what a note about a closed desk needs. */
  async open(waiting: Waiting, departures: Pick<Departures, "standing">): Promise<Waiting> {
    const { network, key } = this.terms;
    const { note } = waiting;
    const tagsOf = (number: bigint) => this.#edits.get(records.tags(number));
    const content = isBounce(note) ? await openBounce(network, key, note, tagsOf) : waiting.content;
    const opened = { ...waiting, content };
    if (content instanceof Error) return opened;
    try {
      if (isBouncedReturn(key, opened)) return { ...opened, heir: await lastHeir(departures, content.from) };
      const refund = asRefund(content);
      if (!refund || !isByDesk(note) || !this.#wasPaid(refund)) return opened;
      const { closed, account } = await departures.standing(refund.from);
      return closed && equalBytes(account, note.stamp.account) ? { ...opened, refund } : opened;
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      return { ...opened, waits: error };
    }
  }

  /** Books a note: it is credited, or sent back, or only reported. One that waits for an answer is left alone. */
  consume(waiting: Waiting): Incoming {
    const incoming = this.#book(waiting);
    if (!waiting.waits && incoming.amount > 0n) this.#entries.push(entryOf(incoming));
    return incoming;
  }

  #book(waiting: Waiting): Incoming {
    const { note, content } = waiting;
    const incoming = this.#describe(waiting);
    if (waiting.waits) return { ...incoming, discarded: reasons.unanswered };
    this.#consumed.push(waiting);
    if (content instanceof Error) return incoming;

    if (isBouncedReturn(this.terms.key, waiting)) return { ...incoming, ...this.#keepOrPassOn(content, waiting) };
    const { refund } = waiting;
    if (refund?.route.returns && !this.#takeBack(refund, refund.route.returns, note)) {
      return { ...describe({ ...waiting, content: { ...refund, from: content.from } }), returns: bytesToHex(refund.route.returns.note) };
    }

    const { returns } = content.route;
    if (!returns) {
      const discarded = waiting.keyReplaced ? reasonReplacedKey : this.#creditIfTrusted(content, note);
      if (!discarded) return incoming;
      if (isBounce(note)) return { ...incoming, discarded, returned: false };
      this.#sendBack(content, { ...(note.stamp ?? { partition: content.from, number: 0n, index: 0 }), note: note.id }, discarded);
      return { ...incoming, discarded, returned: true };
    }
    // A return must not bounce. That of a direct note credits nothing, since the note debited nothing.
    if (returns.number === 0n) {
      if (!isBounce(note)) this.#edits.set(records.declined(content.from, returns.note), Uint8Array.of(1));
      return { ...incoming, discarded: reasons.declined, returned: false, declines: bytesToHex(returns.note) };
    }
    const discarded = this.#takeBack(content, returns, note);
    return discarded ? { ...incoming, discarded, returned: false } : { ...incoming, returns: bytesToHex(returns.note) };
  }

  /**
   * Books the bounce of a return. The wallet may keep what a desk that it trusts has paid, and the rest goes on to that desk's heir.
   * A return that was on its way to an heir is not that heir's payment, or a stranger could name a trusted desk as its heir.
   */
  #keepOrPassOn(content: Content, { note, heir }: Waiting): Partial<Incoming> {
    const { from, asset, amount, memo, route } = content;
    const isItsPayer = route.returns !== undefined && equalBytes(route.returns.partition, from);
    const plain = { ...content, route: { ...route, returns: undefined } };
    const discarded = isItsPayer ? this.#creditIfTrusted(plain, note) : reasons.untrusted;
    if (discarded && heir) this.#payReturn({ to: heir, asset, amount, memo, route });
    const said = { memo: fromText("this was sent back, but its payer has left its account") };
    return discarded ? { ...said, discarded, returned: heir !== undefined } : said;
  }

  /** Anyone can write a route, so only a trusted account's desk is believed about whose payment it passes on. */
  #describe(waiting: Waiting): Incoming {
    const described = describe(waiting);
    const { claimedPayer, ...rest } = described;
    return claimedPayer && this.#isOfTrustedAccount(waiting.note) ? { ...rest, payer: claimedPayer } : described;
  }

  #lists(sender: Uint8Array): boolean {
    return this.policy?.senders.some((listed) => equalBytes(listed, sender)) ?? false;
  }

  #isOfTrustedAccount(note: Note): boolean {
    return isByDesk(note) && this.terms.network.trustedAccounts.includes(bytesToHex(note.stamp.account));
  }

  /** Credits a note that is no return, or says why not. */
  #creditIfTrusted({ from, asset, amount, memo, route }: Content, note: Note): string | undefined {
    const named = this.#isOfTrustedAccount(note) || this.#lists(from);
    const believed = named || (this.policy?.anyone && !isBounce(note));
    if (amount === 0n) {
      if (believed) this.#carryOver(note, asset, memo, named);
      return undefined;
    }
    if (route.passTo) return reasons.notADesk;
    if (!believed) return reasons.untrusted;
    if (!named && this.#balances.size >= maxOpenAssets && !this.#balances.has(asset)) return reasons.manyAssets;
    if (!credit(this.#balances, asset, amount)) return reasons.overflow;
    if (route.payout) return undefined;
    // The desk has recorded its debt, whyever the wallet credits it. But strangers must leave room for the others.
    if (named || this.#backing(asset).length < maxDesks / 2) this.#addBacking(note, asset, amount);
    return undefined;
  }

  /**
   * Reads a desk's word that it now owes money which it paid before it kept a record. That adds nothing to the balance.
   * A named desk is believed in full: a share that is too large costs at most one return, but one that is too small strands money.
   */
  #carryOver(note: Note, asset: string, memo: Uint8Array, named: boolean): void {
    const carried = figureAfter(carriedOver, memo);
    if (carried === undefined) return;
    const unbacked = (this.#balances.get(asset) ?? 0n) - total(this.#backing(asset));
    if (named && isByDesk(note)) recordOverlap(this.#edits, asset, note.stamp.partition);
    if (named) this.#addBacking(note, asset, carried);
    else if (unbacked > 0n) this.#addBacking(note, asset, least(carried, unbacked));
  }

  /** Only this key can make a tag, so a match shows that it paid a return's sender this amount. */
  #wasPaid({ from, asset, amount, route }: Content): boolean {
    const { network, key } = this.terms;
    if (!route.returns || !equalBytes(route.returns.partition, key.address)) return false;
    const { number, index, note } = route.returns;
    const recorded = this.#edits.get(records.tags(number)).subarray(index * tagBytes, (index + 1) * tagBytes);
    return equalBytes(recorded, tagOf(network, key, note, { to: from, asset, amount, route: { ...route, returns: undefined } }));
  }

  /** Credits a return, or says why not. */
  #takeBack(content: Content, { partition, number, index }: Origin, carrier: Note): string | undefined {
    const { from, asset, amount, memo, route } = content;
    // The first release wrote no tags. The wallet takes a named desk's word for such a payment, as it would take that desk's own.
    const isUntagged = this.#edits.get(records.tags(number)).length === 0 && isPlain({ ...route, returns: undefined });
    const isVouched =
      isByDesk(carrier) && (this.#isOfTrustedAccount(carrier) || this.#lists(from)) && equalBytes(partition, this.terms.key.address);
    if (!this.#wasPaid(content) && !(isUntagged && isVouched)) return reasons.neverPaid;
    if (this.#edits.get(records.returned(number, index)).length > 0) return reasons.returnedTwice;
    if (!credit(this.#balances, asset, amount)) return reasons.overflow;
    this.#edits.set(records.returned(number, index), Uint8Array.of(1));
    if (!route.passTo || !isByDesk(carrier)) return undefined;
    // The wallet believes what the desk says that it owes, or every later payment might go to that desk and come back.
    this.#addBacking(carrier, asset, amount, figureAfter(owesOnly, memo));
    if (distrustful.includes(toText(memo))) this.#treasuries.refusedBy(route.passTo, carrier.stamp.account);
    return undefined;
  }

  #sendBack({ from, asset, amount, route }: Content, origin: Origin, reason: string): void {
    this.#payReturn({ to: from, asset, amount, memo: fromText(reason), route: { ...route, returns: origin } });
  }

  /** A return that cannot leave now waits in the register. */
  #payReturn(output: Outgoing): void {
    const { to, route } = output;
    if (route.returns && !this.#tryReturn(output)) this.#edits.set(records.held(to, route.returns), encode(Outgoing, output));
  }

  /** Sends a return, unless it is one too many, or there is no room for it, for which operators would refuse the whole transition. */
  #tryReturn(output: Outgoing): boolean {
    const { maxReturns = Infinity, blocked, lowDisks } = this.terms;
    if (this.#outputs.length >= maxReturns || lowDisks || blocked?.has(bytesToHex(output.to))) return false;
    this.#outputs.push(output);
    return true;
  }

  /** Sends held returns, up to this share of those that may leave. Payers take turns, so a forger's wait behind everyone else's. */
  releaseHeld(share = 1): void {
    const most = Math.ceil(share * (this.terms.maxReturns ?? Infinity));
    const counts = new Map<string, number>();
    const held = this.#edits.held().flatMap((key) => {
      const output = this.#edits.read(key, Outgoing);
      if (!output) return [];
      const turn = (counts.get(bytesToHex(output.to)) ?? 0) + 1;
      counts.set(bytesToHex(output.to), turn);
      return [{ key, output, turn }];
    });
    for (const { key, output } of held.sort((a, b) => a.turn - b.turn)) {
      if (this.hasRoom && this.#outputs.length < most && this.#tryReturn(output)) this.#edits.set(key);
    }
  }

  #backing(asset: string): Backing {
    return readBacking(this.#edits, asset);
  }

  #overlaps(asset: string): Backing {
    return readOverlaps(this.#edits, asset, this.#balances.get(asset));
  }

  /** Remembers that the desk which paid a note, if a desk did, owes more. */
  #addBacking(note: Note, asset: string, amount: bigint, atMost?: bigint): void {
    if (!isByDesk(note)) return;
    this.#treasuries.meet(note.stamp.partition, note.stamp.account);
    const backing = this.#backing(asset);
    const share = addShare(backing, note.stamp.partition, amount);
    if (share && atMost !== undefined) share.amount = least(share.amount, atMost);
    writeBacking(this.#edits, asset, backing);
  }

  /**
   * Finds out whose desks owe the wallet money, if that can change its choice. Its records are not enough:
   * release b39d9fb kept none, and 07626a5 could record a guess for an heir.
   */
  async meetDebtors(asset: string, find: (desk: Uint8Array) => Promise<Uint8Array | undefined>): Promise<void> {
    const backing = this.#backing(asset);
    if (!this.#treasuries.mayBeMixed(backing)) return;
    const answers = await Promise.all(backing.map(async ({ desk }) => ({ desk, account: await find(desk) })));
    for (const { desk, account } of answers) if (account) this.#treasuries.correct(desk, account);
  }

  /** With several treasuries' money, finds out whether the payee is a desk, and whose. */
  async meetPayee({ to, asset }: Omit<Outgoing, "route">, find: (payee: Uint8Array) => Promise<Uint8Array | undefined>): Promise<void> {
    if (!this.#treasuries.needAccountOf(to, this.#backing(asset))) return;
    const account = await find(to);
    if (account) this.#treasuries.meet(to, account);
  }

  /** Moves what desks that have left owed to their heirs, until a payment would go through none of those. With no heir, nobody owes it. */
  async followHeirs({ to, asset, amount }: Omit<Outgoing, "route">, find: (desks: Uint8Array[]) => Promise<Departure[]>): Promise<void> {
    for (let round = 0; round < maxDesks; round++) {
      const departures = await find(this.#treasuries.take(this.#backing(asset), to, amount, this.#overlaps(asset)).map(({ desk }) => desk));
      if (departures.length === 0) return;
      for (const { desk, heir: first } of departures) {
        let heir = first;
        for (const passed = new Set<string>(); heir;) {
          passed.add(bytesToHex(heir));
          const [next] = await find([heir]);
          if (!next) break;
          heir = next.heir && passed.has(bytesToHex(next.heir)) ? undefined : next.heir; // a circle has no end
        }
        const backing = this.#backing(asset);
        const moved = backing.filter((share) => equalBytes(share.desk, desk));
        const rest = backing.filter((share) => !moved.includes(share));
        if (heir) {
          this.#treasuries.meet(heir, this.#edits.get(records.account(desk)));
          addShare(rest, heir, total(moved));
        }
        writeBacking(this.#edits, asset, rest);
      }
    }
  }

  /** Records that an id is refused, in place of its payment. */
  refuse({ key, terms }: Omit<Payout, "note">): void {
    this.#payout = { key, terms: flipped(terms) };
  }

  /**
   * Books the draft's one payment. Nobody can believe a wallet's own balance, so it goes through the desks
   * that owe the wallet money, and they pay the recipient. If they do not cover it, it is one plain note.
   */
  pay(payment: Omit<Outgoing, "route">, payout: Omit<Payout, "note">, id = ""): void {
    const { to, asset, amount, memo } = payment;
    const overlaps = this.#overlaps(asset);
    debit(this.#balances, asset, amount);
    this.#payout = payout;
    this.#entries.push({ kind: "paid", party: formatAddress(to), asset, amount, id });
    const backing = this.#backing(asset);
    const parts = this.#treasuries.take(backing, to, amount, overlaps);
    if (parts.length === 0) return void this.#outputs.push({ ...payment, route: noRoute });

    const fits = parts.length * (memo.length + sealBytes) <= maxOutputBytes;
    check(fits, "bad_payment", `the money is with ${parts.length} desks, and each gets a copy of the memo: shorten it`);
    writeBacking(this.#edits, asset, backing);
    const route = { ...noRoute, passTo: to, whole: parts.length > 1 ? amount : 0n };
    for (const part of parts) this.#outputs.push({ to: part.desk, asset, amount: part.amount, memo, route });
  }

  /** Seals the outputs, and returns the signed transition with its change and the head that it makes. */
  async sign(): Promise<{ transition: Transition; change: StateChange; next: Head; amounts: bigint[] }> {
    const { network, key, lowDisks = false } = this.terms;
    const number = this.head.number + 1n;
    const outputs: Note[] = [];
    const tags = [];
    const salt = randomBytes(saltBytes);
    for (const [index, output] of this.#outputs.entries()) {
      const note = await seal(network, key, output, { stamp: { account: zeroHash, partition: key.address, number, index }, salt });
      outputs.push(note);
      tags.push(tagOf(network, key, note.id, output));
    }
    if (tags.length > 0) this.#edits.set(records.tags(number), concatBytes(...tags, salt));

    const { last, repeated } = draftSnapshot(this.register, this.#edits, number, lowDisks || this.#bulk > maxBulkBesideSnapshot);
    const edits = [...repeated, ...this.#edits.list()];
    const change = {
      balances: this.#balances,
      payouts: this.#payout ? [{ ...this.#payout, note: outputs[0]?.id ?? zeroHash }] : [],
      edits: this.head.registered || this.#payout || edits.length > 0 ? edits : undefined,
      movements: encodeMovements({ time: Date.now(), entries: this.#entries }),
    };
    const consumed = this.#consumed.map(({ note }) => note.id);
    const made = nextTransition(network, key, this.head, change, { consumed, sources: sourcesOf(this.#consumed), outputs }, last, lowDisks);
    return { ...made, change, amounts: this.#outputs.map(({ amount }) => amount) };
  }
}

/** Returns what the chain records of a booked note. */
function entryOf({ from, payer, claimedPayer, asset, amount, direct, discarded, returned, returns }: Incoming): Entry {
  const kind = returned ? "sent_back" : discarded ? "uncredited" : returns ? "refunded" : "received";
  const parties = (payer ?? claimedPayer) ? { party: payer ?? "", via: from } : { party: from };
  return { kind, ...parties, asset, amount, direct };
}

/** Returns the number that a memo gives after these words, if that is all that it says. */
function figureAfter(words: string, memo: Uint8Array): bigint | undefined {
  const figure = new RegExp(`^${words}(\\d{1,20})$`).exec(toText(memo))?.[1];
  return figure === undefined ? undefined : least(BigInt(figure), maxU64);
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
