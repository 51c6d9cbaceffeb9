// What makes an idempotency key mean one payment on every machine that holds the sender's key.
//
// A direct note is sealed from its id, its terms and its time alone, so all machines make the same bytes. An id that
// `send` draws carries the time, and is bound to the terms. Any other is first recorded at the operators, on a side
// chain of its own where only the first record at each number stands. docs/internals/encoding.md has the bytes.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import { bool, bytes, decode, encode, fromText, struct, text, trailing, u64, where, type Of } from "./codec.js";
import { check, unlessRejected } from "./errors.js";
import { Address, Hash, NoteID, zeroHash, type Header } from "./format.js";
import { Key } from "./keys.js";
import { changeHash, signTransition, type Step } from "./ledger.js";
import type { Network } from "./network.js";
import type { Pool } from "./pool.js";
import { hashOf } from "./proof.js";
import { noRoute } from "./route.js";
import { maxMemo, opener, seal } from "./seal.js";

export const reused = "the id was already used for a different payment";

const randomHex = (size: number) => bytesToHex(randomBytes(size));
const idAtNow = () => `nrid1.${Date.now().toString(16).padStart(12, "0")}`;

/** Draws an idempotency key for `pay`. `send` turns it down. An id that `pay` draws itself saves a write. */
export const newPayID = (): string => `nrpay1.${randomHex(16)}`;

export const isPayID = (id: string): boolean => /^nrpay1\.[0-9a-f]{32}$/.test(id);

/** Draws an idempotency key for `send`. `pay` turns it down. */
export const newID = (): string => idAtNow() + randomHex(16);

/** Returns what a call gives out in place of an id that it drew and refused. Every client refuses it, and it does not show that id. */
export const voidID = (drawn: string): string => `nrvoid1.${bytesToHex(sha256(fromText(drawn)).subarray(0, 16))}`;

export const isVoid = (id: string): boolean => id.startsWith("nrvoid1.");

const boundMark = "ffffffff";
/** The part of a bound id that its tag covers. */
const stemLength = 30;

/** Reports whether an id has a tag that binds it to one payment, so that it needs no record. */
export const isBound = (id: string): boolean => drawnAt(id) !== undefined && id.endsWith(boundMark);

/** Draws an idempotency key for one direct note. */
export function boundID(net: Network, key: Key, order: Order, stem = idAtNow() + randomHex(6)): string {
  return stem + bytesToHex(net.digest("drawn id", key.seed(), fromText(stem), termsOf(net, order)).subarray(0, 6)) + boundMark;
}

/** Reports whether an id is not bound to another payment. */
export const fitsID = (net: Network, key: Key, id: string, order: Order): boolean =>
  !isBound(id) || id === boundID(net, key, order, id.slice(0, stemLength));

/** Returns the time that an id carries, if `newID` could have made it. */
export function drawnAt(id: string): number | undefined {
  const digits = /^nrid1\.([0-9a-f]{12})[0-9a-f]{32}$/.exec(id)?.[1];
  return digits === undefined ? undefined : parseInt(digits, 16);
}

export const Order = struct({ to: Address, asset: text(32), amount: u64, memo: bytes(maxMemo) });
export type Order = Of<typeof Order>;

export const termsOf = (net: Network, order: Order): Uint8Array => net.digest("payment", encode(Order, order));

export const payoutKey = (net: Network, id: string): Uint8Array => net.digest("idempotency key", encode(text(256), id)).slice(0, 16);

/** Returns what a chain records of a payment and its id, besides its note's. */
export function payoutOf(net: Network, id: string, order: Order): { key: Uint8Array; terms: Uint8Array } {
  return { key: payoutKey(net, id), terms: termsOf(net, order).slice(0, 16) };
}

const Treasury = where(Hash, (id) => !equalBytes(id, zeroHash));

