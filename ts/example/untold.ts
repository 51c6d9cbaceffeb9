// A balance can change with no row, as when a desk hands over a payment that was never collected. A note that only claims so proves nothing.
import type { Holdings } from "../src/index.js";
import { effectOf, type Entry } from "./activity.js";

/** How much of each asset no row explains. */
export type Untold = [asset: string, change: bigint][];

export const untoldTitle = "The balance changed with no payment on record";

/** Only what is saved counts, so that the columns add up to the balance. */
export const changeOf = (entry: Entry): bigint => (entry.outcome === "saved" ? effectOf(entry) : 0n);

/** Names the state of the chain and the accounts. */
export const versionOf = ({ number, accounts }: Holdings): string => [number, ...accounts.map(({ changes }) => changes)].join();

/**
 * Returns what the balance of each asset has beyond some entries, which were read between two looks at it.
 * It returns nothing unless those agree, are current, and leave out no treasury.
 */
export function untoldChanges(before: Holdings | undefined, entries: Entry[], after: Holdings | undefined): Untold | undefined {
  if (!before || !after || before.mayBeOld || after.mayBeOld || versionOf(before) !== versionOf(after)) return undefined;
  if (before.unlisted || after.unlisted) return undefined;
  if (after.accounts.length === 0) return []; // only tellers leave changes untold
  const untold = new Map(after.balances);
  for (const entry of entries) untold.set(entry.asset, (untold.get(entry.asset) ?? 0n) - changeOf(entry));
  return [...untold].filter(([, change]) => change !== 0n);
}
