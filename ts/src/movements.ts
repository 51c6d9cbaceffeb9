// The record that a transition keeps of the money that it moved. It does no I/O. docs/encoding.md has its bytes.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, fixed, list, mapped, struct, text, u16, u32, u64, u8, type Codec } from "./codec.js";
import { check } from "./errors.js";
import { Address } from "./format.js";
import { formatAddress, parseAddress } from "./keys.js";

const kinds = ["paid", "received", "refunded", "passed_on", "sent_back", "uncredited", "suspended"] as const;

/** One payment that a transition made, or one note with an amount that it consumed. */
export interface Entry {
  /** "paid" takes from the balance, and "received" and "refunded" add to it. A later release may write kinds that are "unknown" here. */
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
}

/** A transition's entries, and when it was signed, in Unix milliseconds by its writer's clock. */
export interface Movements {
  time: number;
  entries: Entry[];
}

/** The most that a note adds to a record. */
export const maxEntryBytes = 122;

const maxEntries = 8192 + 1024;
const drawnID = /^nrpay1\.([0-9a-f]{32})$/;

/** The bits that say which optional fields a row has. They follow in this order. */
const has = { direct: 1, via: 2, payee: 4, place: 8, id: 16, drawnID: 32, lastID: 64, unknown: 128 };

/** Every amount below 2^39 takes five bytes, since operators see a record's length. */
const Amount = mapped(
  struct({ low: fixed(4), high: u32 }),
  ({ low, high }) => (BigInt(high) << 32n) | low.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n),
  (amount) => ({ low: Uint8Array.from([0n, 8n, 16n, 24n], (shift) => Number((amount >> shift) & 0xffn)), high: Number(amount >> 32n) }),
);

const Start = struct({ kind: u8, fields: u8, party: u16, asset: u16, amount: Amount });
const Place = struct({ number: u64, index: u16 });
const ID = text(256);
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
  id: string;
}

const Row: Codec<Row> = {
  write(out, row) {
    Start.write(out, row);
    if (row.fields & has.via) u16.write(out, row.via);
    if (row.fields & has.payee) u16.write(out, row.payee);
    if (row.fields & has.id) ID.write(out, row.id);
    if (row.fields & has.drawnID) DrawnID.write(out, row.id);
  },
  read(input) {
    const start = Start.read(input);
    check(start.fields < has.unknown, "malformed", "a movement has an unknown field");
    const optional = <T>(field: number, codec: Codec<T>) => (start.fields & field ? codec.read(input) : undefined);
    const [via = 0, payee = 0] = [optional(has.via, u16), optional(has.payee, u16)];
    optional(has.place, Place); // only a desk's total needs it
    const [id = "", drawn] = [optional(has.id, ID), optional(has.drawnID, DrawnID)];
    return { ...start, via, payee, id: drawn ?? id };
  },
};

const Packed = struct({
  time: u64,
  addresses: list(Address, 2 * maxEntries),
  assets: list(text(32), maxEntries),
  rows: list(Row, maxEntries),
});

/** Returns a wallet's record. */
export function encodeMovements({ time, entries }: Movements): Uint8Array {
  const [addresses, assets] = [new Map<string, number>(), new Map<string, number>()];
  const numberIn = (table: Map<string, number>, name: string) => table.get(name) ?? table.set(name, table.size).size - 1;
  const partyOf = (address = "") => (address ? 2 * numberIn(addresses, address) + 2 : 0);
  const rows = entries.map(({ kind, party, asset, amount, id = "", direct, via, payee }, i) => {
    const idField = id === entries[i - 1]?.id ? has.lastID : drawnID.test(id) ? has.drawnID : has.id;
    const fields = (direct ? has.direct : 0) | (via ? has.via : 0) | (payee ? has.payee : 0) | (id ? idField : 0);
    const parties = { party: partyOf(party), via: partyOf(via), payee: partyOf(payee) };
    return { kind: kinds.findIndex((known) => known === kind) + 1, fields, ...parties, asset: numberIn(assets, asset), amount, id };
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
    const optional = Object.entries({ id, direct: (row.fields & has.direct) > 0, via: partyOf(row.via), payee: partyOf(row.payee) });
    const present = Object.fromEntries(optional.filter(([, value]) => value));
    return { kind: kinds[row.kind - 1] ?? "unknown", party: partyOf(row.party), asset, amount: row.amount, ...present };
  });
  return { time: Number(time), entries };
}
