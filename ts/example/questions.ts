// Asks before the page sends anything that its user may since have given up. It asks nothing about money that may still move.
import { requestOf, type Sent } from "../src/index.js";
import { isLike, type Followed } from "./activity.js";
import { networkNow } from "./clock.js";
import { answerTo, isOnHold, noteAnswer } from "./consent.js";
import { find, say } from "./dom.js";
import { formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import { when } from "./words.js";

const wordings = {
  held: {
    text: "may or may not have been sent, and cannot be called back. If you still want it sent, finish it. It arrives only once.",
    no: "Do not send it again",
    yes: "Finish it",
  },
  replaced: {
    text: "was not paid. This wallet has made another payment since, which may have replaced it. Do you still want to pay it?",
    no: "No, leave it",
    yes: "Review it",
  },
  withdrawn: {
    text: "was not paid, since it did not get through in time. Do you still want to pay it?",
    no: "No, leave it",
    yes: "Pay it now",
  },
};

/** Reports a refusal that brings no question of its own. Such a try leaves the question about an earlier one open. */
export const hasFailed = (sent: Sent): boolean => sent.outcome === "refused" && !sent.withdrawn && sent.obstacle !== "paid_since";

export function questionAbout(sent: Sent, payments: Sent[]): keyof typeof wordings | undefined {
  if (sent.outcome === "saved" || ["no", "yes"].includes(answerTo(sent) ?? "")) return undefined;
  if (sent.outcome === "in_doubt") return isOnHold(sent) ? "held" : undefined;
  if (networkNow() > (requestOf(sent)?.expires ?? Infinity)) return undefined;
  if (sent.obstacle === "paid_since") return "replaced";
  const takesItsPlace = (other: Sent) => other.time > sent.time && isLike(other, sent, false) && !hasFailed(other);
  return sent.withdrawn && !payments.some(takesItsPlace) ? "withdrawn" : undefined;
}

/** Shows the first question that has no answer yet. `payAgain` reports whether it could begin. */
export function askAbout(payments: Followed[], payAgain: (sent: Sent, confirmed: boolean) => boolean): void {
  const sent = payments.find((each) => !each.elsewhere && questionAbout(each, payments));
  const question = sent && questionAbout(sent, payments);
  find("#question").hidden = !question;
  if (!question) return;
  const { text, no, yes } = wordings[question];
  say("#question p", `Your ${formatMoney(sent.amount, sent.asset)} to ${nameOf(sent.to)}, of ${when(sent.time)}, ${text}`);
  say("#question-no", no);
  say("#question-yes", yes);
  const answer = (word: Parameters<typeof noteAnswer>[1]) => {
    noteAnswer(sent, word);
    askAbout(payments, payAgain);
  };
  find("#question-no").onclick = () => answer("no");
  find("#question-yes").onclick = () => {
    const isAnswered = !questionAbout(sent, payments); // in another tab
    if (isAnswered) askAbout(payments, payAgain);
    else if (question === "held") answer(Date.now());
    else if (payAgain(sent, question === "withdrawn")) answer("yes");
  };
}
