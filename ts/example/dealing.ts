// What the forms that buy and sell share: the review, and the telling of an outcome.
import type { Deal } from "../src/index.js";
import { isSettling } from "./activity.js";
import { find, say, tell } from "./dom.js";
import { formatMoney } from "./money.js";
import { whoIs } from "./names.js";
import { checkFunds } from "./payment.js";
import { confirmedIn } from "./review.js";
import type { Session } from "./session.js";
import { whyNotMade } from "./trade_rows.js";
import { why } from "./words.js";

interface Side {
  label: string;
  asset: string;
  amount: bigint;
}

export interface Proposal {
  title: string;
  gives: Side;
  gets: Side;
  price: string;
  /** The other party's address, if it is known yet. */
  party?: string;
  promise: string;
  /** The one that it is made in, unless that is the default. */
  treasury?: string | undefined;
}

/** Reports whether the user confirms a take or an offer. It throws if the money is not there, or another is still in doubt. */
export async function reviewDeal(
  session: Session,
  { title, gives, gets, price, party = "", promise, treasury }: Proposal,
): Promise<boolean> {
  const holdings = await session.balances.now();
  await session.readActivity();
  if (session.activity.some((entry) => isSettling(entry) && "dealt" in entry)) {
    throw new Error("Your last trade or offer is still being confirmed. Wait for that one.");
  }
  checkFunds(session, holdings, gives, treasury);
  say("#deal-title", title);
  for (const [name, { label, amount, asset }] of Object.entries({ gives, gets })) {
    say(`#deal-${name}`, label);
    say(`#deal-${name}-sum`, formatMoney(amount, asset));
  }
  say("#deal-price", price);
  say("#deal-who", party && whoIs(party));
  say("#deal-with", party);
  say("#deal-promise", promise);
  return confirmedIn("#deal");
}

function outcomeOf(deal: Deal): string {
  if (deal.outcome === "in_doubt")
    return `It is not confirmed yet. ${deal.obstacle ? why(deal) : ""} Do not repeat it: this page keeps checking.`;
  if (deal.kind === "cancel") {
    if (deal.outcome === "refused") return `Nothing was cancelled. ${why(deal)}`;
    return deal.released > 0n ? `Cancelled: ${formatMoney(deal.released, deal.asset)} is back in your balance.` : "The offer has ended.";
  }
  const money = formatMoney(deal.amount, deal.asset);
  if (deal.outcome === "refused") return `${deal.kind === "take" ? "Nothing was traded" : "No offer was made"}. ${whyNotMade(deal)}`;
  if (deal.kind === "take") return `Traded: you paid ${money}, and got ${formatMoney(deal.got ?? 0n, deal.for)}.`;
  return `Your offer of ${money} is open. Send its link to a desk.`;
}

/** Runs a deal, and has a form's notice tell how it ends. After a doubt that is whenever the page learns it. */
export async function makeDeal<T extends Deal>(session: Session, form: string, task: () => Promise<T>): Promise<T> {
  const notice = `${form} .notice`;
  const report = (deal: Deal) => tell(notice, outcomeOf(deal), deal.outcome);
  tell(notice, "Sending…");
  const made = await session.write(task, false);
  report(made);
  const isIt = (deal: Deal) => deal.kind === made.kind && (deal.kind === "cancel" || deal.time === made.time);
  const follow = (deals: Deal[]) => {
    const now = deals.find(isIt);
    if (now?.outcome === "in_doubt") return;
    session.onDeals.delete(follow);
    if (!find(notice).matches(".in_doubt")) return;
    if (now) report(now);
    else tell(notice, made.kind === "cancel" ? "The offer has ended." : "", "saved"); // a cancel is stored only while it is in doubt
  };
  if (made.outcome === "in_doubt") session.onDeals.add(follow);
  return made;
}
