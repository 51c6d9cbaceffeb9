// Shows the last close of the books. The node passes its notice on encrypted, and only the link has the secret.
import { $, list, say } from "./draw.js";

const bytes = (base64) => Uint8Array.from(atob(base64.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));

// The link has a chain and a secret for each auditor.
const auditors = () => (sessionStorage.closes ? sessionStorage.closes.split(",").map((pair) => pair.split(".")) : []);

export const noticeChains = () => auditors().map(([chain]) => chain).join(",");

async function open(notice, secret) {
  const sealed = bytes(notice), key = await crypto.subtle.importKey("raw", bytes(secret), "AES-GCM", false, ["decrypt"]);
  return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, 12) }, key, sealed.slice(12))));
}

// readClose returns the latest close in a view, and whether each auditor's could be read.
export async function readClose(view) {
  const opened = await Promise.allSettled(auditors().map(async ([, secret], i) => view.closes[i] && open(view.closes[i], secret)));
  const closes = opened.map(({ value }) => value).filter(Boolean).sort((a, b) => new Date(b.time) - new Date(a.time));
  return { last: closes[0], sure: opened.every(({ status }) => status === "fulfilled") };
}

function outcome({ last, sure }) {
  if (!sure) return ["warn", "The last close cannot be read just now."];
  if (!last) return ["", "The books have not been closed yet."];
  const when = new Date(last.time).toLocaleString("en", { dateStyle: "medium", timeStyle: "long" });
  const [tone, finding] = last.faults.length > 0 ? ["bad", "The books are wrong"] : ["good", "The books balance"];
  return [tone, `${finding}, as of ${when}, at height ${last.height.toLocaleString("en")}.`];
}

// drawClose takes the desks' names by address.
export function drawClose(close, names) {
  $("#close").hidden = auditors().length === 0;
  const [tone, text] = outcome(close), { totals = [], faults = [], whole = true } = (close.sure && close.last) || {};
  $("#outcome").className = `state ${tone}`;
  say($("#outcome"), text);
  list($("#faults"), "#fault", faults, (row, fault) => {
    say(row, fault.text.replace(/nr[a-z2-7]{64}/g, (address) => (names.has(address) ? `${names.get(address)} (${address})` : address)));
  });
  list($("#totals"), "#total", totals, (tile, total) => {
    say($("h3", tile), total.asset);
    for (const field of ["total", "held_by_desks", "owed_to_wallets"]) say($(`.${field}`, tile), BigInt(total[field]).toLocaleString("en"));
  });
  say($("#units"), totals.length === 0 ? "" : `Amounts are in each asset's smallest unit.${whole ? "" : " The auditor's report has more than fits here."}`);
}
