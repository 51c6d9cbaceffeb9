// Asks before the page sends a payment that its user may since have made in another way.
import { toText, type Sent } from "../src/index.js";
import { field, find, say } from "./dom.js";
import { decimal, formatMoney } from "./money.js";
import { nameOf } from "./names.js";

/** For this long after a payment, its user is taken to be waiting for it. */
const waitingMs = 60_000;

const answerKey = ({ id }: Sent) => `answer/${id}`;
const answerTo = (sent: Sent) => localStorage.getItem(answerKey(sent));

/** Reports whether the user has said, in any tab, to leave a payment. */
export const isLeft = (sent: Sent): boolean => answerTo(sent) === "no";

/**
 * Reports whether a payment in doubt is repeated only if its user says so. The chain guards one that has `seen`.
 * Nothing shows whether a direct note was replaced by another.
 */
export function isOnHold(sent: Sent): boolean {
  const isOld = sent.time < Math.max(performance.timeOrigin, Date.now() - waitingMs);
  return sent.outcome === "in_doubt" && sent.seen === undefined && (isLeft(sent) || (isOld && !answerTo(sent)));
}

/** Shows the first question that has no answer yet. */
export function askAbout(payments: Sent[]): void {
  const sent = payments.find((sent) => (sent.obstacle === "paid_since" || isOnHold(sent)) && !answerTo(sent));
  find("#question").hidden = !sent;
  if (!sent) return;
  const stopped = sent.outcome === "refused";
  const text = stopped
    ? "was not paid. This wallet has made another payment since, which may have replaced it. Do you still want to pay it?"
    : "may or may not have been sent. If you have not replaced it on another page or device, finish it. It arrives only once.";
  say("#question p", `Your ${formatMoney(sent.amount, sent.asset)} to ${nameOf(sent.to)} ${text}`);
  say("#question-yes", stopped ? "Review it" : "Finish it");
  const answer = (word: "yes" | "no") => {
    localStorage.setItem(answerKey(sent), word);
    askAbout(payments);
    if (stopped && word === "yes") reviewAgain(sent);
  };
  find("#question-no").onclick = () => answer("no");
  find("#question-yes").onclick = () => answer("yes");
}

function reviewAgain({ to, asset, amount, memo }: Sent): void {
  for (const [name, text] of Object.entries({ to, asset, amount: decimal(amount, asset), memo: toText(memo) })) field(name).value = text;
  find("#pay").click();
}
