// What a payment or a note means for its owner. No amount is shown as money unless the balance has it.
import type { Incoming, Sent, Verdict } from "../src/index.js";
import { formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import { why } from "./words.js";

/** A payment with how much of it has come back, or a note that waits or was collected. */
export type Entry = (Sent & { cameBack?: bigint }) | (Incoming & Partial<Verdict>);

/** Lists what is in doubt first, and then the newest. */
export function combine(sent: Sent[], received: (Incoming & Verdict)[]): Entry[] {
  const returns = new Map(received.filter((note) => note.returns && note.outcome === "saved").map((note) => [note.returns, note.amount]));
  const cameBack = (payment: Sent) => (payment.parts ?? [payment]).reduce((sum, { noteID }) => sum + (returns.get(noteID) ?? 0n), 0n);
  const open = (entry: Entry) => Number(entry.outcome === "in_doubt");
  const entries = [...sent.map((payment) => ({ ...payment, cameBack: cameBack(payment) })), ...received];
  return entries.sort((a, b) => open(b) - open(a) || b.time - a.time);
}

/** Returns what the entry adds to the balance, once it is saved or collected. */
export function effectOf(entry: Entry): bigint {
  if ("to" in entry) return entry.direct || entry.outcome === "refused" ? 0n : -entry.amount;
  return entry.discarded ? 0n : entry.amount;
}

export function stateOf(entry: Entry): string {
  if (entry.outcome === undefined) return "";
  if (entry.outcome !== "saved") return entry.outcome === "refused" ? "Not paid" : "In doubt";
  if (!("to" in entry)) return entry.returned ? "Sent back" : entry.discarded ? "Not credited" : "Collected";
  if (!entry.cameBack) return "Saved";
  return entry.cameBack < entry.amount ? "Part came back" : "Came back";
}

/** Returns the class that colours the state. Only what went as its owner meant is green. */
export function toneOf(entry: Entry): string {
  if ("to" in entry) return entry.cameBack ? "refused" : entry.outcome;
  return entry.discarded && entry.outcome === "saved" ? "" : (entry.outcome ?? "");
}

export function describe(entry: Entry): { party: string; title: string; sum: string; remark: string } {
  const money = formatMoney(entry.amount, entry.asset);
  const effect = effectOf(entry);
  const sum = effect === 0n ? "" : (effect > 0n ? "+" : "−") + money;
  if ("to" in entry) {
    const remarks = [effect === 0n && `${money}${entry.direct ? ", as a direct note" : ""}`, entry.outcome === "refused" && why(entry)];
    return { party: entry.to, title: `To ${nameOf(entry.to)}`, sum, remark: remarks.filter(Boolean).join(" · ") };
  }
  const party = entry.payer ?? entry.from;
  if (!party) return { party, title: "An unreadable note", sum, remark: entry.discarded ?? "" };
  if (entry.returns) return { party, title: "Your payment came back", sum, remark: `from ${nameOf(party)}` };
  const title = `${entry.direct && effect === 0n ? "Message from" : "From"} ${nameOf(party)}`;
  if (entry.discarded) {
    const fate = entry.returned ? "is not credited, and goes back" : "is not credited";
    return { party, title, sum, remark: `Its claim of ${money} ${fate}: ${entry.discarded}` };
  }
  return { party, title, sum, remark: entry.payer ? `through desk ${nameOf(entry.from)}` : "" };
}
