// The record that a transition keeps of the money that it moved. It does no I/O. docs/internals/encoding.md has its bytes.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  bool,
  bytes,
  decode,
  encode,
  fixed,
  list,
  mapped,
  struct,
  text,
  u16,
  u32,
  u64,
  u8,
  wholeLetters,
  type Codec,
  type Of,
} from "./codec.js";
import { check } from "./errors.js";
import { Address } from "./format.js";
import { formatAddress, parseAddress } from "./keys.js";

const kinds = [
  "paid",
  "received",
  "refunded",
  "passed_on",
  "sent_back",
  "uncredited",
  "suspended",
  "refused",
  "taken_back",
  "swept",
  "offered",
  "released",
  "gave",
  "got",
  "deposited",
  "declined",
  "settled",
  "returned",
] as const;

/** One payment that a transition made, one note with an amount that it consumed, or one change to an account that an advice told of. */
export interface Entry {
  /**
   * "paid" and "taken_back" take from the balance, and "received" and "refunded" add to it. "swept" is a desk's earlier debt,
   * which has moved to the account. "offered" takes what an offer reserves, and "released" adds its rest. "gave" and "got" are
   * the legs of a trade. A maker has only "got", since what it gave left with "offered". "settled" moves nothing: a bank has paid
   * the payout with that ref outside. Only a bank's chain has "deposited", "declined" and "returned". A later release may write kinds that are "unknown" here.
   */
  kind: (typeof kinds)[number] | "unknown";
  /** Who paid, or was paid. It is empty if nobody vouches for the payer. */
  party: string;
  asset: string;
  amount: bigint;
  /** A payment's idempotency key. */
  id?: string;
  /** It came by a direct note. */
  direct?: boolean;
  /** The desk that passed it on to this key. */
  via?: string;
  /** To whom a desk passed it on. */
  payee?: string;
  /** The payer's name for the payment, in hexadecimal. A refund has that of the payment. */
  ref?: string;
  /** The money moved in the wallet's account in this treasury. Only such an entry has the fields below. */
  treasury?: string;
  /** The number of that change to the account. A repeated order is told of it again. */
  entry?: bigint;
  /** When the teller said so, in Unix milliseconds. */
  time?: number;
  /** Why it was refused, or came back. `reasonText` puts it in words. */
  reason?: number;
  memo?: Uint8Array;
  /** The payer has not signed the memo, so only the teller vouches for it. */
  memoUnproved?: boolean;
  /** The memo was longer than a chain keeps. */
  memoCut?: boolean;
  /** The other leg of a trade, with the other party's ref. `taker` says that this wallet took the offer. A refused offer or take has one with no amount. */
  trade?: { taker: boolean; ref: string; asset: string; amount: bigint };
}

/** An entry as a draft records it. A payment or a return that came has its stamp's place, by which its sender reconciles. */
export type Recorded = Entry & { place?: { number: bigint; index: number } };

/** A transition's entries, and when it was signed, in Unix milliseconds by its writer's clock. */
export interface Movements {
  time: number;
  entries: Entry[];
}

/** How much of a memo a record keeps. */
export const maxKeptMemo = 4096;

/** Returns the most that an entry adds to a record, besides an id. */
export const entryBytes = ({ ref, memo, trade, place }: Recorded): number =>
  122 + (place ? 12 : 0) + (ref ? 48 : 0) + (trade ? 59 : 0) + Math.min(memo?.length ?? 0, maxKeptMemo);

/** Leaves out the fields that are empty, false or zero. */
export const present = <T extends object>(fields: T) =>
  Object.fromEntries(Object.entries(fields).filter(([, value]) => value)) as { [K in keyof T]?: Exclude<T[K], undefined> };

const maxEntries = 8192 + 1024;
const drawnID = /^nrpay1\.([0-9a-f]{32})$/;

/** The bits that say which optional fields a row has. They follow in this order. */
const has = {
  direct: 1,
  via: 2,
  payee: 4,
  place: 8,
  id: 16,
  drawnID: 32,
  lastID: 64,
  ref: 128,
  advice: 256,
  reason: 512,
  memo: 1024,
  unproved: 2048,
  cut: 4096,
  trade: 8192,
  unknown: 16384,
};

/** Every amount below 2^39 takes five bytes, since operators see a record's length. */
const Amount = mapped(
  struct({ low: fixed(4), high: u32 }),
  ({ low, high }) => (BigInt(high) << 32n) | low.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n),
  (amount) => ({ low: Uint8Array.from([0n, 8n, 16n, 24n], (shift) => Number((amount >> shift) & 0xffn)), high: Number(amount >> 32n) }),
);

const Start = struct({ kind: u8, fields: u16, party: u16, asset: u16, amount: Amount });
const Place = struct({ number: u64, index: u16 });
const ID = text(256);
const Ref = mapped(fixed(16), bytesToHex, hexToBytes);
const Advised = struct({ treasury: u16, entry: u64, time: u64 });
const Memo = bytes(maxKeptMemo);
const Trade = struct({ taker: bool, ref: Ref, asset: text(32), amount: Amount });
const DrawnID = mapped(
  fixed(16),
  (bytes) => `nrpay1.${bytesToHex(bytes)}`,
  (id) => hexToBytes(id.slice(-32)),
);

/** Its parties are 0 for nobody, 2i+1 for the account's desk i, and 2i+2 for the record's address i. */
interface Row {
  kind: number;
  fields: number;
  party: number;
  asset: number;
  amount: bigint;
  via: number;
  payee: number;
  place: Recorded["place"];
  id: string;
  ref: string | undefined;
  advised: Of<typeof Advised> | undefined;
  reason: number | undefined;
  memo: Uint8Array | undefined;
  trade: Entry["trade"];
}

