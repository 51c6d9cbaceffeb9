// What a payment or a note means for its owner. No amount is shown as money unless the balance has it.
import {
  bringsBack,
  maxKeptMemo,
  refusalFor,
  toText,
  type Fate,
  type Incoming,
  type Leg,
  type Payment,
  type Sent,
  type StatementEntry,
  type Verdict,
} from "../src/index.js";
import { isOnHold } from "./consent.js";
import { swept, type SentElsewhere } from "./elsewhere.js";
import { formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import type { TradeRow } from "./trade_rows.js";
import { atHome, whyNotCredited, whyUnpaid } from "./words.js";

/** A payment, with where its notes were last seen, and how much of it has come back. */
export type Followed = Sent & { legs: Leg[]; cameBack: "part" | "all" | undefined; elsewhere?: true; settled?: boolean };

/** A payment, a row of a trade, or a note that waits or was collected. It is `held` while its return may not have left. */
export type Entry = Followed | (Incoming & Partial<Verdict> & { held?: boolean; dealt?: TradeRow });

export const beforeRecovery = "The operators have since recovered from lost disks, which may have lost it. Ask the other party.";

export const mayBeLost = (entry: Entry): boolean =>
  [entry, ...("to" in entry ? entry.legs : [])].some((part) => "beforeRecovery" in part && part.beforeRecovery);

export const paymentsOf = (entries: Entry[]): Followed[] => entries.filter((entry) => "to" in entry);

/** A teller's advice is in the balance already, and is cleared unasked, unless its memo is too long for the chain. */
export const needsCollecting = (note: Incoming): boolean => !note.treasury || note.memo.length > maxKeptMemo;

/** A direct note is like other direct notes only. An earlier release did not record whom it paid, so there the amount alone must do. */
export const isLike = (sent: Sent, { to, asset, amount }: Payment, direct: boolean): boolean =>
  [to, ""].includes(sent.to) && sent.asset === asset && sent.amount === amount && sent.direct === direct;

/** Reports whether the page goes on asking after an entry until its outcome is known. */
export const isSettling = (entry: Entry): boolean => entry.outcome === "in_doubt" && !("to" in entry && isOnHold(entry));

const total = (legs: Leg[]) => legs.reduce((sum, leg) => sum + leg.amount, 0n);
const legsIn = (legs: Leg[], ...states: Leg["state"][]) => legs.filter(({ state }) => states.includes(state));

/** Marks the legs that these notes bring back. That can happen long after a payment has arrived, when the page no longer asks. */
export function follow(sent: Sent | SentElsewhere, known: Fate | undefined, notes: Incoming[], stated?: StatementEntry): Followed {
  const mark = (leg: Leg): Leg => {
    const back = notes.find((note) => bringsBack(note, leg, sent.direct));
    return back ? { ...leg, state: "returned", reason: toText(back.memo) } : leg;
  };
  const parts = sent.parts ?? [{ via: sent.to, amount: sent.amount, noteID: sent.noteID ?? "" }];
  const legs = (known?.legs ?? parts.map((part): Leg => ({ ...part, state: "unknown" }))).map(mark);
  const back = legsIn(legs, "returned").length;
  const none = back + legsIn(legs, "partly_returned").length === 0;
  const cameBack = none ? (sent as Partial<SentElsewhere>).cameBack : back < legs.length ? "part" : "all";
  if (sent.outcome !== "in_doubt") return { ...sent, legs, cameBack };
  // Whatever the store says, it has its outcome once the statement has that, or the operators have its note.
  if (stated?.kind === "refused") return { ...sent, ...refusalFor(stated.reason ?? 0), legs, cameBack };
  return { ...sent, outcome: stated || legs.some(({ state }) => state !== "unknown") ? "saved" : sent.outcome, legs, cameBack };
}

/** Lists what is in doubt first, and then the newest. */
export function inOrder(entries: Entry[]): Entry[] {
  const open = (entry: Entry) => Number(entry.outcome === "in_doubt");
  return entries.sort((a, b) => open(b) - open(a) || b.time - a.time);
}

/** Returns what the entry adds to the balance, once it is saved or collected. */
export function effectOf(entry: Entry): bigint {
  if ("to" in entry) return entry.direct || entry.outcome !== "saved" ? 0n : -entry.amount;
  if (entry.dealt) return entry.dealt.sign * entry.amount;
  if (entry.takenBack) return -entry.amount;
  return entry.discarded || entry.unjudged ? 0n : entry.amount;
}

/** Returns an entry's state, and the class that colours it. Only what went as its owner meant is green. */
export function stateOf(entry: Entry): { state: string; tone: string } {
  if (entry.outcome === undefined) return { state: "", tone: "" };
  if (!("to" in entry) && entry.dealt && !mayBeLost(entry)) return entry.dealt;
  if (entry.outcome !== "saved") return { state: entry.outcome === "refused" ? "Not paid" : "In doubt", tone: entry.outcome };
  if (mayBeLost(entry)) return { state: "May be lost", tone: "in_doubt" };
  if (!("to" in entry)) {
    if (entry.takenBack) return { state: "Taken back", tone: "refused" };
    if (entry.discarded === swept || entry.discarded === atHome) return { state: "", tone: "" };
    if (entry.treasury) return { state: "Received", tone: "saved" };
    if (entry.returned && entry.held) return { state: "Going back", tone: "in_doubt" };
    return entry.discarded ? { state: entry.returned ? "Sent back" : "Not credited", tone: "" } : { state: "Collected", tone: "saved" };
  }
  const { legs, cameBack, amount } = entry;
  if (cameBack) return { state: cameBack === "part" ? "Part came back" : "Came back", tone: "refused" };
  if (entry.settled) return { state: "Settled", tone: "saved" };
  if (legsIn(legs, "waiting").length > 0) return { state: "Waiting", tone: "in_doubt" };
  if (legsIn(legs, "unclaimed").length > 0) return { state: "Not collected yet", tone: "in_doubt" };
  const arrived = total(legsIn(legs, "arrived", "consumed")) === amount;
  // An earlier release on another device may have collected the only word that a direct note was not credited.
  if (arrived && entry.direct) return { state: "Taken", tone: "" };
  return arrived ? { state: "Arrived", tone: "saved" } : { state: "Saved", tone: "" };
}

/** Says where each part of a payment is, unless all of it has arrived. */
function whereabouts({ legs, to, asset, direct, treasury }: Followed): string[] {
  const place = ({ state, via, reason, recallable }: Leg) => {
    const wayBack = recallable ? "" : " If that lasts, a week by default, you can take the money back here.";
    if (state === "unclaimed") return `Nobody has opened a wallet with this address.${wayBack}`;
    if (state === "waiting" && treasury) return "On its way to the recipient's teller";
    if (state === "waiting")
      return via === to ? "Waiting for the recipient to collect it" : `Waiting for desk ${nameOf(via)} to pass it on`;
    if (state === "returned") return `${direct ? "Not credited" : "Sent back"}${reason ? `: ${reason.slice(0, 200)}` : ""}`;
    return state === "unknown" ? "Not traced" : "Arrived";
  };
  if (direct && legsIn(legs, "consumed").length > 0) return ["Only the recipient can say whether it was credited"];
  if (legsIn(legs, "waiting", "unclaimed", "returned").length === 0) return [];
  return legs.map((leg) => (legs.length > 1 ? `${formatMoney(leg.amount, asset)}: ${place(leg)}` : place(leg)));
}

export const signed = (change: bigint, asset: string): string =>
  change > 0n ? `+${formatMoney(change, asset)}` : `−${formatMoney(-change, asset)}`;

export function describe(entry: Entry): { party: string; title: string; sum: string; remark: string } {
  const money = formatMoney(entry.amount, entry.asset);
  const effect = effectOf(entry);
  const sum = effect === 0n ? "" : signed(effect, entry.asset);
  if ("to" in entry) {
    const remarks = [
      effect === 0n && `${money}${entry.direct ? ", as a direct note" : ""}`,
      entry.outcome === "refused" && whyUnpaid(entry),
      mayBeLost(entry) && beforeRecovery,
    ];
    return {
      party: entry.to,
      title: entry.to ? `To ${nameOf(entry.to)}` : "Paid with an earlier release",
      sum,
      remark: [...remarks, ...whereabouts(entry)].filter(Boolean).join(" · "),
    };
  }
  if (entry.dealt) {
    const remarks = [entry.dealt.remark, mayBeLost(entry) && beforeRecovery];
    return { party: entry.from, title: entry.dealt.title, sum, remark: remarks.filter(Boolean).join(" · ") };
  }
  const party = entry.payer ?? entry.claimedPayer ?? entry.from;
  if (!party && effect > 0n) return { party, title: "Collected", sum, remark: "Its payer is not on record" };
  if (!party) return { party, title: "An unreadable note", sum, remark: entry.discarded ?? "" };
  if (entry.takenBack) return { party, title: `Taken back by ${nameOf(party)}`, sum, remark: "This wallet had not been opened in time" };
  if (entry.discarded === swept) {
    return { party, title: `Handed over by desk ${nameOf(party)}`, sum, remark: `The ${money} that it kept for you is now at your teller` };
  }
  if (entry.returns) return { party, title: "Your payment came back", sum, remark: `from ${nameOf(party)}` };
  if (entry.declines) return { party, title: "Your direct note was not credited", sum, remark: `by ${nameOf(party)}` };

  const title = `${entry.direct && effect === 0n ? "Message from" : "From"} ${nameOf(party)}`;
  const remarks = [party !== entry.from && `through desk ${nameOf(entry.from)}`];
  if (mayBeLost(entry)) remarks.push(beforeRecovery);
  if (entry.memoUnproved) remarks.push("The payer has not signed this memo. Only the desk or teller that passed it on vouches for it.");
  if (entry.discarded === atHome) {
    remarks.push(`Its ${money} is part of what this desk kept for you, and counts when the desk hands that over.`);
  } else if (entry.discarded) {
    const fate = entry.returned && !entry.direct ? "is not credited, and goes back" : "is not credited";
    remarks.push(`Its claim of ${money} ${fate}. ${whyNotCredited(entry.discarded, entry.direct)}`);
  } else if (entry.unjudged && entry.amount > 0n) {
    remarks.push(`It claims ${money}. This is a desk's key, and only the desk's own program can say whether that is money.`);
  }
  return { party, title, sum, remark: remarks.filter(Boolean).join(" · ") };
}
