// What makes an idempotency key mean one payment on every machine that holds the sender's key.
//
// A direct note is sealed from its id, its terms and its time alone, so all machines make the same bytes. An id
// from `newID` carries the time. Any other is first recorded at the operators, on a side chain of its own where
// only the first record stands. docs/encoding.md has the bytes.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import { bool, bytes, decode, encode, struct, text, u64, type Of } from "./codec.js";
import { check } from "./errors.js";
import { Address, Hash, NoteID, zeroHash } from "./format.js";
import { Key } from "./keys.js";
import { changeHash, signTransition, type Step } from "./ledger.js";
import type { Network } from "./network.js";
import type { Pool } from "./pool.js";
import { noRoute } from "./route.js";
import { maxMemo, opener, seal } from "./seal.js";

/** It ends every id that this page or process draws. */
const ownMark = bytesToHex(randomBytes(4));
const draw = (): string => bytesToHex(randomBytes(12)) + ownMark;

/** Reports whether `newID` or `newPayID` could have made an id. The operators keep no record of such a one. */
export const isDrawn = (id: string): boolean => drawnAt(id) !== undefined || isPayID(id);

/** Reports whether this page or process drew an id, so that it cannot be the repeat of what an earlier one sent. */
export const drawnHere = (id: string): boolean => isDrawn(id) && id.endsWith(ownMark);

/** Draws an idempotency key for `pay`, which then takes one write and not two. `send` turns it down. */
export const newPayID = (): string => `nrpay1.${draw()}`;

export const isPayID = (id: string): boolean => /^nrpay1\.[0-9a-f]{32}$/.test(id);

/** Draws an idempotency key for `send`, which then takes one write and not two. `pay` turns it down. */
export const newID = (): string => `nrid1.${Date.now().toString(16).padStart(12, "0")}${draw()}`;

/** Returns the time that an id carries, if `newID` could have made it. */
export function drawnAt(id: string): number | undefined {
  const digits = /^nrid1\.([0-9a-f]{12})[0-9a-f]{32}$/.exec(id)?.[1];
  return digits === undefined ? undefined : parseInt(digits, 16);
}

export const Order = struct({ to: Address, asset: text(32), amount: u64, memo: bytes(maxMemo) });
export type Order = Of<typeof Order>;

export const termsOf = (net: Network, order: Order): Uint8Array => net.digest("payment", encode(Order, order));

/** Returns what a chain records of a payment and its id, besides its note's. */
export function payoutOf(net: Network, id: string, order: Order): { key: Uint8Array; terms: Uint8Array } {
  return { key: net.digest("idempotency key", encode(text(256), id)).slice(0, 16), terms: termsOf(net, order).slice(0, 16) };
}

/** What an id was first used for. `saved` marks a note that was saved before its id was recorded. */
const IDRecord = struct({ paid: bool, terms: Hash, to: Address, note: NoteID, saved: bool });
export type IDRecord = Of<typeof IDRecord>;

const sideKey = (net: Network, owner: Key, name: string) => new Key(net.digest("side chain", owner.seed(), encode(text(1024), name)));

export const recordKey = (net: Network, owner: Key, id: string): Key => sideKey(net, owner, `id ${id}`);

/**
 * Reports whether this key's writers will always look at an id's record before they pay it. A desk does not,
 * unless its key has sent money before it first paid. A record for all ids says which of the two came first.
 */
export async function sharesIDs(pool: Pool, chain: Chain): Promise<boolean> {
  const all = new RecordChain(pool, sideKey(pool.login.network, pool.login.key, "ids"));
  const [last] = await chain.read(0n);
  const isDesk = last !== undefined && !equalBytes(last.header.account, zeroHash);
  const first = await (isDesk ? all.read() : all.put({ paid: false, terms: zeroHash, to: zeroHash, note: zeroHash, saved: false }));
  return first?.paid === false;
}

export async function openRecord(net: Network, side: Key, { header, change }: Step): Promise<IDRecord> {
  check(equalBytes(changeHash(net, change), header.changeHash), "bad_change", "an id's record does not match its header");
  const open = await opener(net, side);
  const { memo } = await open({ id: zeroHash, to: side.address, stamp: undefined, sealed: change });
  return decode(IDRecord, memo);
}

/** The side chain that holds one record. */
export class RecordChain {
  readonly #net: Network;
  readonly #side: Key;
  readonly #chain: Chain;

  constructor(pool: Pool, side: Key) {
    this.#net = pool.login.network;
    this.#side = side;
    // All writers share this claim, so none fences another, and the operators commit exactly one record.
    this.#chain = new Chain(pool, this.#side, { counter: 1n, nonce: 0n });
  }

  async read(): Promise<IDRecord | undefined> {
    const [step] = await this.#chain.read(0n);
    return step && openRecord(this.#net, this.#side, step);
  }

  /** Records the id unless it has a record, and returns the one that stands. */
  async put(record: IDRecord): Promise<IDRecord> {
    const partition = this.#side.address;
    const value = { to: partition, asset: "", amount: 0n, memo: encode(IDRecord, record), route: noRoute };
    const { sealed } = await seal(this.#net, this.#side, value, { time: 0 });
    const header = { partition, number: 1n, previous: zeroHash, account: zeroHash, subRoot: zeroHash, marks: [], checkpoint: 0n };
    const body = { header, change: sealed, binding: undefined, consumed: [], sources: [], outputs: [] };
    if (await this.#chain.submit(signTransition(this.#net, this.#side, body))) return record;
    const first = await this.read();
    check(first, "bad_reply", "the id has a record, which an operator did not show");
    return first;
  }
}