/** What an id was first used for. `saved` marks a note that was saved before its id was recorded. */
export const IDRecord = struct<IDRecord>({ paid: bool, terms: Hash, to: Address, note: NoteID, saved: bool, treasury: trailing(Treasury) });
export interface IDRecord {
  paid: boolean;
  terms: Uint8Array;
  to: Uint8Array;
  note: Uint8Array;
  saved: boolean;
  /** The id pays from the wallet's account there, and `note` begins with the order's ref. */
  treasury?: Uint8Array | undefined;
}

/** A refusal is recorded with every bit of its terms flipped, so that no release takes it for the payment. */
export const flipped = (terms: Uint8Array): Uint8Array => terms.map((byte) => ~byte);

export const isRefusal = (record: IDRecord, wanted: IDRecord): boolean => equalBytes(record.terms, flipped(wanted.terms));

/** Stands for the terms of whoever closes an id without knowing what it is for, as a cancel does. */
export const anyTerms = flipped(zeroHash);

/** Reports whether two uses of an id can be the same. */
export const termsMatch = (a: Uint8Array, b: Uint8Array): boolean =>
  equalBytes(a, b) || [a, b].some((terms) => equalBytes(terms, anyTerms));

/** Reports whether a record is of this payment, or of its refusal. */
export const isUseOf = (record: IDRecord, wanted: IDRecord): boolean =>
  record.paid === wanted.paid && (termsMatch(record.terms, wanted.terms) || isRefusal(record, wanted));

export const sideKey = (net: Network, owner: Key, name: string): Key =>
  new Key(net.digest("side chain", owner.seed(), encode(text(1024), name)));

export const recordKey = (net: Network, owner: Key, id: string): Key => sideKey(net, owner, `id ${id}`);

/**
 * Reports whether this key's writers will always look at an id's record before they pay it. A desk does not,
 * unless its key has sent money before it first paid. A record for all ids says which of the two came first.
 */
export async function sharesIDs(pool: Pool, chain: Chain): Promise<boolean> {
  const all = new RecordChain(pool, sideKey(pool.login.network, pool.login.key, "ids"));
  const [last] = await chain.read(0n);
  const isDesk = last !== undefined && !equalBytes(last.header.account, zeroHash);
  const first = await (isDesk ? all.read() : all.begin({ paid: false, terms: zeroHash, to: zeroHash, note: zeroHash, saved: false }));
  return first?.record.paid === false;
}

/** Reads the last value on one of the key's side chains. */
export async function readSide(pool: Pool, name: string): Promise<Uint8Array | undefined> {
  const { network, key } = pool.login;
  return (await lastOnSide(pool, sideKey(network, key, name)))?.value;
}

export async function lastOnSide(pool: Pool, side: Key): Promise<{ header: Header; value: Uint8Array } | undefined> {
  const [step] = await new Chain(pool, side).read(0n);
  return step && { header: step.header, value: await openSide(pool.login.network, side, step) };
}

/**
 * Returns the record of an id, which for a recovered wallet may be an earlier key's.
 *
 * Given the use that is `wanted`, a record of that payment outranks any other, which would hide that it was made.
 * Another use is passed over only if it is for the same teller and ref, since that teller knows whether it happened.
 */
export async function recordOf(
  pool: Pool,
  id: string,
  wanted?: Pick<IDRecord, "terms" | "treasury" | "note">,
): Promise<IDRecord | undefined> {
  const { network, key } = pool.login;
  let other = (await new RecordChain(pool, recordKey(network, key, id)).read())?.record;
  if (other && (!wanted || equalBytes(other.terms, wanted.terms))) return other;
  // A thief can still write there. So only the first record counts, which stands.
  for (const [generation, earlier] of key.earlier().entries()) {
    const side = recordKey(network, earlier, id);
    const chain = new Chain(pool, side);
    const [last] = await chain.read(0n);
    const [first] = last && last.header.number > 1n ? await chain.read(1n) : [last];
    const record = first && (await unlessRejected(openRecord(network, side, first)));
    if (!record) continue;
    if (!wanted || (record.paid && equalBytes(record.terms, wanted.terms))) return record;
    if (!record.treasury) {
      if (generation === 0) other = record; // only the first key has an own balance, and messages
    } else if (!equalBytes(record.treasury, wanted.treasury ?? zeroHash) || !equalBytes(record.note, wanted.note)) other ??= record;
  }
  return other;
}

