// The first screen, which unlocks, makes or restores a key, and takes a token.
import { holderOf, Key, type Network, type Store } from "../src/index.js";
import { field, find, onSubmit, say } from "./dom.js";
import { addressOf, type Keyring } from "./keyring.js";
import { short } from "./words.js";

const minPassphrase = 8;
const maxKeyFile = 1 << 20;

export interface Login {
  keyFile: string;
  token: string;
}

const tokenKey = (holder: string | undefined) => (holder ? `token/${holder}` : "token");

/** Returns the token that is bound to the address, or else one that is bound to none. */
async function storedToken(network: Network, store: Store, address?: string): Promise<string | undefined> {
  for (const holder of [address, undefined]) {
    const token = (await store.get(tokenKey(holder))) as string;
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

/** Forgets the unlocked key, and goes back to the first screen. */
export function lock(): void {
  sessionStorage.removeItem("key");
  location.reload();
}

/** Returns the key and the token. A key stays unlocked until its tab closes, so that a reload asks nothing. */
export async function enter(network: Network, store: Store, keyring: Keyring): Promise<Login> {
  const unlocked = sessionStorage.getItem("key");
  const stillHere = unlocked && (await keyring.addresses()).includes(addressOf(unlocked));
  const keyFile = stillHere ? unlocked : await askForKey(network, store, keyring);
  const address = addressOf(keyFile);
  return { keyFile, token: (await storedToken(network, store, address)) ?? (await askForToken(network, store, address)) };
}

async function askForKey(network: Network, store: Store, keyring: Keyring): Promise<string> {
  const [addresses, unencrypted] = [await keyring.addresses(), await keyring.unencrypted()];
  offerChoices(addresses, unencrypted);
  say("#network", network.name);
  find("#token-entry").hidden = (await storedToken(network, store, addresses[0])) !== undefined;
  find("#setup").hidden = false;
  const keyFile = await new Promise<string>((done) =>
    onSubmit("#setup", async () => {
      if (field("token").value.trim()) await saveToken(network, store, field("token").value);
      done(await chosenKey(keyring, unencrypted));
    }),
  );
  sessionStorage.setItem("key", keyFile);
  find("#setup").remove(); // with the secrets that were typed into it
  return keyFile;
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
    find("#choosing").hidden = unlocking;
    field("passphrase").autocomplete = unlocking ? "current-password" : "new-password";
  };
  choice.onchange = showFields;
  showFields();
  field("key-file").onchange = async () => {
    field("secret").value = (await field("key-file").files?.[0]?.slice(0, maxKeyFile).text()) ?? "";
  };
}

async function chosenKey(keyring: Keyring, unencrypted: string | undefined): Promise<string> {
  const choice = field("choice").value;
  const passphrase = field("passphrase").value;
  const toAdd: Record<string, string | undefined> = { new: Key.generate().export(), restore: field("secret").value, encrypt: unencrypted };
  const keyFile = toAdd[choice];
  if (keyFile === undefined) return keyring.unlock(choice, passphrase);

  const address = addressOf(keyFile);
  if (passphrase.length < minPassphrase) throw new Error(`Choose a passphrase of at least ${minPassphrase} characters.`);
  if (passphrase !== field("repeated").value) throw new Error("The two passphrases differ.");
  await keyring.add(keyFile, passphrase);
  if (choice === "restore") await keyring.noteCopy(address);
  return keyFile;
}
