// The first release recorded no debts, so only a desk's message takes that money out of a wallet's own balance.
// The conversion vectors hold this file to internal/money.
import { bytesToHex } from "@noble/hashes/utils.js";
import { encode, fromText, list, maxU64, struct, text, toText, u64 } from "../codec.js";
import { recordName, type Edits } from "../register.js";

const carryMemo =
  /^the desk carries over an earlier balance of 0*(\d{1,20})(?:, of which the wallet had not collected 0*(\d{1,20}))?(?:, paid by the notes that end in ([0-9a-f ]+))?$/;

const maxMarks = 256;
/** The latest of the earlier payments that the wallet has consumed and not credited, each by the end of its id. */
const Uncredited = list(struct({ mark: text(16), amount: u64 }), maxMarks);
const uncreditedIn = (edits?: Edits) => edits?.read(recordName("Ou"), Uncredited) ?? [];

export function noteUncredited(edits: Edits, id: Uint8Array, amount: bigint): void {
  const all = [...uncreditedIn(edits), { mark: bytesToHex(id.slice(-8)), amount }];
  edits.set(recordName("Ou"), encode(Uncredited, all.slice(-maxMarks)));
}

/** Holds the sum that such messages and the conversion found missing from the wallet's own balance, since it was on its way to a payee. */
export const shortfallKey = (asset: string): string => recordName("Os", fromText(asset));

/** Returns how much of the wallet's own balance a desk's message says it has taken on. The records tell what was never credited there. */
export function carriedIn(memo: Uint8Array, edits?: Edits): bigint | undefined {
  const [, whole, part = "0", notes = ""] = carryMemo.exec(toText(memo)) ?? [];
  if (whole === undefined) return undefined;
  const [amount, uncollected] = [BigInt(whole), BigInt(part)];
  if (amount > maxU64 || uncollected > maxU64) return undefined;
  const named = uncreditedIn(edits).filter(({ mark }) => notes.includes(mark));
  const never = named.reduce((sum, each) => sum + each.amount, uncollected);
  return amount > never ? amount - never : 0n;
}