/** Records an id's first use unless it has one, and returns the record that stands. */
export async function bindID(pool: Pool, id: string, wanted: IDRecord): Promise<IDRecord> {
  const { network, key } = pool.login;
  const known = key.isRecovered ? await recordOf(pool, id, wanted) : undefined;
  return known ?? (await new RecordChain(pool, recordKey(network, key, id)).begin(wanted)).record;
}

export const openRecord = async (net: Network, side: Key, step: Step): Promise<IDRecord> =>
  decode(IDRecord, await openSide(net, side, step));

async function openSide(net: Network, side: Key, { header, change }: Step): Promise<Uint8Array> {
  check(equalBytes(changeHash(net, change), header.changeHash), "bad_change", "a side chain's value does not match its header");
  const open = await opener(net, side);
  const { memo } = await open({ id: zeroHash, to: side.address, stamp: undefined, sealed: change });
  return memo;
}

/** All writers of a side chain share this claim, so none fences another, and the operators commit exactly one value at each number. */
const sideClaim = { counter: 1n, nonce: 0n };

async function nextOnSide(net: Network, side: Key, after: Header | undefined, memo: Uint8Array) {
  const partition = side.address;
  const { sealed } = await seal(net, side, { to: partition, asset: "", amount: 0n, memo, route: noRoute }, { time: 0 });
  const place = after ? { number: after.number + 1n, previous: hashOf(net, after) } : { number: 1n, previous: zeroHash };
  const header = { partition, ...place, account: zeroHash, subRoot: zeroHash, marks: [], checkpoint: 0n };
  return signTransition(net, side, { header, change: sealed, binding: undefined, consumed: [], sources: [], outputs: [] });
}

/** Puts a small value on a side chain, first or after a header, and reports whether none was there. Low disks do not keep that out. */
export async function appendSide(pool: Pool, side: Key, after: Header | undefined, value: Uint8Array): Promise<boolean> {
  return new Chain(pool, side, sideClaim).submit(await nextOnSide(pool.login.network, side, after, value), undefined, true);
}

/** A side chain's last record. `isOwn` says that the call which returns it has just written it. */
interface Recorded {
  record: IDRecord;
  header: Header;
  isOwn: boolean;
}

/** The side chain that holds an id's records. */
export class RecordChain {
  readonly #net: Network;
  readonly #side: Key;
  readonly #chain: Chain;

  constructor(pool: Pool, side: Key) {
    this.#net = pool.login.network;
    this.#side = side;
    this.#chain = new Chain(pool, this.#side, sideClaim);
  }

  async read(): Promise<Recorded | undefined> {
    const [step] = await this.#chain.read(0n);
    return step && { record: await openRecord(this.#net, this.#side, step), header: step.header, isOwn: false };
  }

  /** Records the id unless it has a record. */
  begin(record: IDRecord): Promise<Recorded> {
    return this.#append(record, undefined);
  }

  /** Records that a direct note is refused, or that it may be repeated, unless one of the two is on record. */
  async decide(last: Recorded, decision: "refuse" | "repeat"): Promise<Recorded> {
    const { record, header } = last;
    if (header.number > 1n) return last;
    return this.#append(decision === "refuse" ? { ...record, terms: flipped(record.terms) } : record, header);
  }

  async #append(record: IDRecord, after: Header | undefined): Promise<Recorded> {
    const transition = await nextOnSide(this.#net, this.#side, after, encode(IDRecord, record));
    if (await this.#chain.submit(transition)) return { record, header: transition.header, isOwn: true };
    const last = await this.read();
    check(last, "bad_reply", "the id has a record, which an operator did not show");
    return last;
  }
}
