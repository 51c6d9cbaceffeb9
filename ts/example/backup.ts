// Gets the key and the history out of the browser.
import { Key, toText } from "../src/index.js";
import { describe, effectOf, stateOf, type Entry } from "./activity.js";
import { download, find, say, tell } from "./dom.js";
import { savedKeyFile, type Login } from "./entry.js";
import type { Keyring } from "./keyring.js";
import { decimal, unitOf } from "./money.js";
import type { Session } from "./session.js";
import { whyFailed } from "./words.js";

/** Quotes a cell. A spreadsheet would run a stranger's memo that starts like a formula, so such a one gets an apostrophe. */
const cell = (text: string) => `"${text.replace(/^(?=\s*[=+\-@])/, "'").replaceAll('"', '""')}"`;

/** Only what is saved counts, so that the columns add up to the balance. */
const changeOf = (entry: Entry) => (entry.outcome === "saved" ? effectOf(entry) : 0n);

function historyCSV(entries: Entry[]): string {
  const rows = entries.map((entry) => [
    entry.time ? new Date(entry.time).toISOString() : "",
    describe(entry).party,
    decimal(changeOf(entry) > 0n ? entry.amount : 0n, entry.asset),
    decimal(changeOf(entry) < 0n ? entry.amount : 0n, entry.asset),
    unitOf(entry.asset),
    describe(entry).remark,
    stateOf(entry).state,
    toText(entry.memo),
    entry.noteID ?? "",
  ]);
  const titles = ["time", "address", "credited", "debited", "asset", "remark", "state", "memo", "note id"];
  return "\ufeff" + [titles, ...rows].map((row) => row.map(cell).join(",") + "\r\n").join("");
}

export async function wireBackup(session: Session, keyring: Keyring, login: Login): Promise<void> {
  const { address } = session.wallet;
  const name = `wallet-${address.slice(0, 10)}`;
  for (const button of document.querySelectorAll<HTMLElement>(".save-key")) {
    button.onclick = () => {
      download(`${name}.key`, savedKeyFile(login));
      find("#have-key").hidden = false;
    };
  }
  // A page cannot tell that a download was cancelled, so only its user can end the reminder.
  find("#have-key").onclick = async () => {
    await keyring.noteCopy(address);
    find("#reminder").hidden = true;
  };
  find("#reveal").onclick = () => say("#exported", Key.parse(login.keyFile).export());
  find("#backup").ontoggle = () => say("#exported", "");
  find("#save-history").onclick = async () => {
    tell("#history-state", "Reading your history…");
    try {
      await session.readStatement();
      await session.readActivity();
      download(`${name}.csv`, historyCSV(session.activity));
      tell("#history-state", "");
    } catch (error) {
      tell("#history-state", `No file was saved, since it could lack payments. ${whyFailed(error)}`, "refused");
    }
  };
  find("#reminder").hidden = await keyring.hasCopy(address);
}
