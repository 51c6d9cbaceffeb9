// Finds the earlier payments that a new one may repeat by mistake.
import type { Payment } from "../src/index.js";
import { isSettling, paymentsOf } from "./activity.js";
import type { Session } from "./session.js";
import { when } from "./words.js";

/** A like payment within this time is pointed out. */
const lookBackMs = 24 * 3600_000;

export interface Repeats {
  count: number;
  /** About the latest of them. It is empty if there is none. */
  warning: string;
}

/** It throws if a like payment may still go through. A direct note is like other direct notes only. */
export function repeatsOf(session: Session, { to, asset, amount }: Payment, direct: boolean): Repeats {
  const alike = paymentsOf(session.activity).filter(
    (sent) => sent.to === to && sent.asset === asset && sent.amount === amount && sent.direct === direct,
  );
  if (alike.some(isSettling)) throw new Error("The same payment is still being confirmed. Wait for that one.");

  const deed = direct ? "sent this address a direct note of" : "paid this address";
  const here = alike
    .filter((sent) => sent.outcome !== "refused" && sent.cameBack < amount)
    .map(({ time, outcome }) => ({
      time,
      warning: `You ${outcome === "saved" ? "already" : "may have"} ${deed} the same amount, on ${when(time)}.`,
    }));
  // The chain does not say whom another device paid, so the amount alone must do.
  const elsewhere = session.elsewhere
    .filter(({ changes, cameBack }) => !direct && cameBack !== "all" && changes.get(asset) === -amount)
    .flatMap(({ payments }) => payments)
    .map(({ time }) => ({ time, warning: `This wallet already paid the same amount from another page or device, on ${when(time)}.` }));
  const recent = [...here, ...elsewhere].filter(({ time }) => Date.now() - time < lookBackMs).sort((a, b) => b.time - a.time);
  return { count: recent.length, warning: recent[0]?.warning ?? "" };
}
