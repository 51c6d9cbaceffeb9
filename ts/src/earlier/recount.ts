// The fifth release's conversion left an abandoned desk's share in a wallet's own balance, and forgot any shortfall.
// It deleted the shares, but the chain still has them. So such a wallet reads its chain once, and takes out the rest.
import { bytesToHex } from "@noble/hashes/utils.js";
import { fromText } from "../codec.js";
import type { Header } from "../format.js";
import { advance, type Balances, type StateChange } from "../ledger.js";
import { decodeMovements, type Entry } from "../movements.js";
import { applyChange, Edits, emptyRegister, recordName } from "../register.js";
import { addShortfall, beyond, convert, lowerOwn, recountedKey, restoreAbandoned, sharesOf, type Dues, type FindLine } from "./shares.js";

/** Reads a chain from its start, up to the transition that the balances are of. */
export type ReadPast = () => AsyncIterable<{ header: Header; change: StateChange }>;

/** What that conversion failed to take of one asset's shares. */
interface Remnant {
  shares: Dues;
  /** The balance had it then. */
  kept: bigint;
  /** It was on its way to a payee. */
  short: bigint;
  /** All that has come back to the balance since. */
  refunded: bigint;
}

const backingKey = (asset: string) => recordName("b", fromText(asset));
const signed = ({ kind, amount }: Entry) => (kind === "paid" ? -amount : kind === "received" || kind === "refunded" ? amount : 0n);

async function findRemnants(past: ReadPast): Promise<Map<string, Remnant>> {
  const [found, register, balances] = [new Map<string, Remnant>(), emptyRegister(), new Map<string, bigint>()];
  for await (const { header, change } of past()) {
    const before = new Map(balances);
    advance(balances, header, change);
    const own = change.movements && decodeMovements(change.movements).entries.filter(({ treasury }) => !treasury);
    const deleted = new Set(change.edits?.filter(({ value }) => value.length === 0).map(({ key }) => bytesToHex(key)));
    for (const [asset, held] of before) {
      if (!own || !deleted.has(backingKey(asset))) continue;
      // The conversion took whatever the movements do not explain.
      const taken = own.reduce((sum, entry) => (entry.asset === asset ? sum + signed(entry) : sum), held - (balances.get(asset) ?? 0n));
      const { shares, sum, unsure } = sharesOf(new Edits(register), asset);
      found.set(asset, {
        shares,
        kept: taken < 0n ? 0n : beyond(sum - beyond(sum, held), taken),
        short: beyond(sum, held + unsure),
        refunded: 0n,
      });
    }
    for (const { kind, asset, amount } of own ?? []) {
      const remnant = found.get(asset);
      if (remnant && kind === "refunded") remnant.refunded += amount;
    }
    applyChange(register, header.number, change);
    const isUnconverted = [...balances.keys()].some((asset) => register.records.has(backingKey(asset)));
    if (own && !isUnconverted && [...found.values()].every(({ short, refunded }) => refunded >= short)) break;
  }
  return found;
}

/** Converts a wallet's own balances, in place, or takes out what the fifth release left there. */
export async function takeOutShares(edits: Edits, balances: Balances, lineOf: FindLine, past: ReadPast | undefined): Promise<void> {
  await convert(edits, balances, lineOf);
  if (!past || edits.get(recountedKey).length > 0 || ![...balances.values()].some(Boolean)) return;
  if (edits.keys("a").length + edits.keys("t").length === 0) return; // only earlier releases wrote those
  for (const [asset, { shares, kept, short, refunded }] of await findRemnants(past)) {
    lowerOwn(edits, balances, asset, kept + short - beyond(short, refunded));
    addShortfall(edits, asset, short - refunded);
    if (kept > 0n) await restoreAbandoned(edits, shares, lineOf);
  }
  edits.set(recountedKey, Uint8Array.of(1));
}
