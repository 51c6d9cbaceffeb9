// Shows the last close of the books. The node passes its notice on encrypted, and only the link has the secret.
import { $, list, nameOf, say } from "./draw.js";

const bytes = (base64) => Uint8Array.from(atob(base64.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));

// The link has a chain, a secret and the start of the address of each auditor.
const auditors = () => (sessionStorage.closes ? sessionStorage.closes.split(",").map((parts) => parts.split(".")) : []);

export const noticeChains = () => auditors().map(([chain]) => chain).join(",");

async function open(notice, secret) {
  const sealed = bytes(notice), key = await crypto.subtle.importKey("raw", bytes(secret), "AES-GCM", false, ["decrypt"]);
  return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, 12) }, key, sealed.slice(12))));
}

const latest = (closes) => closes.filter((close) => close?.time).sort((a, b) => new Date(b.time) - new Date(a.time))[0];

// readClose returns whether each auditor's closes could be read, the last that has ended, and the latest of any later ones that have not.
// It also returns the one to show, which is the worst: a fault stands until its own auditor has closed again, or has gone.
export async function readClose(view) {
  const opened = await Promise.allSettled(auditors().map(async ([, secret], i) => view.closes[i] && open(view.closes[i], secret)));
  if (!view.root || opened.some(({ status }) => status !== "fulfilled")) return { sure: false };
  const news = opened.map(({ value }) => value), last = latest(news);
  const later = news.map((one) => one?.open).filter((close) => close && latest([last, close]) === close);
  const stays = (i) => view.root.auditors.some((address) => address.startsWith(auditors()[i][2] ?? ""));
  const standing = news.filter((_, i) => stays(i)).flatMap((one) => [one, one?.open]);
  const shown = latest([...standing, ...later].filter((close) => close?.faults?.length > 0)) ?? last;
  return { sure: true, last, begun: latest(later), shown, root: view.root };
}

const when = (close) => new Date(close.time).toLocaleString("en", { dateStyle: "medium", timeStyle: "long" });
const counted = (count, one, many) => `${count} ${count === 1 ? one : many}`;

// unchecked lists what a close that has ended does not show.
function unchecked({ caveats }, root) {
  if (!caveats) return ["An earlier release made this close, and did not say what it left unchecked."];
  const { expected, abandoned, accepted, losses, version } = caveats;
  return [
    !expected && "No bank's figure was checked, so deposits and payouts are each member's own word.",
    abandoned > 0 && `${counted(abandoned, "desk has", "desks have")} left with no last answer. Deposits and payouts there are not counted.`,
    accepted > 0 && `This close took ${counted(accepted, "opening position", "opening positions")} on trust.`,
    losses > 0 && "Money that a recovery lost is written off. The auditor's report has the amounts.",
    version < root.version && "The treasury's members have changed since this close.",
  ];
}

function unended(close, name) {
  const { waits, waits_for: first, cannot_tell: cannotTell } = close.caveats;
  const members = first.map(name).join(", ") + (waits > first.length ? ` and ${waits - first.length} more` : "");
  const why = cannotTell ? "It cannot tell whether the books are right, since a desk has left with no last answer." : `It waits for ${members}.`;
  return `The close of ${when(close)} has not ended. ${why}`;
}

function caveatsOf({ sure, last, begun, root }, name) {
  if (!sure) return [];
  const covered = (address) => auditors().some(([, , start]) => start && address.startsWith(start));
  return [
    !root.auditors.every(covered) && "This link does not cover every auditor, so it may miss a later close. 'noterelay live' makes a new one, for the first eight.",
    begun && unended(begun, name),
    ...(begun?.caveats.doubts ?? []).map((doubt) => `Not settled yet: ${doubt}.`),
    ...(last ? unchecked(last, root) : []),
  ].filter(Boolean);
}

// outcome is green only for the latest close, and only if that has left nothing unchecked.
function outcome(sure, close, caveats) {
  if (!sure) return ["warn", "The last close cannot be read just now."];
  if (!close) return [caveats.length > 0 ? "warn" : "", "No close has been left for this key. One from before it joined, or by an auditor that has gone, is not shown."];
  const asOf = `as of ${when(close)}, at height ${close.height.toLocaleString("en")}.`;
  if (close.faults.length > 0) return ["bad", `The books are wrong, ${asOf}`];
  return caveats.length > 0 ? ["warn", `The books add up, with reservations, ${asOf}`] : ["good", `The books balance, ${asOf}`];
}

// drawClose takes the desks' names by address.
export function drawClose(close, names) {
  $("#close").hidden = auditors().length === 0 && !(close.root?.auditors.length > 0);
  const { shown } = close;
  const caveats = caveatsOf({ ...close, last: shown === close.last ? shown : undefined }, (address) => nameOf(close.root, address, names));
  const [tone, text] = outcome(close.sure, shown, caveats), { totals = [], faults = [], whole = true } = shown ?? {};
  $("#outcome").className = `state ${tone}`;
  say($("#outcome"), text);
  const named = (address) => (names.has(address) ? `${names.get(address)} (${address})` : address);
  const sayWithNames = (row, words) => say(row, words.replace(/nr[a-z2-7]{64}/g, named));
  list($("#caveats"), "#fault", caveats, sayWithNames);
  list($("#faults"), "#fault", faults.map((fault) => fault.text), sayWithNames);
  list($("#totals"), "#total", totals, (tile, total) => {
    say($("h3", tile), total.asset);
    for (const field of ["total", "held_by_desks", "owed_to_wallets"]) say($(`.${field}`, tile), BigInt(total[field]).toLocaleString("en"));
  });
  say($("#units"), totals.length === 0 ? "" : `Amounts are in each asset's smallest unit.${whole ? "" : " The auditor's report has more than fits here."}`);
}
