// Before there were tellers, a wallet counted what desks owed it in its own balance, and recorded each desk's share.
// Each desk sweeps those debts to the wallet's teller. The conversion vectors hold this file to internal/money.
import { equalBytes } from "@noble/curves/utils.js";
import { encode, fromText, list, struct, text, u64, type Of } from "../codec.js";
import { Address } from "../format.js";
import type { Line } from "../heirs.js";
import type { Balances } from "../ledger.js";
import { recordName, type Edits } from "../register.js";
import { events, Sum, type Advice } from "../slips/slip.js";
import { shortfallKey } from "./carry.js";

const maxDesks = 1024;
const maxDues = 256;

/** One record holds 64 bits of each share, and another whatever passes that. */
export const Backing = list(struct({ desk: Address, amount: u64 }), maxDesks);
const Excess = list(struct({ desk: Address, amount: Sum }), maxDesks);

/** The shares that their desks are not known to have swept. They are only shown. */
const Dues = list(struct({ desk: Address, asset: text(32), amount: Sum }), maxDues);
export type Dues = Of<typeof Dues>;

export type FindLine = (desk: Uint8Array) => Promise<Line>;

export const duesIn = (edits: Edits): Dues => edits.read(recordName("O"), Dues) ?? [];

function setDues(edits: Edits, dues: Dues): void {
  const record = dues.length > 0 ? encode(Dues, dues.slice(0, maxDues)) : new Uint8Array();
  if (!equalBytes(record, edits.get(recordName("O")))) edits.set(recordName("O"), record);
}

/** Puts each due under the desk that has that debt now, or that was abandoned with it. */
function followed(dues: Dues, lineOf: FindLine): Promise<(Dues[number] & { open: boolean })[]> {
  const follow = async (due: Dues[number]) => {
    const { open, heirs } = await lineOf(due.desk);
    return { ...due, desk: heirs.at(-1) ?? due.desk, open };
  };
  return Promise.all(dues.map(follow));
}

/** Is present once the key's own balance is known to hold no share. */
export const recountedKey = recordName("Or");

export const beyond = (a: bigint, b: bigint): bigint => (a > b ? a - b : 0n);

export function addShortfall(edits: Edits, asset: string, amount: bigint): void {
  if (amount > 0n) edits.set(shortfallKey(asset), encode(Sum, (edits.read(shortfallKey(asset), Sum) ?? 0n) + amount));
}

/** Takes money that moves to a teller out of the own balance. What that lacks is a shortfall, but for a part that may never have been there. */
export function lowerOwn(edits: Edits, balances: Balances, asset: string, less: bigint, unsure = 0n): void {
  const held = balances.get(asset);
  addShortfall(edits, asset, less - (held ?? 0n) - unsure);
  if (held !== undefined) balances.set(asset, beyond(held, less));
}

/** Also returns their sum, and the part of that which a carry-over may have counted twice. */
export function sharesOf(edits: Edits, asset: string): { shares: Dues; sum: bigint; unsure: bigint } {
  const read = (table: string, codec: typeof Backing) => edits.read(recordName(table, fromText(asset)), codec) ?? [];
  const sumOf = (all: { amount: bigint }[]) => all.reduce((sum, { amount }) => sum + amount, 0n);
  const shares = [...read("e", Excess), ...read("b", Backing)].map((share) => ({ ...share, asset }));
  return { shares, sum: sumOf(shares), unsure: sumOf(read("d", Backing)) };
}

/** Takes the shares out of the key's own balances, in place. No desk takes that money from there. */
export async function convert(edits: Edits, balances: Balances, lineOf: FindLine): Promise<void> {
  const moving = [...balances.keys()].flatMap((asset) => {
    const { shares, sum, unsure } = sharesOf(edits, asset);
    for (const record of ["e", "b", "d"].map((table) => recordName(table, fromText(asset))))
      if (edits.get(record).length > 0) edits.set(record);
    lowerOwn(edits, balances, asset, sum, unsure);
    return shares;
  });
  if (moving.length > 0) edits.set(recountedKey, Uint8Array.of(1));
  setDues(edits, [...duesIn(edits), ...(await followed(moving, lineOf))]);
}

/** Adds the dues of those shares whose desks were abandoned, unless they are listed. */
export async function restoreAbandoned(edits: Edits, shares: Dues, lineOf: FindLine): Promise<void> {
  const listed = duesIn(edits);
  const isListed = ({ desk, asset }: Dues[number]) => listed.some((due) => due.asset === asset && equalBytes(due.desk, desk));
  setDues(edits, [...listed, ...(await followed(shares, lineOf)).filter((due) => !due.open && !isListed(due))]);
}

/** Moves the dues of desks that have left to their heirs. It returns the desks that were abandoned. */
export async function followDues(edits: Edits, lineOf: FindLine): Promise<Uint8Array[]> {
  const dues = await followed(duesIn(edits), lineOf);
  setDues(edits, dues);
  return dues.filter(({ open }) => !open).map(({ desk }) => desk);
}

/** Forgets the dues that an advice shows to be swept. */
export function strikeDues(edits: Edits, { event, desks = [], moved }: Advice): void {
  const swept = event === events.swept ? moved : undefined;
  const isSwept = ({ desk, asset }: Dues[number]) =>
    desks.some((named) => equalBytes(named, desk)) || (swept?.asset === asset && equalBytes(swept.party, desk));
  const left = duesIn(edits).filter((due) => !isSwept(due));
  setDues(edits, left);
}
