// The first release recorded no debts, so only a desk's message takes that money out of a wallet's own balance.
// The conversion vectors hold this file to internal/money.
import { bytesToHex } from "@noble/hashes/utils.js";
import { encode, fromText, list, maxU64, struct, text, toText, u64 } from "../codec.js";
import { recordName, type Edits } from "../register.js";
import { Sum } from "../slips/slip.js";

const carryMemo =
  /^the desk carries over an earlier balance of 0*(\d{1,20})(?:, of which the wallet had not collected 0*(\d{1,20}))?(?:, paid by the notes that end in ([0-9a-f ]+))?$/;

/** With the end of its id after this, the amount of an earlier payment that the wallet has consumed and not credited. */
const uncreditedKey = (mark = ""): string => recordName("Ou", fromText(mark));
/** The latest of those, as the sixth release kept them under the key alone. */
const Listed = list(struct({ mark: text(16), amount: u64 }), 256);

export function noteUncredited(edits: Edits, id: Uint8Array, amount: bigint): void {
  edits.set(uncreditedKey(bytesToHex(id.slice(-8))), encode(Sum, amount));
}

/** Holds the sum that such messages and the conversion found missing from the wallet's own balance, since it was on its way to a payee. */
export const shortfallKey = (asset: string): string => recordName("Os", fromText(asset));

/** Returns how much of the wallet's own balance a desk's message says it has taken on. The records tell what was never credited there. */
export function carriedIn(memo: Uint8Array, edits?: Edits): bigint | undefined {
  const [, whole, part = "0", notes = ""] = carryMemo.exec(toText(memo)) ?? [];
  if (whole === undefined) return undefined;
  const [amount, uncollected] = [BigInt(whole), BigInt(part)];
  if (amount > maxU64 || uncollected > maxU64) return undefined;
  const marks = new Set(notes.split(" ").filter(Boolean));
  const listed = (edits?.read(uncreditedKey(), Listed) ?? []).filter(({ mark }) => marks.has(mark));
  let never = listed.reduce((sum, each) => sum + each.amount, uncollected);
  for (const mark of marks) never += edits?.read(uncreditedKey(mark), Sum) ?? 0n;
  return amount > never ? amount - never : 0n;
}
