// Decides how long a user's Confirm lets the page go on sending a payment.
import type { Deal, Sent } from "../src/index.js";
import { networkNow } from "./clock.js";

/** For this long after confirming a payment, its user is taken to be waiting for it. */
const waitingMs = 60_000;

/** An answer is "no", "yes" to a new payment in its place, or the time at which the user said to finish it. All tabs share them. */
export const answerTo = ({ id }: Sent): string | null => localStorage.getItem(`answer/${id}`);
export const noteAnswer = ({ id }: Sent, answer: "no" | "yes" | number): void => localStorage.setItem(`answer/${id}`, String(answer));
export const forgetAnswer = ({ id }: Sent): void => localStorage.removeItem(`answer/${id}`);

/** Call it as a payment begins. Its consent must end on time with no operator to ask, so that goes by the device's own clock. */
export const noteClockLead = (): void => localStorage.setItem("clock-lead", String(Date.now() - networkNow()));

/**
 * Reports whether a payment is in doubt, and must not be sent again. No consent outlasts the wait, and only that to a payment
 * with `seen` outlasts a reload, since the statement shows whether another has replaced it. One with no id can never leave.
 */
export function hasLapsed(sent: Sent): boolean {
  if (sent.outcome !== "in_doubt" || sent.id === "") return false;
  if (sent.withdrawn || answerTo(sent) === "no") return true;
  const finishedAt = Number(answerTo(sent));
  const triedAt = sent.time + Number(localStorage.getItem("clock-lead"));
  const consentedAt = finishedAt || triedAt;
  const loadedAt = Date.now() - performance.now(); // by the clock as it is set now
  const mayBeReplaced = !finishedAt && sent.seen === undefined && triedAt < loadedAt;
  return mayBeReplaced || Math.abs(Date.now() - consentedAt) > waitingMs;
}

/** A direct note cannot be withdrawn, so one that has lapsed waits for its user. Any other payment is brought to its outcome. */
export const isOnHold = (sent: Sent): boolean => sent.direct && hasLapsed(sent);

/** Reports an offer or a take that is too old to be sent again. Its user agreed to the prices of that minute. */
export const isStale = ({ time }: Deal): boolean => Math.abs(networkNow() - time) > waitingMs;
