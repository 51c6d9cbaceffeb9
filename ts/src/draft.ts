// Books one transition's notes and payments, and so holds all of a wallet's rules about money. It does no I/O.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { least, total, Treasuries } from "./choose.js";
import { encode, fromText, maxU64, toText } from "./codec.js";
import { isBounce, openBounce, type Departure } from "./departures.js";
import { check } from "./errors.js";
import { zeroHash, type Note, type Transition } from "./format.js";
import type { Key } from "./keys.js";
import { credit, debit, maxOpenAssets, nextTransition, type Balances, type Head, type StateChange } from "./ledger.js";
import { describe, isByDesk, type Incoming, type Waiting } from "./mailbox.js";
import type { Network } from "./network.js";
import { Backing, Edits, maxDesks, Outgoing, Policy, records, tagBytes, tagOf, type Register } from "./register.js";
import { noRoute, type Origin } from "./route.js";
import { saltBytes, seal, type Content } from "./seal.js";
import { draftSnapshot } from "./snapshot.js";

const maxConsumed = 8192;
const maxReturns = 512;
/** With the most balances, this keeps a change within its limit. */
const maxEditBytes = 64 * 1024;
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
};

// What desks say in memos, and wallets act on.
const owesOnly = "the desk owes the sender only ";
const carriedOver = "the desk carries over an earlier balance of ";
const distrustful = [reasons.untrusted, "the application turned it down"].map(
  (reason) => `the address that was paid sent it back: ${reason}`,
);

/** What a draft must know of its writer. */
export interface Terms {
  network: Network;
  key: Key;
  /** Replaces the policy in the chain. */
  policy: Policy | undefined;
  /** The addresses, in hexadecimal, whose mailboxes have no room for a return. */
  blocked: Set<string>;
  /** How many more returns may leave now. Each takes a unit of the token's rate, and a forger can cause any number. */
  returns: { left: number };
}

