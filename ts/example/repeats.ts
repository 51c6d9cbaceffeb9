// Finds the earlier payments that a new one may repeat by mistake.
import type { Payment } from "../src/index.js";
import { isLike, isSettling, paymentsOf } from "./activity.js";
import { networkNow } from "./clock.js";
import type { Session } from "./session.js";
import { when } from "./words.js";

/** A like payment within this time is pointed out. */
const lookBackMs = 24 * 3600_000;

export const stillSettling = "The same payment is still being confirmed. Wait for that one.";

export interface Repeats {
  count: number;
  /** About the latest of them. It is empty if there is none. */
  warning: string;
}

/** It throws if a like payment may still go through. */
export function repeatsOf(session: Session, payment: Payment, direct: boolean): Repeats {
  const alike = paymentsOf(session.activity).filter((sent) => isLike(sent, payment, direct));
  if (alike.some(isSettling)) throw new Error(stillSettling);

  const deed = direct ? "sent this address a direct note of" : "paid this address";
  const recent = alike
    .filter(({ outcome, cameBack, time }) => outcome !== "refused" && cameBack !== "all" && networkNow() - time < lookBackMs)
    .sort((a, b) => b.time - a.time);
  const [last] = recent;
  if (!last) return { count: 0, warning: "" };
  const [surely, where] = [last.outcome === "saved" ? "already" : "may have", last.elsewhere ? " from another page or device" : ""];
  return { count: recent.length, warning: `You ${surely} ${deed} the same amount${where}, on ${when(last.time)}.` };
}
