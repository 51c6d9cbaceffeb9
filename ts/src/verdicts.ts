// Reads what a ref was used for, and how that ended, from a wallet's statement. It does no I/O.
// testdata/vectors/outcomes.json holds this client and Go's to the same decisions.
import type { StatementEntry } from "./history.js";
import { saved, type Verdict } from "./outcome.js";
import { reasons, reasonText } from "./slips/reasons.js";

/** A teller's verdict on one order. */
export interface Decision {
  kind: "payment" | "offer" | "take";
  outcome: "saved" | "refused";
  /** The entry that tells of it. */
  entry: StatementEntry;
}

const made: Partial<Record<StatementEntry["kind"], Decision["kind"]>> = { paid: "payment", offered: "offer", gave: "take" };

/** Returns nothing for an entry that is no verdict. */
export function decisionIn(entry: StatementEntry): Decision | undefined {
  const { kind, trade } = entry;
  if (kind === "refused") return { kind: trade ? (trade.taker ? "take" : "offer") : "payment", outcome: "refused", entry };
  return made[kind] && { kind: made[kind], outcome: "saved", entry };
}

/** Returns the verdict on a ref, if one has reached the wallet. A teller gives a second only if a recovery has lost the first. */
export function decisionOn(entries: StatementEntry[], treasury: string, ref: string | undefined): Decision | undefined {
  const named = entries.filter((entry) => entry.treasury === treasury && entry.ref === ref);
  return named.flatMap((entry) => decisionIn(entry) ?? []).at(-1);
}

const noOffer = (why: string): Verdict => ({
  outcome: "refused",
  reason: `${reasonText(reasons.noSuchOffer)}: ${why}`,
  obstacle: "no_offer",
});

export const madeNone = noOffer("this key has made none under that id");

/**
 * Returns what a cancel by id comes to. The teller has found no open offer, and has closed the ref if that had no verdict.
 * With `unused`, only a cancel has bound the id.
 */
export function cancelAfter(decision: Decision | undefined, unused = false): Verdict {
  if (decision?.outcome !== "saved") return unused ? madeNone : saved;
  return decision.kind === "offer" ? saved : noOffer("the id is that of a take or a payment, which stands");
}
