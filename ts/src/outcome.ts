import { NotHeeded, TellerSilent, Unanswered } from "./request.js";
import { Rejected, type FailureClass } from "./errors.js";
import { reasons } from "./slips/reasons.js";
import { Reason } from "./wire.js";

/**
 * How a write ended. Saved: a majority has it, and the proof was verified. Refused: it will never take effect, from any device.
 * In doubt: it takes effect whole or not at all, and repeating it is safe and settles the matter.
 */
export type Outcome = "saved" | "refused" | "in_doubt";

/** What kept a write from being saved: the operators' or the teller's answer, another device's write, or a rule that it breaks. */
export type Obstacle =
  | "busy"
  | "denied"
  | "recipient_full"
  | "recipient_left"
  | "disks_full"
  | "refused_before"
  | "no_answer"
  | "teller_silent"
  | "expired"
  | "claimed"
  | "too_soon"
  | "frozen"
  | "replaced_key"
  | "other_words"
  | "over_limit"
  | "rival"
  | "interrupted"
  | "unreconciled"
  | "no_offer"
  | "other_assets"
  | "other_taker"
  | "below_least"
  | "over_offer"
  | "only_whole"
  | "cancelled"
  | "offer_over"
  | "many_offers"
  | FailureClass;

export function obstacleOf(error: Unanswered | Rejected): Obstacle {
  if (error instanceof Rejected) return error.failure;
  if (error instanceof TellerSilent) return "teller_silent";
  if (error instanceof NotHeeded) return error.reason === reasons.replacedKey ? "replaced_key" : "other_words";
  if (error.busy) return "busy";
  switch (error.problem?.reason) {
    case Reason.denied:
      return "denied";
    case Reason.mailboxFull:
    case Reason.recipientFull:
      return "recipient_full";
    case Reason.closed:
      return "recipient_left";
    case Reason.diskFull:
      return "disks_full";
    case Reason.fenced:
      return "rival";
    case Reason.invalid:
      return "malformed";
    default:
      return "no_answer";
  }
}

export interface Verdict {
  outcome: Outcome;
  /** Why it is not saved. */
  reason?: string | undefined;
  /** The same, for a program. */
  obstacle?: Obstacle | undefined;
}

export const saved: Verdict = { outcome: "saved", reason: undefined, obstacle: undefined };
export const unproved: Verdict = { outcome: "in_doubt", reason: "no proof has come for it" };

export const refusedBefore: Verdict = {
  outcome: "refused",
  reason: "this id was refused, and a new try needs a new one",
  obstacle: "refused_before",
};

/** The verdict on a write that failed. It is refused only if no attempt, now or `earlier`, may have been admitted. */
export function failed(error: unknown, earlier: boolean): Verdict {
  if (!(error instanceof Unanswered || error instanceof Rejected)) throw error;
  const doubt = earlier || (error instanceof Unanswered && error.doubt);
  return { outcome: doubt ? "in_doubt" : "refused", reason: error.message, obstacle: obstacleOf(error) };
}

/** The verdict on a write that failed before it was ever sent. */
export const unsent = (error: unknown): Verdict => ({ ...failed(error, false), outcome: "refused" });
