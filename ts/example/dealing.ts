// What the forms that buy and sell share: the review, and the telling of an outcome.
import type { Deal, Statement } from "../src/index.js";
import { find, say, tell } from "./dom.js";
import { formatMoney } from "./money.js";
import { whoIs } from "./names.js";
import { checkFunds, inTurn } from "./payment.js";
import { confirmedIn } from "./review.js";
import type { Session } from "./session.js";
import { whyNotMade } from "./trade_rows.js";
import { why } from "./words.js";

const madeMeanwhile = "Another tab made a trade or an offer meanwhile. Look under Activity before you try again.";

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

/** Throws if one of this browser's deals may still be made. It returns how many it has made. */
async function countSettled(session: Session): Promise<number> {
  await session.readActivity();
  if (session.deals.some(({ outcome }) => outcome === "in_doubt")) {
    throw new Error("Your last trade or offer is still being confirmed. Wait for that one.");
  }
  return session.deals.filter(({ outcome }) => outcome === "saved").length;
}

/**
 * Makes a take or an offer if the user confirms it. It throws if the money is not there, or another may be the same.
 * Tabs take turns here. Other devices are caught by the teller, which `make` tells what the user has `seen`.
 */
export async function reviewAndMake<T extends Deal>(
  session: Session,
  form: string,
  proposal: Proposal,
  make: (seen: Statement) => Promise<T>,
): Promise<T | undefined> {
  const [holdings] = await Promise.all([session.balances.now(), Promise.allSettled([session.readStatement()])]);
  const [made, seen] = [await countSettled(session), session.statement];
  checkFunds(session, holdings, proposal.gives, proposal.treasury);
  if (!(await review(proposal))) return undefined;
  return inTurn(session, async () => {
    if ((await countSettled(session)) > made) throw new Error(madeMeanwhile);
    return makeDeal(session, form, () => make(seen));
  });
}

function review({ title, gives, gets, price, party = "", promise }: Proposal): Promise<boolean> {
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
  const money = formatMoney((deal.kind === "take" ? deal.paid : undefined) ?? deal.amount, deal.asset);
  if (deal.outcome === "refused") return `${deal.kind === "take" ? "Nothing was traded" : "No offer was made"}. ${whyNotMade(deal)}`;
  if (deal.kind === "take") return `Traded: you paid ${money}, and got ${formatMoney(deal.got ?? 0n, deal.for)}.`;
  return `Your offer of ${money} is open. Send its link to a desk.`;
}

const nameOfDeal = (deal: Deal) => (deal.kind === "cancel" ? `cancel ${deal.offer}` : deal.id);

/** What follows the deal that each form's notice is about. */
const followers = new Map<string, () => void>();

/** Runs a deal, and has a form's notice tell how it ends. After a doubt that is whenever the page learns it. */
export async function makeDeal<T extends Deal>(session: Session, form: string, task: () => Promise<T>): Promise<T> {
  const notice = `${form} .notice`;
  const report = (deal: Deal) => tell(notice, outcomeOf(deal), deal.outcome);
  const follow = () => {
    const now = session.deals.find((deal) => nameOfDeal(deal) === nameOfDeal(made));
    if (now?.outcome === "in_doubt") return;
    session.onDeals.delete(follow);
    if (!find(notice).matches(".in_doubt")) return;
    if (now) report(now);
    else tell(notice, made.kind === "cancel" ? "The offer has ended." : "", "saved"); // a cancel is stored only while it is in doubt
  };
  session.onDeals.delete(followers.get(form) ?? follow);
  followers.set(form, follow);
  tell(notice, "Sending…");
  const made = await session.write(task, false);
  report(made);
  if (made.outcome === "in_doubt") session.onDeals.add(follow);
  return made;
}