export class Draft {
  readonly policy: Policy | undefined;
  readonly #balances: Balances;
  readonly #edits: Edits;
  readonly #treasuries: Treasuries;
  readonly #consumed: Waiting[] = [];
  readonly #outputs: Outgoing[] = [];
  #payout: { key: Uint8Array; terms: Uint8Array } | undefined;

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
    if (terms.policy && !(recorded && same(terms.policy, recorded))) this.#edits.set(records.policy, encode(Policy, terms.policy));
    this.policy = terms.policy ?? recorded;
  }

  /** Whether one more note fits, whatever becomes of it. */
  get hasRoom(): boolean {
    return this.#consumed.length < maxConsumed && this.#outputs.length < maxReturns && this.#edits.size < maxEditBytes;
  }

  get isEmpty(): boolean {
    return this.#consumed.length === 0 && this.#outputs.length === 0;
  }

  /** Opens a note if it is a bounce, which takes the register. */
  async open(waiting: Waiting): Promise<Waiting> {
    if (!isBounce(waiting.note)) return waiting;
    const tagsOf = (number: bigint) => this.#edits.get(records.tags(number));
    return { ...waiting, content: await openBounce(this.terms.network, this.terms.key, waiting.note, tagsOf) };
  }

  /** Books a note: it is credited, or sent back, or only reported. */
  consume(waiting: Waiting): Incoming {
    this.#consumed.push(waiting);
    const { note, content } = waiting;
    const incoming = this.#describe(waiting);
    if (content instanceof Error) return incoming;

    const { returns } = content.route;
    if (!returns) {
      const discarded = this.#creditIfTrusted(content, note);
      if (!discarded) return incoming;
      if (isBounce(note)) return { ...incoming, discarded, returned: false };
      this.#sendBack(content, { ...(note.stamp ?? { partition: content.from, number: 0n, index: 0 }), note: note.id }, discarded);
      return { ...incoming, discarded, returned: true };
    }
    // A return must not bounce. That of a direct note credits nothing, since the note debited nothing.
    if (returns.number === 0n) return { ...incoming, discarded: reasons.declined, returned: false, declines: bytesToHex(returns.note) };
    const discarded = this.#takeBack(content, returns, note);
    return discarded ? { ...incoming, discarded, returned: false } : { ...incoming, returns: bytesToHex(returns.note) };
  }

  /** Anyone can write a route, so only a trusted desk is believed about whose payment it passes on. */
  #describe(waiting: Waiting): Incoming {
    const described = describe(waiting);
    const { claimedPayer, ...rest } = described;
    return claimedPayer && this.#isTrustedDesk(waiting.note) ? { ...rest, payer: claimedPayer } : described;
  }

  #lists(sender: Uint8Array): boolean {
    return this.policy?.senders.some((listed) => equalBytes(listed, sender)) ?? false;
  }

  #isTrustedDesk(note: Note): boolean {
    return (
      isByDesk(note) && (this.terms.network.trustedAccounts.includes(bytesToHex(note.stamp.account)) || this.#lists(note.stamp.partition))
    );
  }

  /** Credits a note that is no return, or says why not. */
  #creditIfTrusted({ from, asset, amount, memo, route }: Content, note: Note): string | undefined {
    const named = this.#isTrustedDesk(note) || this.#lists(from);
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
   * A named desk is believed in full: a share that is too large costs one return, but one that is too small strands money.
   */
  #carryOver(note: Note, asset: string, memo: Uint8Array, named: boolean): void {
    const carried = figureAfter(carriedOver, memo);
    if (carried === undefined) return;
    const unbacked = (this.#balances.get(asset) ?? 0n) - total(this.#backing(asset));
    if (named) this.#addBacking(note, asset, carried);
    else if (unbacked > 0n) this.#addBacking(note, asset, least(carried, unbacked));
  }

  /** Credits a return, or says why not. Only this key can make a tag, so a match shows that it paid this sender this amount. */
  #takeBack({ from, asset, amount, memo, route }: Content, { partition, number, index, note }: Origin, carrier: Note): string | undefined {
    const { network, key } = this.terms;
    const recorded = this.#edits.get(records.tags(number)).subarray(index * tagBytes, (index + 1) * tagBytes);
    const tag = tagOf(network, key, note, { to: from, asset, amount, route: { ...route, returns: undefined } });
    if (!equalBytes(partition, key.address) || !equalBytes(recorded, tag)) return reasons.neverPaid;
    if (this.#edits.get(records.returned(number, index)).length > 0) return reasons.returnedTwice;
    if (!credit(this.#balances, asset, amount)) return reasons.overflow;
    this.#edits.set(records.returned(number, index), Uint8Array.of(1));
    if (!route.passTo || !isByDesk(carrier)) return undefined;
    // The wallet believes what the desk says that it owes, or every later payment might go to that desk and come back.
    this.#addBacking(carrier, asset, amount, figureAfter(owesOnly, memo));
    if (distrustful.includes(toText(memo))) this.#treasuries.refusedBy(route.passTo, carrier.stamp.account);
    return undefined;
  }

  /** A return that cannot leave now waits in the register. */
  #sendBack({ from, asset, amount, route }: Content, origin: Origin, reason: string): void {
    const output = { to: from, asset, amount, memo: fromText(reason), route: { ...route, returns: origin } };
    if (!this.#tryReturn(output)) this.#edits.set(records.held(origin), encode(Outgoing, output));
  }

  /** Sends a return, unless it is one too many, or its mailbox is full, for which operators would refuse the whole transition. */
  #tryReturn(output: Outgoing): boolean {
    const { returns, blocked } = this.terms;
    if (returns.left <= 0 || blocked.has(bytesToHex(output.to))) return false;
    returns.left--;
    this.#outputs.push(output);
    return true;
  }

  /** Sends as many held returns as it may. Payers take turns, so a forger's wait behind everyone else's. */
  releaseHeld(): void {
    const counts = new Map<string, number>();
    const held = this.#edits.held().flatMap((key) => {
      const output = this.#edits.read(key, Outgoing);
      if (!output) return [];
      const turn = (counts.get(bytesToHex(output.to)) ?? 0) + 1;
      counts.set(bytesToHex(output.to), turn);
      return [{ key, output, turn }];
    });
    for (const { key, output } of held.sort((a, b) => a.turn - b.turn)) {
      if (this.hasRoom && this.#tryReturn(output)) this.#edits.set(key);
    }
  }

  #backing(asset: string): Backing {
    return this.#edits.read(records.backing(asset), Backing) ?? [];
  }

  #setBacking(asset: string, backing: Backing): void {
    const left = backing.filter(({ amount }) => amount > 0n);
    this.#edits.set(records.backing(asset), left.length > 0 ? encode(Backing, left) : undefined);
  }

  /** Remembers that the desk which paid a note, if a desk did, owes more. */
  #addBacking(note: Note, asset: string, amount: bigint, atMost = maxU64): void {
    if (!isByDesk(note)) return;
    this.#treasuries.meet(note.stamp.partition, note.stamp.account);
    this.#addShare(note.stamp.partition, asset, amount, atMost);
  }

  #addShare(desk: Uint8Array, asset: string, amount: bigint, atMost = maxU64): void {
    const backing = this.#backing(asset);
    const share = backing.find((share) => equalBytes(share.desk, desk));
    if (share) share.amount = least(share.amount + amount, atMost);
    else if (backing.length < maxDesks) backing.push({ desk, amount: least(amount, atMost) });
    this.#setBacking(asset, backing);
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
      const departures = await find(this.#treasuries.take(this.#backing(asset), to, amount).map(({ desk }) => desk));
      if (departures.length === 0) return;
      for (const { desk, heir } of departures) {
        const backing = this.#backing(asset);
        const moved = backing.filter((share) => equalBytes(share.desk, desk));
        this.#setBacking(
          asset,
          backing.filter((share) => !moved.includes(share)),
        );
        if (!heir) continue;
        this.#treasuries.meet(heir, this.#edits.get(records.account(desk)));
        this.#addShare(heir, asset, total(moved));
      }
    }
  }

  /**
   * Books the draft's one payment. Nobody can believe a wallet's own balance, so it goes through the desks
   * that owe the wallet money, and they pay the recipient. If they do not cover it, it is one plain note.
   */
  pay(payment: Omit<Outgoing, "route">, payout: { key: Uint8Array; terms: Uint8Array }): void {
    const { to, asset, amount, memo } = payment;
    debit(this.#balances, asset, amount);
    this.#payout = payout;
    const backing = this.#backing(asset);
    const parts = this.#treasuries.take(backing, to, amount);
    if (parts.length === 0) return void this.#outputs.push({ ...payment, route: noRoute });

    const fits = parts.length * (memo.length + sealBytes) <= maxOutputBytes;
    check(fits, "bad_payment", `the money is with ${parts.length} desks, and each gets a copy of the memo: shorten it`);
    this.#setBacking(asset, backing);
    const route = { ...noRoute, passTo: to, whole: parts.length > 1 ? amount : 0n };
    for (const part of parts) this.#outputs.push({ to: part.desk, asset, amount: part.amount, memo, route });
  }

  /** Seals the outputs, and returns the signed transition with its change and the head that it makes. */
  async sign(): Promise<{ transition: Transition; change: StateChange; next: Head; amounts: bigint[] }> {
    const { network, key } = this.terms;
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

    const { last, repeated } = draftSnapshot(this.register, this.#edits, number);
    const edits = [...repeated, ...this.#edits.list()];
    const change = {
      balances: this.#balances,
      payouts: this.#payout && outputs[0] ? [{ ...this.#payout, note: outputs[0].id }] : [],
      edits: this.head.registered || edits.length > 0 ? edits : undefined,
    };
    const consumed = this.#consumed.map(({ note }) => note.id);
    const made = nextTransition(network, key, this.head, change, { consumed, sources: sourcesOf(this.#consumed), outputs }, last);
    return { ...made, change, amounts: this.#outputs.map(({ amount }) => amount) };
  }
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
