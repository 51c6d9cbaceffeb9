// Gets the key and the history out of the browser.
import { Key, toText } from "../src/index.js";
import { describe, stateOf, type Entry } from "./activity.js";
import { download, find, say, tell } from "./dom.js";
import { savedKeyFile, type Login } from "./entry.js";
import type { Keyring } from "./keyring.js";
import { decimal, unitOf } from "./money.js";
import type { Session } from "./session.js";
import { changeOf, untoldChanges, untoldTitle, type Untold } from "./untold.js";
import { whyFailed } from "./words.js";

/** Quotes a cell. A spreadsheet would run a stranger's memo that starts like a formula, so such a one gets an apostrophe. */
const cell = (text: string) => `"${text.replace(/^(?=\s*[=+\-@])/, "'").replaceAll('"', '""')}"`;

function untoldRow([asset, change]: [string, bigint]): string[] {
  const columns = [change, -change].map((amount) => decimal(amount > 0n ? amount : 0n, asset));
  return ["", "", ...columns, unitOf(asset), untoldTitle, "", "", ""];
}

function historyCSV(entries: Entry[], untold: Untold = []): string {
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
  return "\ufeff" + [titles, ...rows, ...untold.map(untoldRow)].map((row) => row.map(cell).join(",") + "\r\n").join("");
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
  const section = find<HTMLDetailsElement>("#backup");
  section.ontoggle = () => {
    if (!section.open) say("#exported", ""); // the event of its opening can come after the click that shows the key
  };
  const readBalance = () => session.wallet.balance().catch(() => undefined); // it may need a teller, which the history does not
  find("#save-history").onclick = async () => {
    tell("#history-state", "Reading your history…");
    try {
      const before = await readBalance();
      const traced = await session.readAllActivity();
      const entries = session.activity;
      const untold = untoldChanges(before, entries, before && (await readBalance()));
      download(`${name}.csv`, historyCSV(entries, untold));
      const flaws = [
        untold ? "" : "The file could not be checked against your balance, so it may not add up.",
        traced ? "" : "Some payments could not be traced, so the file may not say whether they have arrived.",
      ].filter(Boolean);
      tell("#history-state", flaws.length > 0 ? `${flaws.join(" ")} Save it again later.` : "");
    } catch (error) {
      tell("#history-state", `No file was saved, since it could lack payments. ${whyFailed(error)}`, "refused");
    }
  };
  find("#reminder").hidden = await keyring.hasCopy(address);
}
