// Before there were tellers, a wallet counted what desks owed it in its own balance, and recorded each desk's share.
// Each desk sweeps those debts to the wallet's teller. The conversion vectors hold this file to internal/money.
import { equalBytes } from "@noble/curves/utils.js";
import { encode, fromText, list, struct, text, u64, type Of } from "../codec.js";
import { Address } from "../format.js";
import type { Line } from "../heirs.js";
import type { Balances } from "../ledger.js";
import { recordName, type Edits } from "../register.js";
import { events, Sum, type Advice } from "../slips/slip.js";

const maxDesks = 1024;
const maxDues = 256;

/** One record holds 64 bits of each share, and another whatever passes that. */
export const Backing = list(struct({ desk: Address, amount: u64 }), maxDesks);
const Excess = list(struct({ desk: Address, amount: Sum }), maxDesks);

/** The shares that their desks are not known to have swept. They are only shown. */
const Dues = list(struct({ desk: Address, asset: text(32), amount: Sum }), maxDues);
export type Dues = Of<typeof Dues>;

type FindLine = (desk: Uint8Array) => Promise<Line>;

export const duesIn = (edits: Edits): Dues => edits.read(recordName("O"), Dues) ?? [];

function setDues(edits: Edits, dues: Dues): void {
  const record = dues.length > 0 ? encode(Dues, dues.slice(0, maxDues)) : new Uint8Array();
  if (!equalBytes(record, edits.get(recordName("O")))) edits.set(recordName("O"), record);
}

/** Puts each due under the desk that has that debt now. Nobody has that of an abandoned desk. */
async function followed(dues: Dues, lineOf: FindLine): Promise<Dues> {
  const lines = await Promise.all(dues.map(async (due) => ({ due, ...(await lineOf(due.desk)) })));
  return lines.filter(({ open }) => open).map(({ due, heirs }) => ({ ...due, desk: heirs.at(-1) ?? due.desk }));
}

export function debitAtMost(balances: Balances, asset: string, amount: bigint): void {
  const held = balances.get(asset);
  if (held !== undefined) balances.set(asset, held > amount ? held - amount : 0n);
}

/** Takes the shares out of the key's own balances, in place. That of a desk which was abandoned stays. */
export async function convert(edits: Edits, balances: Balances, lineOf: FindLine): Promise<void> {
  const shares = [...balances.keys()].flatMap((asset) => {
    const [excess, backing, overlap] = [
      recordName("e", fromText(asset)),
      recordName("b", fromText(asset)),
      recordName("d", fromText(asset)),
    ];
    const owed = [...(edits.read(excess, Excess) ?? []), ...(edits.read(backing, Backing) ?? [])];
    for (const record of [excess, backing, overlap]) if (edits.get(record).length > 0) edits.set(record);
    return owed.map((share) => ({ ...share, asset }));
  });
  const [before, moving] = [duesIn(edits), await followed(shares, lineOf)];
  for (const { asset, amount } of moving) debitAtMost(balances, asset, amount);
  setDues(edits, [...before, ...moving]);
}

/** Moves the dues of desks that have left to their heirs. */
export async function followDues(edits: Edits, lineOf: FindLine): Promise<void> {
  setDues(edits, await followed(duesIn(edits), lineOf));
}

/** Forgets the dues that an advice shows to be swept. */
export function strikeDues(edits: Edits, { event, desks = [], moved }: Advice): void {
  const swept = event === events.swept ? moved : undefined;
  const isSwept = ({ desk, asset }: Dues[number]) =>
    desks.some((named) => equalBytes(named, desk)) || (swept?.asset === asset && equalBytes(swept.party, desk));
  const left = duesIn(edits).filter((due) => !isSwept(due));
  setDues(edits, left);
}
