// Draws what the page knows. A figure that is unknown or old says so.
import {
  toText,
  Unanswered,
  type Balances,
  type Holdings,
  type Incoming,
  type Network,
  type OperatorState,
  type Sent,
} from "../src/index.js";
import { find, make, say, show, tell } from "./dom.js";
import { describe, effectOf, isSettling, signed, stateOf, type Entry } from "./activity.js";
import { formatMoney } from "./money.js";
import { nameOf } from "./names.js";
import type { Reading } from "./reading.js";
import { untoldTitle, type Untold } from "./untold.js";
import { counted, obstacles, outlookOf, when, whyFailed } from "./words.js";

/** The first of the waiting notes. */
export interface Inbox {
  notes: Incoming[];
  more: boolean;
}

export function showOperators(network: Network, readings: Reading<OperatorState>[]): void {
  // Silence takes seconds to establish, so it stands until the operator answers.
  const states = readings.map(({ current, value }) => (current || value === "silent" ? value : undefined));
  const dots = network.operators.map(({ name }, i) => make("span", { title: name, className: states[i] ?? "" }));
  show("#operators", dots);
  say("#majority", tally(states, network.majority));
}

function tally(states: (OperatorState | undefined)[], majority: number): string {
  const count = (...wanted: typeof states) => states.filter((state) => wanted.includes(state)).length;
  if (!navigator.onLine && count("voting") === 0) return "This device is offline";
  const up = count("voting", "busy");
  if (up < majority && count("denying") > 0) return "Access token refused";
  if (up < majority && up + count(undefined) >= majority) return "Asking the operators…";
  const remark = up < majority ? ": too few" : count("busy") > 0 ? ", busy" : "";
  return `${up} of ${states.length} operators${remark}`;
}

/** Says when an old figure was true, and why there is no newer one. */
function age({ current, value, at, error }: Reading<unknown>): string {
  if (current) return "";
  const since = new Date(at).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
  const cause = error ? whyFailed(error) : "Checking…";
  const retrying = error instanceof Unanswered && !error.denied ? " The page keeps trying." : "";
  return `${value === undefined ? "" : `As of ${since}. `}${cause}${retrying}`;
}

export function showBalances(reading: Reading<Holdings>): void {
  const { value, current, error } = reading;
  const amounts = [...(value?.balances ?? [])].map(([asset, amount]) => formatMoney(amount, asset));
  const instead =
    value && !value.unlisted
      ? value.accounts.some(({ changes }) => changes > 1n)
        ? "Nothing left"
        : "Nothing yet"
      : error || value
        ? "Balance unavailable"
        : "…";
  const lines = (amounts.length > 0 ? amounts : [instead]).map((textContent) => make("li", { textContent }));
  show("#balances", lines);
  show("#on-its-way", onItsWay(value?.onItsWay ?? [], value?.abandoned ?? []));
  const old = !current || value?.mayBeOld === true;
  say("#balance-title", (value && old ? "Last known balance" : "Balance") + (value ? placesOf(value) : ""));
  const unlisted =
    amounts.length > 0 ? "This leaves out any money in a treasury that this page does not list." : obstacles.unlisted_treasury;
  const doubt = value?.unlisted ? unlisted : old && "Your teller has not confirmed it. If notes wait, press Collect to make room.";
  const unclaimed =
    value?.unclaimed && "The operators could not record this visit, so a payer may still take its money back. Come back later.";
  say("#balance-age", (current && [doubt, unclaimed].filter(Boolean).join(" ")) || age(reading));
  find(".purse").classList.toggle("old", old);
}

/** Names the treasuries that a balance is of, since the wallet may have money in another that this page does not list. */
function placesOf({ treasuries, own }: Holdings): string {
  if (treasuries.length === 0) return " of the key itself";
  const places = ` in the ${treasuries.length > 1 ? "treasuries" : "treasury"} ${treasuries.map((id) => `${id.slice(0, 8)}…`).join(", ")}`;
  return [...own.values()].some((amount) => amount > 0n) ? `${places} and of the key itself` : places;
}

function onItsWay(dues: Holdings["onItsWay"], abandoned: Holdings["onItsWay"]): HTMLElement[] {
  const lines = dues.map(({ desk, asset, amount }) => `${formatMoney(amount, asset)} more is on its way from desk ${nameOf(desk)}.`);
  if (dues.length > 0) lines.push("You can spend it once that desk has upgraded, and handed it to your teller.");
  for (const { desk, asset, amount } of abandoned)
    lines.push(`Desk ${nameOf(desk)} was removed while it owed you ${formatMoney(amount, asset)}. Ask its treasury for that.`);
  return lines.map((textContent) => make("li", { textContent }));
}

