// A wallet's record of the desks that owe it an asset. One record holds 64 bits of each debt, and another whatever passes that.
import { equalBytes } from "@noble/curves/utils.js";
import { least, total } from "./choose.js";
import { encode, list, maxU64, struct, u64 } from "./codec.js";
import { Address } from "./format.js";
import { Backing, maxDesks, records, type Edits } from "./register.js";

const Excess = list(struct({ desk: Address, low: u64, high: u64 }), maxDesks);

/** Adds to a desk's share in place, and returns that share. A desk that is one too many gets none. */
export function addShare(backing: Backing, desk: Uint8Array, amount: bigint): Backing[number] | undefined {
  let share = backing.find((share) => equalBytes(share.desk, desk));
  if (!share && backing.length < maxDesks) backing.push((share = { desk, amount: 0n }));
  if (share) share.amount += amount;
  return share;
}

export function readBacking(edits: Edits, asset: string): Backing {
  const backing = edits.read(records.backing(asset), Backing) ?? [];
  for (const { desk, low, high } of edits.read(records.excess(asset), Excess) ?? []) addShare(backing, desk, (high << 64n) | low);
  return backing;
}

export function writeBacking(edits: Edits, asset: string, backing: Backing): void {
  const shares = backing.filter(({ amount }) => amount > 0n).map(({ desk, amount }) => ({ desk, amount: least(amount, maxU64) }));
  edits.set(records.backing(asset), shares.length > 0 ? encode(Backing, shares) : undefined);
  const excess = backing
    .filter(({ amount }) => amount > maxU64)
    .map(({ desk, amount }) => ({ desk, low: (amount - maxU64) & maxU64, high: (amount - maxU64) >> 64n }));
  if (excess.length > 0) edits.set(records.excess(asset), encode(Excess, excess));
  else if (edits.get(records.excess(asset)).length > 0) edits.set(records.excess(asset));
}

/** A wallet cannot tell which release made a payment. So it records the share that a desk's carried debt may overlap. */
export function recordOverlap(edits: Edits, asset: string, desk: Uint8Array): void {
  const amount = least(maxU64, total(readBacking(edits, asset).filter((share) => equalBytes(share.desk, desk))));
  const others = (edits.read(records.overlap(asset), Backing) ?? []).filter((share) => !equalBytes(share.desk, desk));
  if (amount > 0n && others.length < maxDesks) edits.set(records.overlap(asset), encode(Backing, [...others, { desk, amount }]));
}

/** Returns those amounts, if the shares add up to more than the wallet holds. None is more than that surplus. */
export function readOverlaps(edits: Edits, asset: string, held = 0n): Backing {
  const overlaps = edits.read(records.overlap(asset), Backing);
  const surplus = overlaps ? total(readBacking(edits, asset)) - held : 0n;
  return overlaps && surplus > 0n ? overlaps.map(({ desk, amount }) => ({ desk, amount: least(amount, surplus) })) : [];
}
