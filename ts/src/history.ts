// What a wallet's chain remembers of its past, whichever device wrote it. It has no memo.
import { bytesToNumberBE, equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { zeroHash, type Header } from "./format.js";
import type { Key } from "./keys.js";
import { advance, isPaid, openChange, type Balances, type Edit } from "./ledger.js";
import { decodeMovements, type Entry } from "./movements.js";
import type { Network } from "./network.js";
import { records, tagBytes } from "./register.js";
import { saltBytes, timeOf } from "./seal.js";

/** One transition of the chain. */
export interface Movement {
  number: bigint;
  /** When it was signed, in Unix milliseconds by the clock of the device that wrote it. Earlier releases did not record that. */
  time?: number;
  /** Its payments, and the notes with an amount that it consumed. Earlier releases did not record those either. */
  entries?: Entry[];
  /** What it added to each balance that it changed. A debit is negative. */
  changes: Balances;
  /** Its payments, each by its first note. The time is in Unix milliseconds, by the payer's clock. */
  payments: { noteID: string; time: number }[];
  /** How many notes those payments took. */
  notesPaid: number;
  /** The notes that came back, each by its transition and its place there. A snapshot repeats the earlier ones. */
  returned: { number: bigint; index: number }[];
}

/** Reads the transitions after one number, up to another that the chain has reached. */
export async function readHistory(net: Network, key: Key, chain: Chain, after: bigint, upTo: bigint): Promise<Movement[]> {
  const balances: Balances = after > 0n ? (await chain.head(after)).balances : new Map<string, bigint>();
  const movements = [];
  for await (const step of chain.steps(after + 1n, upTo)) {
    const before = new Map(balances);
    const change = openChange(net, key, step);
    advance(balances, step.header, change);
    const payments = change.payouts.filter(isPaid).map(({ note }) => ({ noteID: bytesToHex(note), time: timeOf(note) }));
    movements.push({
      number: step.header.number,
      changes: difference(before, balances),
      payments,
      ...(change.movements && isWallet(step.header) ? decodeMovements(change.movements) : {}),
      ...returnsIn(step.header.number, change.edits ?? []),
    });
  }
  return movements;
}

/** A desk's record names its colleagues by number, and only its own program knows those. */
const isWallet = ({ account }: Header) => equalBytes(account, zeroHash);

function returnsIn(number: bigint, edits: Edit[]): Pick<Movement, "notesPaid" | "returned"> {
  const tags = edits.find(({ key }) => bytesToHex(key) === records.tags(number))?.value.subarray(0, -saltBytes) ?? new Uint8Array();
  return {
    notesPaid: tags.filter((byte, i) => i % tagBytes === 0 && byte !== 0).length,
    returned: edits.flatMap(({ key }) => {
      const place = { number: bytesToNumberBE(key.subarray(1, 9)), index: Number(bytesToNumberBE(key.subarray(9, 11))) };
      return bytesToHex(key) === records.returned(place.number, place.index) ? [place] : [];
    }),
  };
}

function difference(before: Balances, after: Balances): Balances {
  const assets = new Set([...before.keys(), ...after.keys()]);
  const changes = [...assets].map((asset) => [asset, (after.get(asset) ?? 0n) - (before.get(asset) ?? 0n)] as const);
  return new Map(changes.filter(([, change]) => change !== 0n));
}
