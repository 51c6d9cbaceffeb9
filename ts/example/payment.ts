// The form that pays, with a review before anything is sent.
import { formatAddress, fromText, newID, newPayID, parseAddress, toText, type Payment, type Sent } from "../src/index.js";
import { combine } from "./activity.js";
import { field, find, onSubmit, say, tell } from "./dom.js";
import { formatMoney, parseAmount, parseAsset } from "./money.js";
import { whoIs } from "./names.js";
import type { Session } from "./session.js";
import { outcomeOf, when } from "./words.js";

const notice = "#payment .notice";
/** How long the form goes on saying that a payment was saved. */
const savedMs = 10_000;
/** A like payment within this time is pointed out. */
const lookBackMs = 24 * 3600_000;

function readForm(session: Session): Required<Payment> {
  const to = formatAddress(parseAddress(field("to").value));
  const asset = parseAsset(field("asset").value, [...(session.balances.value?.keys() ?? [])]);
  if (!/^[!-~]+$/.test(asset)) throw new Error("Name the asset, such as USD, in plain letters and without spaces.");
  return { to, asset, amount: parseAmount(field("amount").value, asset), memo: fromText(field("memo").value) };
}

function checkFunds({ balances }: Session, { asset, amount }: Payment): void {
  const held = balances.value?.get(asset) ?? 0n;
  if (balances.current && held < amount) throw new Error(`Your balance is too low: it is ${formatMoney(held, asset)}.`);
}

/** Returns a warning if the payment repeats a recent one, and throws if that one may still go through. */
async function checkRepeat({ wallet }: Session, { to, asset, amount }: Payment): Promise<string> {
  const alike = combine(await wallet.sent(), await wallet.received())
    .filter((entry) => "to" in entry)
    .filter((sent) => sent.to === to && sent.asset === asset && sent.amount === amount);
  if (alike.some((sent) => sent.outcome === "in_doubt")) throw new Error("The same payment is still being confirmed. Wait for that one.");
  const last = alike.reduce((time, sent) => (sent.outcome === "saved" && !sent.cameBack ? Math.max(time, sent.time) : time), 0);
  return Date.now() - last < lookBackMs ? `You already paid this address the same amount, on ${when(last)}.` : "";
}

/** Reports whether the user confirms the payment. */
function review({ to, asset, amount, memo }: Required<Payment>, direct: boolean, warning: string): Promise<boolean> {
  say("#review-title", direct ? "Send this direct note?" : "Pay this from your balance?");
  say("#review-sum", formatMoney(amount, asset));
  const meaning = direct ? " A direct note debits nothing, and most recipients take it only as a message." : "";
  say("#review-units", `That is ${amount} of its smallest unit.${meaning}`);
  say("#review-who", whoIs(to));
  say("#review-to", to);
  say("#review-memo", toText(memo));
  tell("#review-warning", warning, "in_doubt");
  const dialog = find<HTMLDialogElement>("#review");
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "confirmed")));
}

function report(sent: Sent): void {
  const text = outcomeOf(sent);
  tell(notice, text, sent.outcome);
  if (sent.outcome === "saved") setTimeout(() => find(notice).textContent === text && tell(notice, ""), savedMs);
}

export function wirePayment(session: Session): void {
  let doubtful: Sent | undefined; // the last payment, until its outcome is known
  session.onActivity = () => {
    const now = session.activity.find((entry): entry is Sent => "to" in entry && entry.id === doubtful?.id);
    if (!now || now.outcome === "in_doubt") return;
    doubtful = undefined;
    report(now);
  };
  onSubmit("#payment", async (button) => {
    const direct = button === "send";
    const payment = readForm(session);
    const warning = await checkRepeat(session, payment);
    if (!direct) checkFunds(session, payment);
    if (!(await review(payment, direct, warning))) return;
    tell(notice, "Sending…");
    const sent = await session.write(() => (direct ? session.wallet.send(newID(), payment) : session.wallet.pay(newPayID(), payment)));
    if (sent.outcome !== "refused") field("amount").value = field("memo").value = "";
    doubtful = sent.outcome === "in_doubt" ? sent : undefined;
    report(sent);
  });
}
