// The first screen, which unlocks, makes or restores a key, and takes a token.
import { Key, type Network, type Store } from "../src/index.js";
import { field, find, onSubmit, say } from "./dom.js";
import { addressOf, type Keyring } from "./keyring.js";
import { short } from "./words.js";

const minPassphrase = 8;
const maxKeyFile = 1 << 20;

export interface Login {
  keyFile: string;
  token: string;
}

async function storedToken(network: Network, store: Store): Promise<string | undefined> {
  const token = (await store.get("token")) as string;
  try {
    network.parseToken(token);
    return token;
  } catch {
    return undefined; // none, or one of a network that was at this address before
  }
}

export async function saveToken(network: Network, store: Store, token: string): Promise<void> {
  network.parseToken(token);
  await store.put("token", token);
}

/** Forgets the unlocked key, and goes back to the first screen. */
export function lock(): void {
  sessionStorage.removeItem("key");
  location.reload();
}

/** Returns the key and the token. A key stays unlocked until its tab closes, so that a reload asks nothing. */
export async function enter(network: Network, store: Store, keyring: Keyring): Promise<Login> {
  const token = await storedToken(network, store);
  const keyFile = sessionStorage.getItem("key");
  const addresses = await keyring.addresses();
  if (token && keyFile && addresses.includes(addressOf(keyFile))) return { keyFile, token };

  const unencrypted = await keyring.unencrypted();
  offerChoices(addresses, unencrypted);
  say("#network", network.name);
  find("#token-entry").hidden = token !== undefined;
  find("#setup").hidden = false;
  const login = await new Promise<Login>((done) =>
    onSubmit("#setup", async () => {
      if (!token) await saveToken(network, store, field("token").value);
      done({ keyFile: await chosenKey(keyring, unencrypted), token: token ?? field("token").value });
    }),
  );
  sessionStorage.setItem("key", login.keyFile);
  find("#setup").remove(); // with the secrets that were typed into it
  return login;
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
