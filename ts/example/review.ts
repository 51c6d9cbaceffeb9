// The dialog that shows a payment before anything is sent.
import { isRequest, toText, type From, type Payment } from "../src/index.js";
import { find, say, tell } from "./dom.js";
import { formatMoney } from "./money.js";
import { whoIs } from "./names.js";
import { sourceName } from "./source.js";

/** After a link has replaced a review, Confirm does nothing for this long. Or a press meant for one amount could pay another. */
const replacedMs = 2000;

let enabling: ReturnType<typeof setTimeout> | undefined;

/** Reports whether the user confirms the payment. A link that was opened meanwhile comes first. */
export function review(
  { to, asset, amount, memo, from }: Required<Payment> & From,
  direct: boolean,
  warning: string,
  signed = "",
): Promise<boolean> {
  if (isRequest(location.hash)) return Promise.resolve(false);
  say("#review-signed", signed);
  say("#review-title", direct ? "Send this direct note?" : "Pay this from your balance?");
  say("#review-sum", formatMoney(amount, asset));
  const meaning = direct ? " A direct note debits nothing, and most recipients take it only as a message." : "";
  say("#review-units", `That is ${amount} of its smallest unit.${meaning}`);
  say("#review-from", from && !direct ? `Paid from: ${sourceName(from)}` : "");
  say("#review-who", whoIs(to));
  say("#review-to", to);
  say("#review-memo", toText(memo));
  tell("#review-warning", warning, "in_doubt");
  return confirmedIn("#review");
}

/** Shows a dialog, and reports whether the user confirms it. */
export function confirmedIn(selector: string): Promise<boolean> {
  const dialog = find<HTMLDialogElement>(selector);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "confirmed")));
}

/** Leaves an open review, as "Go back" does. */
export function dropReview(): void {
  const [dialog, confirm] = [find<HTMLDialogElement>("#review"), find<HTMLButtonElement>("#confirm")];
  if (!dialog.open) return;
  dialog.close();
  confirm.disabled = true;
  clearTimeout(enabling);
  enabling = setTimeout(() => (confirm.disabled = false), replacedMs);
}
