// What the page says, where the client's own words are for programmers.
import { messageOf, obstacleOf, Rejected, requestOf, Unanswered, type Obstacle, type Sent, type Verdict } from "../src/index.js";
import { networkNow } from "./clock.js";
import { sentence } from "./dom.js";
import { formatMoney } from "./money.js";

export const short = (address: string): string => `${address.slice(0, 10)}…${address.slice(-6)}`;
export const when = (time: number): string => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
export const counted = (count: number, noun: string): string => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const obstacles: Partial<Record<Obstacle, string>> = {
  busy: "The network is busy.",
  no_answer: "Too few operators answered in time.",
  teller_silent: "The teller that keeps your money has not answered.",
  frozen: "Your account is frozen. Its money stays there. Ask your treasury to release it.",
  replaced_key: "This wallet was recovered from its words, so this key can no longer spend. Lock it, and recover the wallet here.",
  claimed: "The recipient has collected it meanwhile.",
  too_soon: "The recipient still has time to collect it.",
  paid_since: "This wallet made another payment meanwhile, which may be the same one.",
  interrupted: "The page was closed before it was sent. Pay again if you still want to.",
  denied: "The operators no longer accept your access token. Enter another under “Key and token”.",
  recipient_full: "The recipient has too many notes waiting.",
  recipient_left: "That desk has left its treasury, and takes no more notes.",
  unreconciled: "The network has lost data, so this wallet’s own balance must be checked before it pays again. Tell your operator.",
  disks_full: "The operators' disks are too full.",
  rival: "This wallet was used on another device at the same moment.",
  no_policy: "This network names no treasury to trust, so nothing can be collected. Tell your operator.",
  name_the_source: "The recipient takes the money of another treasury. If you have some there, choose it under “Pay from”.",
  unlisted_treasury:
    "This page's network file does not list the tellers that keep your money, so it cannot show or spend it. Tell its operator, or use another's page.",
  overdraft: "The balance is too low. Collect any notes that wait, or pay less.",
  no_offer: "The offer has ended, or is sold out at your teller.",
  cancelled: "The offer was cancelled.",
  offer_over: "The offer had expired.",
  below_least: "The price had changed, so you would have got less than you agreed to.",
  over_offer: "The offer had less left than that.",
  other_taker: "The offer is for somebody else.",
  many_offers: "You have too many offers open. Cancel one first.",
};

export function why({ obstacle, reason }: Omit<Verdict, "outcome">): string {
  if (obstacle === "no_answer" && !navigator.onLine) return "This device is offline. Check its connection.";
  return (obstacle && obstacles[obstacle]) ?? (reason ? sentence(reason) : "");
}

const untrusted = "the recipient does not credit this sender";

/** The client's reasons are written for the payer, who reads them in the return. */
const toRecipient: Record<string, string> = {
  [untrusted]: "No desk of the treasury stands behind it. Ask the sender to pay with money that a desk has paid them.",
  "the desk does not owe the sender that much": "It asks you to pass money on, which only a desk does.",
  "the recipient cannot hold more assets, or more of this one": "You hold too many assets to take another from a stranger.",
};

/** Why a payment from before there were tellers credits nothing. */
export const atHome = "its money is in the payee's account at a teller";

export function whyNotCredited(reason: string, direct: boolean): string {
  if (direct && reason === untrusted)
    return "A direct note debits nobody, so it is only a message. Ask the sender to pay from their balance.";
  return toRecipient[reason] ?? sentence(reason);
}

export function whyFailed(error: unknown): string {
  const known = error instanceof Unanswered || error instanceof Rejected;
  return why({ obstacle: known ? obstacleOf(error) : undefined, reason: messageOf(error) });
}

export const requestExpired = (expires: number): string => `This request expired on ${when(expires)}. Ask the shop for a new one.`;

export const outcomeUnknown = (error: unknown): string =>
  `This browser failed (${messageOf(error)}), so the page cannot tell whether it went through. Look under Activity before you try again.`;

/** Says why a payment was refused. Its row keeps these words for good, so they depend on no clock, and ask for no other try. */
export function whyUnpaid(sent: Sent): string {
  const wasLate = sent.obstacle === "expired" || (sent.withdrawn && sent.obstacle === "refused_before");
  return wasLate ? "It did not get through in time." : why(sent);
}

/** Says why a payment is in doubt, if that is known, and what may still become of it. */
export function outlookOf(sent: Sent): string {
  const { deadline, obstacle } = sent;
  const cause = obstacle && delaying.includes(obstacle) ? `${why(sent)} ` : "";
  if (deadline === undefined) return `${cause}It may still go through.`;
  if (networkNow() > deadline) return `${cause}It may have been paid already.`;
  return `${cause}It may still be paid until ${when(Math.ceil(deadline / 60_000) * 60_000)}.`;
}

const delaying: Obstacle[] = ["busy", "no_answer", "teller_silent", "replaced_key", "other_words", "denied", "disks_full"];
const passing: (Obstacle | undefined)[] = ["busy", "no_answer", "recipient_full", "disks_full", "rival", "expired"];

export function outcomeOf(sent: Sent): string {
  const money = formatMoney(sent.amount, sent.asset);
  const unpaid = sent.obstacle === "paid_since" ? "This try was not paid." : "Nothing was paid.";
  const { expires = Infinity } = requestOf(sent) ?? {};
  const advice = networkNow() > expires ? ` ${requestExpired(expires)}` : " You can safely try again.";
  return {
    saved: sent.direct
      ? "Saved as a direct note. Your balance is unchanged, and the recipient decides whether to credit it."
      : `Saved: ${money} has left your balance. Its row under Activity says when it arrives.`,
    refused: `${unpaid} ${whyUnpaid(sent)}${passing.includes(sent.obstacle) ? advice : ""}`,
    in_doubt: `Your ${money} is not confirmed yet. ${outlookOf(sent)} Do not pay it again: this page keeps checking, and never pays twice.`,
  }[sent.outcome];
}
