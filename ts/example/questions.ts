// Asks before the page sends a payment that its user may since have given up, or made in another way.
import { toText, type Sent } from "../src/index.js";
import { field, find, say } from "./dom.js";
import { decimal, formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import { when } from "./words.js";

/** For this long after confirming a payment, its user is taken to be waiting for it. */
const waitingMs = 60_000;

/** An answer is "no", "yes" to a new review, or the time at which the user said to finish the payment. */
const answerKey = ({ id }: Sent) => `answer/${id}`;
const answerTo = (sent: Sent) => localStorage.getItem(answerKey(sent));

/** Reports whether the user has said, in any tab, to leave a payment. */
const isLeft = (sent: Sent): boolean => answerTo(sent) === "no";

/**
 * Reports whether a payment in doubt leaves only if its user says so. No consent outlasts the wait, and only that to a payment
 * with `seen` outlasts a reload, since the statement shows whether another has replaced it. One with no id can never leave.
 */
export function isOnHold(sent: Sent): boolean {
  if (sent.outcome !== "in_doubt" || sent.id === "") return false;
  const finishedAt = Number(answerTo(sent));
  const consentedAt = finishedAt || sent.time;
  const mayBeReplaced = !finishedAt && sent.seen === undefined && sent.time < performance.timeOrigin;
  return isLeft(sent) || mayBeReplaced || Math.abs(Date.now() - consentedAt) > waitingMs;
}

const isOpen = (sent: Sent) => !isLeft(sent) && (isOnHold(sent) || (sent.obstacle === "paid_since" && answerTo(sent) !== "yes"));

/** Shows the first question that has no answer yet. */
export function askAbout(payments: Sent[]): void {
  const sent = payments.find(isOpen);
  find("#question").hidden = !sent;
  if (!sent) return;
  const stopped = sent.outcome === "refused";
  const text = stopped
    ? "was not paid. This wallet has made another payment since, which may have replaced it. Do you still want to pay it?"
    : "may or may not have been sent. If you still want to pay it, and have not done so in another way, finish it. It arrives only once.";
  say("#question p", `Your ${formatMoney(sent.amount, sent.asset)} to ${nameOf(sent.to)}, of ${when(sent.time)}, ${text}`);
  say("#question-yes", stopped ? "Review it" : "Finish it");
  const answer = (word: "yes" | "no") => {
    localStorage.setItem(answerKey(sent), word === "yes" && !stopped ? String(Date.now()) : word);
    askAbout(payments);
    if (stopped && word === "yes") reviewAgain(sent);
  };
  find("#question-no").onclick = () => answer("no");
  find("#question-yes").onclick = () => answer("yes");
}

function reviewAgain({ to, asset, amount, memo }: Sent): void {
  for (const [name, text] of Object.entries({ to, asset, amount: decimal(amount, asset), memo: toText(memo) })) field(name).value = text;
  field("desks").value = "";
  find("#pay").click();
}
