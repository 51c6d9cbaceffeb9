// A chain's register: all that its writer must remember besides balances. docs/internals/encoding.md lists the records.
import { equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { bool, decode, fixed, fromText, list, struct, text, trailing, u64, type Codec, type Of } from "./codec.js";
import { Address, NoteID } from "./format.js";
import type { Edit, StateChange } from "./ledger.js";

export const maxSenders = 1024;

/** Whom a chain credits, besides the desks of the trusted accounts. */
export const Policy = struct({ anyone: bool, senders: list(Address, maxSenders), label: trailing(text(32)) });
export type Policy = Of<typeof Policy>;

/** A payout, with the transition that made it. */
const PastPayout = struct({ key: fixed(16), terms: fixed(16), note: NoteID, number: u64 });
export const PastPayouts = list(PastPayout, 4096);

/** Returns a record's key, in hexadecimal. */
export const recordName = (table: string, ...fields: Uint8Array[]): string => bytesToHex(concatBytes(fromText(table), ...fields));
const place = (number: bigint, index: number) => [numberToBytesBE(number, 8), numberToBytesBE(index, 2)];

/** How much of a payment has come back. An outsider may return a part. */
export const CameBack = struct({ asset: text(32), amount: u64 });

export const records = {
  policy: recordName("p"),
  removed: (signer: Uint8Array) => recordName("x", signer),
  schedule: recordName("c"),
  /** The earlier payouts in a snapshot, which are not kept as a record. */
  payouts: recordName("i"),
  /** An earlier release's payment has come back. */
  returned: (number: bigint, index: number) => recordName("r", ...place(number, index)),
  cameBack: (ref: Uint8Array) => recordName("r", ...place(0n, 0), ref),
  /** Anyone can say that it did not credit a direct note, so the key names who did. */
  declined: (recipient: Uint8Array, note: Uint8Array) => recordName("r", ...place(0n, 0), recipient.subarray(0, 16), note),
};

/** The records and the payouts of a chain, up to a transition. It is plain data, so that a store can keep it. */
export interface Register {
  number: bigint;
  /** Of that transition. A register that has taken in none has no hash, and no records. */
  hash?: Uint8Array;
  records: Map<string, Uint8Array>;
  /** By the digest of their idempotency key, in hexadecimal. */
  payouts: Map<string, Of<typeof PastPayout>>;
}

export const emptyRegister = (): Register => ({ number: 0n, records: new Map(), payouts: new Map() });

/** Returns a stored register, unless it is of a release that kept no hash. The chain then tells it again. */
export function usable(stored: Register | undefined): Register {
  return stored?.hash ? stored : emptyRegister();
}

/** Reports whether a register is that of this very transition. A number is not enough: a recovery can give it to another. */
export function endsAt(register: Register, number: bigint, hash: Uint8Array): boolean {
  return register.number === number && (!register.hash || equalBytes(register.hash, hash));
}

/** Takes in a transition's change, if that is the register's next. */
export function applyChange(register: Register, number: bigint, { payouts, edits = [] }: StateChange): void {
  if (number !== register.number + 1n) return;
  for (const payout of payouts) register.payouts.set(bytesToHex(payout.key), { ...payout, number });
  for (const { key, value } of edits) {
    if (bytesToHex(key) === records.payouts) {
      for (const payout of decode(PastPayouts, value)) register.payouts.set(bytesToHex(payout.key), payout);
    } else if (value.length > 0) register.records.set(bytesToHex(key), value);
    else register.records.delete(bytesToHex(key));
  }
  register.number = number;
}

/** One transition's edits, over the register as the transitions before it leave it. */
export class Edits {
  /** About how many bytes they add to the change. */
  size = 0;
  readonly #values = new Map<string, Uint8Array>();

  constructor(private readonly register: Register) {}

  /** A missing record is empty. */
  get(key: string): Uint8Array {
    return this.#values.get(key) ?? this.register.records.get(key) ?? new Uint8Array();
  }

  has(key: string): boolean {
    return this.#values.has(key);
  }

  read<T>(key: string, codec: Codec<T>): T | undefined {
    const value = this.get(key);
    return value.length > 0 ? decode(codec, value) : undefined;
  }

  /** With no value, it deletes the record. */
  set(key: string, value: Uint8Array = new Uint8Array()): void {
    this.size += value.length - (this.#values.get(key)?.length ?? -key.length);
    this.#values.set(key, value);
  }

  /** Lists the keys that earlier transitions have left in a table. */
  keys(table: string): string[] {
    const prefix = recordName(table);
    return [...this.register.records.keys()].filter((key) => key.startsWith(prefix));
  }

  list(): Edit[] {
    return [...this.#values].map(([key, value]) => ({ key: hexToBytes(key), value }));
  }
}
