// Turns offers and trades into rows of Activity. What moved comes from the statement, and the rest from this browser's store.
import { decisionOn, refusalFor, signOf, type Deal, type StatementEntry, type Verdict } from "../src/index.js";
import type { Entry } from "./activity.js";
import { formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import { why } from "./words.js";

export interface TradeRow {
  title: string;
  remark: string;
  state: string;
  tone: string;
  /** What its amount does to the balance. */
  sign: bigint;
}

const kinds: StatementEntry["kind"][] = ["offered", "released", "gave", "got"];

const isMadeBy = (entry: StatementEntry, deal: Deal) =>
  deal.kind !== "cancel" && deal.ref === entry.ref && deal.treasury === entry.treasury;

export const isOfTrade = ({ kind, trade }: StatementEntry): boolean => kinds.includes(kind) || trade !== undefined;

/** Gives a deal that is stored as in doubt the verdict that the statement has already. */
export function asStated(deal: Deal, entries: StatementEntry[]): Deal {
  if (deal.kind === "cancel" || deal.outcome !== "in_doubt") return deal;
  const { outcome, entry } = decisionOn(entries, deal.treasury, deal.ref) ?? {};
  if (!entry || entry.beforeRecovery) return deal;
  if (outcome === "refused") return { ...deal, ...refusalFor(entry.reason ?? 0) };
  return { ...deal, outcome: "saved", ...(entry.trade && { paid: entry.amount, got: entry.trade.amount }) };
}

/** Says why an offer or a take was refused. */
export function whyNotMade(deal: Verdict & { withdrawn?: true }): string {
  if (deal.obstacle === "paid_since") return "This wallet made another trade, offer or payment meanwhile, which may be the same one.";
  return deal.obstacle === "expired" || (deal.withdrawn && deal.obstacle === "offer_over") ? "It did not get through in time." : why(deal);
}

const notMade = (what: string, money: string, verdict: Verdict) => ({
  title: what,
  remark: `${money} · ${whyNotMade(verdict)}`,
  state: "Not made",
  tone: "refused",
});

function describeEntry({ kind, party, asset, amount, reason = 0, trade, tradeID = "" }: StatementEntry): Omit<TradeRow, "sign"> {
  if (kind === "offered") return { title: "Set aside for your offer", remark: "What is not sold comes back", state: "Offered", tone: "" };
  if (kind === "released") return { title: "Back from your offer", remark: why(refusalFor(reason)), state: "Released", tone: "" };
  if (!trade || kind === "refused")
    return notMade(trade?.taker ? `Trade with ${nameOf(party)}` : "Your offer", formatMoney(amount, asset), refusalFor(reason));
  const other = formatMoney(trade.amount, trade.asset);
  const deed = kind === "gave" ? "Paid to" : trade.taker ? "Bought from" : "Sold to";
  const remark = `For ${other}${trade.taker ? "" : " of your offer"} · Trade …${tradeID.slice(-8)}`;
  return { title: `${deed} ${nameOf(party)}`, remark, state: "Traded", tone: "saved" };
}

const blank = { noteID: "", direct: false, memo: new Uint8Array() };

function rowOfDeal(deal: Deal): Entry {
  const [from, amount] = [deal.kind === "take" ? deal.maker : "", deal.kind === "cancel" ? 0n : deal.amount];
  const title = { take: `Your trade with ${nameOf(from)}`, offer: "Your offer", cancel: "The cancelling of your offer" }[deal.kind];
  const money = amount > 0n ? formatMoney(amount, deal.asset) : "";
  const open = deal.outcome === "saved" ? { state: "Saved", tone: "" } : { state: "In doubt", tone: "in_doubt" };
  const dealt = { sign: 0n, ...(deal.outcome === "refused" ? notMade(title, money, deal) : { title, remark: money, ...open }) };
  const ref = deal.kind === "cancel" ? undefined : deal.ref;
  return { ...blank, time: deal.time, from, asset: deal.asset, amount, outcome: deal.outcome, ...(ref && { ref }), dealt };
}

/** Lists them oldest first. A stored deal has a row until the statement tells of it. A refused one keeps it, since it knows more. */
export function tradeRows(entries: StatementEntry[], deals: Deal[]): Entry[] {
  const refused = deals.filter(({ outcome }) => outcome === "refused");
  const told = entries.filter((entry) => isOfTrade(entry) && entry.amount > 0n && !refused.some((deal) => isMadeBy(entry, deal)));
  const rows = told.map((entry): Entry => {
    const { kind, party: from, asset, amount, time = 0, ref = "", tradeID: noteID = "", beforeRecovery } = entry;
    const [outcome, dealt] = [
      kind === "refused" ? ("refused" as const) : ("saved" as const),
      { ...describeEntry(entry), sign: signOf(kind) },
    ];
    return { ...blank, noteID, time, from, asset, amount, ref, outcome, dealt, ...(beforeRecovery && { beforeRecovery }) };
  });
  return [...rows, ...deals.filter((deal) => !told.some((entry) => isMadeBy(entry, deal))).map(rowOfDeal)];
}