export function showInbox(reading: Reading<Inbox>, heldReturns: number): void {
  const { notes, more } = reading.value ?? { notes: [], more: false };
  const unknown = reading.error ? "Waiting notes: unknown" : "Looking for notes…";
  const onlyReturns = heldReturns > 0 && notes.length === 0;
  const waiting = onlyReturns ? `Collect again, to send back ${counted(heldReturns, "more payment")}` : summary(notes, more);
  say("#waiting", reading.current ? waiting : unknown);
  // A long inbox on a slow phone is never current, and only collecting makes it shorter.
  find("#collect").hidden = !reading.sound || (heldReturns === 0 && notes.every((note) => note.unjudged));
  say("#inbox-state", reading.current && notes.length === 0 ? summary(notes, more) : age(reading));
  show(
    "#inbox",
    notes.map((note) => row(note)),
  );
  find("#inbox").classList.toggle("old", !reading.current);
  find("#more-inbox").hidden = !more;
}

function summary(notes: Incoming[], more: boolean): string {
  if (notes.length === 0) return "No notes are waiting.";
  if (more) return `More than ${notes.length} notes are waiting`;
  const totals: Balances = new Map();
  for (const note of notes) if (effectOf(note) > 0n && !note.treasury) totals.set(note.asset, (totals.get(note.asset) ?? 0n) + note.amount);
  const worth = [...totals].map(([asset, amount]) => signed(amount, asset));
  return `${counted(notes.length, "note")} waiting${worth.length > 0 && worth.length <= 3 ? `: ${worth.join(", ")}` : ""}`;
}

function row(entry: Entry, recall?: (sent: Sent) => void): HTMLElement {
  const item = find("li", find<HTMLTemplateElement>("#note").content).cloneNode(true) as HTMLElement;
  const set = (selector: string, properties: Partial<HTMLElement>) => Object.assign(find(selector, item), properties);
  const { party, title, sum, remark } = describe(entry);
  set(".party", { textContent: title });
  set(".sum", { textContent: sum });
  set(".memo", {
    textContent: toText(entry.memo.subarray(0, 8000)),
    className: "memoUnproved" in entry && entry.memoUnproved ? "memo unproved" : "memo",
  });
  set(".remarks", { textContent: [entry.time && when(entry.time), remark].filter(Boolean).join(" · ") });
  const { state, tone } = stateOf(entry);
  set(".state", { textContent: state, className: `state ${tone}` });
  const dealt = "to" in entry ? undefined : entry.dealt;
  set(".address", { textContent: party || (dealt ? "none" : "unknown") });
  set(".id", { textContent: entry.noteID || (entry.ref ?? "none") });
  if (dealt) set(".id-title", { textContent: entry.noteID ? "Trade id" : "Reference" });
  if ("to" in entry && !entry.cameBack && entry.legs.some(({ recallable }) => recallable)) {
    item.append(make("button", { className: "plain recall", textContent: "Take it back", onclick: () => recall?.(entry) }));
  }
  return item;
}

/** Says so while the list lacks some of the key's history. */
export function showLag(lags: boolean, error: unknown): void {
  say(
    "#activity-state",
    lags ? `This list may be incomplete. ${error ? whyFailed(error) : "The page is still reading your history…"}` : "",
  );
}

function untoldRow([asset, change]: Untold[number]): HTMLElement {
  const line = make("span", { className: "row" });
  line.append(make("span", { textContent: untoldTitle }), make("bdi", { className: "sum", textContent: signed(change, asset) }));
  const item = make("li", {});
  item.append(line);
  return item;
}

/** Shows the first of the entries, and warns while any is in doubt. What none explains has no date, and comes after the oldest. */
export function showActivity(entries: Entry[], untold: Untold, limit: number, recall: (sent: Sent) => void): void {
  const rows = entries.slice(0, limit).map((entry) => row(entry, recall));
  show("#activity", entries.length > limit ? rows : [...rows, ...untold.map(untoldRow)]);
  find("#more-activity").hidden = entries.length <= limit;
  say("#more-activity", `Show more (${entries.length - limit} older)`);

  const doubtful = entries.filter(isSettling);
  const payments = doubtful.filter((entry) => "to" in entry);
  const warnings = payments.map(
    (sent) => `${formatMoney(sent.amount, sent.asset)} to ${nameOf(sent.to)} is not confirmed yet. ${outlookOf(sent)}`,
  );
  if (payments.length > 0) warnings.push("Do not pay again.");
  const deals = doubtful.flatMap((entry) =>
    !("to" in entry) && entry.dealt ? `${entry.dealt.title} is not confirmed yet. Do not repeat it.` : [],
  );
  warnings.push(...deals);
  if (doubtful.length > payments.length + deals.length) warnings.push("A collection is not confirmed yet. Its notes are safe.");
  tell("#doubts", doubtful.length > 0 ? `${warnings.join(" ")} This page keeps checking.` : "", "in_doubt");
}
