// The wallet page: an example of the client.
import { encodeQR } from "qr";
import { browserStore, isOffer, Key, messageOf, Wallet, type Directory } from "../src/index.js";
import { needsCollecting } from "./activity.js";
import { wireBackup } from "./backup.js";
import { wireBuying } from "./buying.js";
import { useClockOf } from "./clock.js";
import { hasLapsed } from "./consent.js";
import { copyOnClick, field, find, ignoreDoubleClicks, onSubmit, say, tell } from "./dom.js";
import { enter, saveToken } from "./entry.js";
import { Keyring } from "./keyring.js";
import { dropStoredKey, lock } from "./lock.js";
import { useDecimals } from "./money.js";
import { useNames } from "./names.js";
import { keepACopy } from "./offline.js";
import { openLinkedRequest, wirePayment } from "./payment.js";
import { wireProtection } from "./recovery.js";
import { wireSelling } from "./selling.js";
import { Session } from "./session.js";
import { loadNetwork } from "./start.js";
import { counted, why } from "./words.js";

/** check.ts sets it, and says so on the page if it is false. */
declare const browserFits: Promise<boolean>;

/** How long the page goes on saying how a collection ended. What is left in doubt has a warning of its own. */
const collectedMs = 10_000;

function wireCollection(session: Session): void {
  const notice = "#collection .notice";
  let clearing: ReturnType<typeof setTimeout> | undefined;
  onSubmit("#collection", async () => {
    clearTimeout(clearing);
    const { notes: all, ...verdict } = await session.write(() => session.wallet.collect());
    const notes = all.filter(needsCollecting);
    const count = notes.length > 0 ? `Collected ${counted(notes.length, "note")}. ` : "";
    if (verdict.outcome === "saved") tell(notice, count || "Nothing was left to collect.", "saved");
    else tell(notice, `${count}${why(verdict)} The notes that wait are safe.`, verdict.outcome);
    clearing = setTimeout(() => tell(notice, ""), collectedMs);
  });
}

function wireAddress(address: string): void {
  say("#address", address);
  find<HTMLImageElement>("#address-code img").src = encodeQR(address, "data-url", { border: 4, scale: 5 });
  copyOnClick(find("#copy"), address);
}

function useDirectory({ decimals, names }: Directory): void {
  for (const id of ["amount", "spend", "give", "want"]) field(id).value = ""; // what was typed may have been in other units
  useDecimals(decimals);
  useNames(names);
}

async function main(): Promise<void> {
  if (window.top !== window) throw new Error("The wallet does not run inside another page.");
  if (!isSecureContext) throw new Error("The wallet needs HTTPS, or a page on localhost: browsers offer no cryptography elsewhere.");
  if (!(await browserFits)) return;
  dropStoredKey();
  ignoreDoubleClicks();
  const [network, store] = await Promise.all([loadNetwork(useDirectory), browserStore()]);
  keepACopy();
  const keyring = new Keyring(store);
  const { keyFile, token, isNew = false } = await enter(network, store, keyring);
  const session = new Session(network, new Wallet({ network, token, key: Key.parse(keyFile), keyFile, store, withhold: hasLapsed }));

  useClockOf(session.wallet);
  wireAddress(session.wallet.address);
  wireCollection(session);
  wirePayment(session, network);
  const openLinkedOffer = wireBuying(session);
  wireSelling(session);
  await wireBackup(session, keyring, { keyFile, token });
  await wireProtection(network, session.wallet, keyring, isNew);
  find("#lock").onclick = lock;
  onSubmit("#retoken", async () => {
    await saveToken(network, store, field("new-token").value, session.wallet.address);
    location.reload();
  });
  session.start();
  find("#wallet").hidden = false;
  scrollTo(0, 0);
  addEventListener("hashchange", openLinkedRequest);
  addEventListener("hashchange", () => isOffer(location.hash) && openLinkedOffer());
  openLinkedRequest();
  openLinkedOffer();
}

main().catch((error: unknown) => tell("#fatal", messageOf(error), "refused"));
