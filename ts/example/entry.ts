// The first screen, which unlocks, makes or restores a key, and takes a token.
import { holderOf, isOffer, Key, parseWords, recoveryAddressOf, type Network, type Store } from "../src/index.js";
import { field, find, onSubmit, say } from "./dom.js";
import { addressOf, type Keyring } from "./keyring.js";
import { linkedRequest } from "./links.js";
import { lock, obeyLocks } from "./lock.js";
import { linksToOtherPages } from "./other_pages.js";
import { recoverKey, type RecoveredKey } from "./recovery.js";
import { short } from "./words.js";

const minPassphrase = 8;
const maxKeyFile = 1 << 20;

export interface Login {
  keyFile: string;
  token: string;
  /** The page has just made the key. */
  isNew?: boolean;
}

const tokenKey = (holder: string | undefined) => (holder ? `token/${holder}` : "token");

const notProtected = "# This file is not encrypted. Whoever reads it can spend the wallet's balance.";
const tokenLine = "# token: ";

/** Returns the file that brings a wallet back in another browser. To the command line, the token is a comment. */
export function savedKeyFile({ keyFile, token }: Login): string {
  const kept = keyFile
    .trim()
    .split(/\r?\n/)
    .filter((line) => line !== notProtected && !line.startsWith(tokenLine));
  return [notProtected, ...kept, tokenLine + token.trim(), ""].join("\n");
}

/** Returns the token that is bound to the address, or else one that is bound to none, or else the one in the key's file. */
async function storedToken(network: Network, store: Store, address?: string, keyFile = ""): Promise<string | undefined> {
  const saved = keyFile.split(tokenLine)[1]?.split(/\s/)[0];
  for (const token of [await store.get(tokenKey(address)), await store.get(tokenKey(undefined)), saved] as string[]) {
    try {
      network.parseToken(token);
      return token;
    } catch {
      // none, or one of a network that was at this address before
    }
  }
  return undefined;
}

/** Stores a token. With an address, it must work with that key, and replaces the one that the key had. */
export async function saveToken(network: Network, store: Store, token: string, address?: string): Promise<void> {
  const holder = holderOf(network.parseToken(token));
  if (address && holder && holder !== address) throw new Error(`That token is for another address, ${short(holder)}.`);
  await store.put(tokenKey(holder), token);
  if (address && !holder) await store.put(tokenKey(address), "");
}

/** Returns the key and the token. */
export async function enter(network: Network, store: Store, keyring: Keyring): Promise<Login> {
  const tellOfLink = () => {
    document.querySelector("#linked")?.toggleAttribute("hidden", !linkedRequest());
    document.querySelector("#linked-offer")?.toggleAttribute("hidden", !isOffer(location.hash));
    const link = linkedRequest() ?? (isOffer(location.hash) ? location.href : undefined);
    document.querySelector("#other-pages")?.replaceChildren(...(link ? linksToOtherPages(network, link) : []));
  };
  addEventListener("hashchange", tellOfLink);
  tellOfLink();
  const { keyFile, isNew } = await askForKey(network, store, keyring);
  obeyLocks();
  const address = addressOf(keyFile);
  return { keyFile, isNew, token: (await storedToken(network, store, address, keyFile)) ?? (await askForToken(network, store, address)) };
}

async function askForKey(network: Network, store: Store, keyring: Keyring): Promise<{ keyFile: string; isNew: boolean }> {
  const [addresses, unencrypted] = [await keyring.addresses(), await keyring.unencrypted()];
  offerChoices(addresses, unencrypted);
  say("#network", network.name);
  const hasToken = (await storedToken(network, store, addresses[0])) !== undefined;
  const askForTokenIfNeeded = () => (find("#token-entry").hidden = hasToken && field("choice").value !== "recover");
  askForTokenIfNeeded();
  find("#choice").addEventListener("change", askForTokenIfNeeded);
  const recover = async (words: string) => recoverKey(network, await storedToken(network, store, recoveryAddressOf(network, words)), words);
  find("#setup").hidden = false;
  const keyFile = await new Promise<string>((done) =>
    onSubmit("#setup", async () => {
      if (field("token").value.trim()) await saveToken(network, store, field("token").value);
      done(await chosenKey(keyring, unencrypted, recover));
    }),
  );
  const isNew = field("choice").value === "new";
  find("#setup").remove(); // with the secrets that were typed into it
  return { keyFile, isNew };
}

/** A token that is bound to an address can only be asked for once there is a key. */
async function askForToken(network: Network, store: Store, address: string): Promise<string> {
  say("#signup-address", address);
  find("#signup").hidden = false;
  find("#signup-lock").onclick = lock;
  const token = await new Promise<string>((done) =>
    onSubmit("#signup", async () => {
      await saveToken(network, store, field("signup-token").value, address);
      done(field("signup-token").value);
    }),
  );
  find("#signup").remove();
  return token;
}

function offerChoices(addresses: string[], unencrypted: string | undefined): void {
  const choice = find<HTMLSelectElement>("#choice");
  choice.prepend(...addresses.map((address) => new Option(`Unlock ${short(address)}`, address)));
  if (unencrypted) choice.prepend(new Option(`Give ${short(addressOf(unencrypted))} a passphrase`, "encrypt"));
  choice.selectedIndex = 0;
  const showFields = () => {
    const unlocking = addresses.includes(choice.value);
    find("#restore").hidden = choice.value !== "restore";
    find("#recover").hidden = choice.value !== "recover";
    find("#choosing").hidden = unlocking;
    field("passphrase").autocomplete = unlocking ? "current-password" : "new-password";
  };
  choice.onchange = showFields;
  showFields();
  field("secret").oninput = () => (field("key-file").value = ""); // the text then counts, and not an earlier file
}

async function chosenKey(
  keyring: Keyring,
  unencrypted: string | undefined,
  recover: (words: string) => Promise<RecoveredKey>,
): Promise<string> {
  const choice = field("choice").value;
  const passphrase = field("passphrase").value;
  const restored = (await field("key-file").files?.[0]?.slice(0, maxKeyFile).text()) ?? field("secret").value;
  const toAdd: Record<string, string | undefined> = { new: Key.generate().export(), restore: restored, encrypt: unencrypted };
  const given = toAdd[choice];
  if (given === undefined && choice !== "recover") return keyring.unlock(choice, passphrase);

  if (given === undefined) parseWords(field("recovery-words").value);
  else if (await keyring.hasLater(given))
    throw new Error(
      "That key was shut out when this wallet was recovered. Open the wallet that this browser has, or use your recovery words.",
    );
  if (passphrase.length < minPassphrase) throw new Error(`Choose a passphrase of at least ${minPassphrase} characters.`);
  if (passphrase !== field("repeated").value) throw new Error("The two passphrases differ.");
  // This comes last, since it shuts the earlier keys out.
  const { keyFile, refused } = given === undefined ? await recover(field("recovery-words").value) : { keyFile: given, refused: false };
  const address = addressOf(keyFile);
  await keyring.add(keyFile, passphrase, refused);
  if (Key.parse(keyFile).tie) await keyring.noteWords(address);
  if (choice === "restore" || choice === "recover") await keyring.noteCopy(address);
  return keyFile;
}
