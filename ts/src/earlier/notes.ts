// Notes never expire, so outputs from before there were tellers go on arriving. Each is read as the slip that says the same.
// But a desk's payment made a debt, unless it was a payout. That debt is the money, so the payment is never credited.
import { equalBytes } from "@noble/curves/utils.js";
import { bytes, clip, struct, text, toText, u64, type Of } from "../codec.js";
import { Address, isOfAccount, type Stamp } from "../format.js";
import type { AskStanding } from "../heirs.js";
import { parseAddress, usable } from "../keys.js";
import { Route } from "../route.js";
import { maxMemo, validAsset, type Content } from "../seal.js";
import type { Arrival } from "../slips/book.js";
import { reasons } from "../slips/reasons.js";
import { maxWords, why, type Payment, type SlipOf } from "../slips/slip.js";

export type Meaning =
  | { is: "nothing"; reason: number }
  | { is: "message" | "owed" | "request to pass on" }
  | { is: "transfer"; payment: Payment }
  | { is: "return"; payment: Payment; reason: number }
  | { is: "bounced return"; slip: SlipOf<"return"> };

type Said = Omit<Content, "from">;

/** Describes the payment that a note is, or is about. If a desk passed it on, its payer is the wallet. */
function paymentOf({ asset, amount, route }: Said, by: Uint8Array, payee: Uint8Array, note: Uint8Array): Payment {
  return { payer: route.for?.partition ?? by, payee, ref: (route.for?.note ?? note).slice(0, 16), asset, amount };
}

/** Returns the key for which a return speaks. An heir named the desk that had left in its memo. */
function returnerOf({ memo }: Said, signer: Uint8Array): Uint8Array {
  try {
    return parseAddress(/^in place of desk (\w+)(: |$)/.exec(toText(memo))?.[1] ?? "");
  } catch {
    return signer; // it names no address
  }
}

export function meaningOf(self: Uint8Array, note: Arrival, stamp: Stamp, plain: Content): Meaning {
  const { returns, passTo, payout } = plain.route;
  const nothing = (reason: number): Meaning => ({ is: "nothing", reason });
  const owed = isOfAccount(stamp) && !payout;
  if (returns?.number === 0n || (plain.amount === 0n && note.paid)) return nothing(reasons.none);
  if (plain.amount === 0n) return { is: "message" };
  if (passTo) return returns || note.paid ? nothing(reasons.atHome) : { is: "request to pass on" };
  if (note.paid && isOfAccount(note.paid)) return nothing(reasons.neverPaid);
  if (note.paid && returns) {
    if (!equalBytes(returns.partition, note.from)) return nothing(reasons.noHeir);
    if (owed) return nothing(reasons.atHome);
    const payment = paymentOf(plain, note.from, returnerOf(plain, self), returns.note);
    return {
      is: "bounced return",
      slip: { type: "return", treasury: stamp.account, by: note.from, payment, why: why(reasons.turnedDown) },
    };
  }
  if (note.paid || returns) {
    const reason = note.paid ? reasons.payeeLeft : reasons.turnedDown;
    return note.tagged ? { is: "return", payment: paymentOf(plain, self, note.from, note.id), reason } : nothing(reasons.neverPaid);
  }
  return owed ? { is: "owed" } : { is: "transfer", payment: paymentOf(plain, note.from, self, note.id) };
}

/** The table of the returns that an earlier release held back, and their form. */
export const heldTable = "h";
export const HeldReturn = struct({ to: Address, asset: text(32), amount: u64, memo: bytes(maxMemo), route: Route });

/** Returns the slip to send in place of such a return. If a debt stands for that money, there is none. */
export async function slipFor(self: Uint8Array, held: Of<typeof HeldReturn>, standing: AskStanding) {
  const { to, asset, amount, memo, route } = held;
  const { returns } = route;
  if (!returns || route.passTo || amount === 0n || !validAsset(asset, amount) || !usable(to)) return undefined;
  const said = { reason: reasons.turnedDown, words: clip(memo, maxWords) };
  if (returns.number === 0n) return { type: "declined", note: returns.note, asset, amount, why: said } as const;
  const payer = await standing(returns.partition);
  if (isOfAccount(payer) && !route.payout) return undefined;
  const payment = paymentOf(held, returns.partition, returnerOf(held, self), returns.note);
  return { type: "return", treasury: payer.account, by: returns.partition, payment, why: said } as const;
}
