// What the page says, where the client's own words are for programmers.
import { messageOf, obstacleOf, Rejected, Unanswered, type Obstacle, type Sent, type Verdict } from "../src/index.js";
import { sentence } from "./dom.js";
import { formatMoney } from "./money.js";

export const short = (address: string): string => `${address.slice(0, 10)}…${address.slice(-6)}`;
export const when = (time: number): string => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
export const counted = (count: number, noun: string): string => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const obstacles: Partial<Record<Obstacle, string>> = {
  busy: "The network is busy.",
  no_answer: "Too few operators answered in time.",
  denied: "The operators no longer accept your access token. Enter another under “Key and token”.",
  recipient_full: "The recipient has too many notes waiting.",
  rival: "This wallet was used on another device at the same moment.",
  no_policy: "This network names no treasury to trust, so nothing can be collected. Tell your operator.",
  overdraft: "The balance is too low.",
};

export function why({ obstacle, reason }: Omit<Verdict, "outcome">): string {
  return (obstacle && obstacles[obstacle]) ?? (reason ? sentence(reason) : "");
}

export function whyFailed(error: unknown): string {
  const known = error instanceof Unanswered || error instanceof Rejected;
  return why({ obstacle: known ? obstacleOf(error) : undefined, reason: messageOf(error) });
}

const passing: (Obstacle | undefined)[] = ["busy", "no_answer", "recipient_full", "rival"];

export function outcomeOf(sent: Sent): string {
  const money = formatMoney(sent.amount, sent.asset);
  return {
    saved: `Saved: a majority of operators signed for your ${money}.`,
    refused: `Nothing was paid. ${why(sent)}${passing.includes(sent.obstacle) ? " You can safely try again." : ""}`,
    in_doubt: `Your ${money} is not confirmed yet. Do not pay it again: this page keeps checking, and never pays twice.`,
  }[sent.outcome];
}