const Row: Codec<Row> = {
  write(out, row) {
    Start.write(out, row);
    if (row.fields & has.via) u16.write(out, row.via);
    if (row.fields & has.payee) u16.write(out, row.payee);
    if (row.place) Place.write(out, row.place);
    if (row.fields & has.id) ID.write(out, row.id);
    if (row.fields & has.drawnID) DrawnID.write(out, row.id);
    if (row.ref) Ref.write(out, row.ref);
    if (row.advised) Advised.write(out, row.advised);
    if (row.reason) u8.write(out, row.reason);
    if (row.memo) Memo.write(out, row.memo);
    if (row.trade) Trade.write(out, row.trade);
  },
  read(input) {
    const start = Start.read(input);
    check(start.fields < has.unknown, "malformed", "a movement has an unknown field");
    const optional = <T>(field: number, codec: Codec<T>) => (start.fields & field ? codec.read(input) : undefined);
    const [via = 0, payee = 0] = [optional(has.via, u16), optional(has.payee, u16)];
    const place = optional(has.place, Place);
    const [id = "", drawn] = [optional(has.id, ID), optional(has.drawnID, DrawnID)];
    const [ref, advised] = [optional(has.ref, Ref), optional(has.advice, Advised)];
    const [reason, memo, trade] = [optional(has.reason, u8), optional(has.memo, Memo), optional(has.trade, Trade)];
    return { ...start, via, payee, place, id: drawn ?? id, ref, advised, reason, memo, trade };
  },
};

const Packed = struct({
  time: u64,
  addresses: list(Address, 2 * maxEntries),
  assets: list(text(32), maxEntries),
  rows: list(Row, maxEntries),
});

/** Returns a wallet's record. */
export function encodeMovements({ time, entries }: { time: number; entries: Recorded[] }): Uint8Array {
  const [addresses, assets] = [new Map<string, number>(), new Map<string, number>()];
  const numberIn = (table: Map<string, number>, name: string) => table.get(name) ?? table.set(name, table.size).size - 1;
  const partyOf = (address = "") => (address ? 2 * numberIn(addresses, address) + 2 : 0);
  const rows = entries.map((entry, i): Row => {
    const { kind, party, asset, amount, id = "", direct, via, payee, treasury, reason, trade, memo: whole = new Uint8Array() } = entry;
    const parties = { party: partyOf(party), via: partyOf(via), payee: partyOf(payee) };
    const { place } = entry;
    const told = { entry: entry.entry ?? 0n, time: BigInt(entry.time ?? 0) };
    const advice = treasury ? { treasury: partyOf(formatAddress(hexToBytes(treasury))), ...told } : undefined;
    const ref = /[^0]/.test(entry.ref ?? "") ? entry.ref : undefined;
    const memo = whole.length > 0 ? whole.subarray(0, maxKeptMemo) : undefined;
    const idField = id === entries[i - 1]?.id ? "lastID" : drawnID.test(id) ? "drawnID" : "id";
    const marks = { unproved: entry.memoUnproved, cut: entry.memoCut ?? whole.length > maxKeptMemo };
    const named = Object.keys(
      present({ direct, via, payee, place, [idField]: id, ref, advice, reason, memo, trade, ...marks }),
    ) as (keyof typeof has)[];
    const start = { kind: kinds.findIndex((known) => known === kind) + 1, fields: named.reduce((bits, name) => bits | has[name], 0) };
    return { ...start, ...parties, asset: numberIn(assets, asset), amount, place, id, ref, advised: advice, reason, memo, trade };
  });
  const tables = { addresses: [...addresses.keys()].map(parseAddress), assets: [...assets.keys()] };
  return encode(Packed, { time: BigInt(Math.max(time, 0)), ...tables, rows });
}

/** Reads a record. That of a desk's chain needs the partitions of its account. */
export function decodeMovements(record: Uint8Array, desks: Uint8Array[] = []): Movements {
  const { time, addresses, assets, rows } = decode(Packed, record);
  const dangling = "a movement names an address or an asset that its record lacks";
  const partyOf = (number: number) => {
    const address = (number % 2 ? desks : addresses)[(number - 1) >> 1];
    check(address || number === 0, "malformed", dangling);
    return address ? formatAddress(address) : "";
  };
  let id = "";
  const entries = rows.map((row): Entry => {
    const asset = assets[row.asset];
    check(asset !== undefined, "malformed", dangling);
    id = row.fields & has.lastID ? id : row.id;
    const { fields, ref, advised, reason, trade } = row;
    const memo = row.memo && fields & has.cut ? wholeLetters(row.memo) : row.memo;
    const marks = { direct: (fields & has.direct) > 0, memoUnproved: (fields & has.unproved) > 0, memoCut: (fields & has.cut) > 0 };
    const treasury = advised?.treasury ? bytesToHex(parseAddress(partyOf(advised.treasury))) : "";
    const advice = { treasury, entry: advised?.entry, time: Number(advised?.time ?? 0), reason, memo };
    const optional = present({ id, via: partyOf(row.via), payee: partyOf(row.payee), ref, trade, ...advice, ...marks });
    return { kind: kinds[row.kind - 1] ?? "unknown", party: partyOf(row.party), asset, amount: row.amount, ...optional };
  });
  return { time: Number(time), entries };
}
