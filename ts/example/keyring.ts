// The keys of this browser, each encrypted under a passphrase. There is one for each address.
import { formatAddress, fromText, Key, protectionLine, toText, type Store } from "../src/index.js";

/** OWASP's advice for PBKDF2 with SHA-256. */
const iterations = 600_000;

interface Locked {
  address: string;
  iterations: number;
  salt: Uint8Array<ArrayBuffer>;
  sealed: ArrayBuffer;
  added: number;
  /** How many recoveries made this key, unless a treasury has refused it. */
  generation?: number;
}

// Each salt gives a key of its own, which seals once, so the nonce can be zero.
const aes = { name: "AES-GCM", length: 256, iv: new Uint8Array(12) };

async function derive(passphrase: string, { salt, iterations }: Pick<Locked, "salt" | "iterations">): Promise<CryptoKey> {
  const secret = await crypto.subtle.importKey("raw", new Uint8Array(fromText(passphrase.normalize())), "PBKDF2", false, ["deriveKey"]);
  return crypto.subtle.deriveKey({ name: "PBKDF2", hash: "SHA-256", salt, iterations }, secret, aes, false, ["encrypt", "decrypt"]);
}

export const addressOf = (keyFile: string): string => formatAddress(Key.parse(keyFile).wallet);

const generationOf = (keyFile: string): number => Key.parse(keyFile).tie?.custody.generation ?? 0;

export class Keyring {
  constructor(private readonly store: Store) {}

  /** Returns the addresses of the encrypted keys, newest first. */
  async addresses(): Promise<string[]> {
    const all = (await this.store.list("keys/")) as Locked[];
    return all.sort((a, b) => b.added - a.added).map(({ address }) => address);
  }

  /** Returns a key that was stored before keys had passphrases, until `add` has encrypted it. */
  async unencrypted(): Promise<string | undefined> {
    return (await this.store.get("key")) as string | undefined;
  }

  /** Stores the text of a key file. Adding a key again gives it a new passphrase. */
  async add(keyFile: string, passphrase: string, refused = false): Promise<void> {
    const [address, generation] = [addressOf(keyFile), refused ? 0 : generationOf(keyFile)];
    const recipe = { iterations, salt: crypto.getRandomValues(new Uint8Array(16)) };
    const sealed = await crypto.subtle.encrypt(aes, await derive(passphrase, recipe), new Uint8Array(fromText(keyFile)));
    await this.store.put(`keys/${address}`, { address, ...recipe, sealed, added: Date.now(), generation } satisfies Locked);
    const unencrypted = await this.unencrypted();
    if (unencrypted && addressOf(unencrypted) === address) await this.store.delete("key");
  }

  /** Reports whether this browser has a key that has shut that one out. */
  async hasLater(keyFile: string): Promise<boolean> {
    const held = (await this.store.get(`keys/${addressOf(keyFile)}`)) as Locked | undefined;
    return (held?.generation ?? 0) > generationOf(keyFile);
  }

  async unlock(address: string, passphrase: string): Promise<string> {
    const locked = (await this.store.get(`keys/${address}`)) as Locked;
    const plain = await crypto.subtle.decrypt(aes, await derive(passphrase, locked), locked.sealed).catch(() => {
      throw new Error("That is not this wallet's passphrase. If you have forgotten it, restore the saved key, or use your recovery words.");
    });
    const [keyFile, recovery] = [toText(new Uint8Array(plain)), await this.store.get(`words/${address}`)];
    return typeof recovery === "string" && !Key.parse(keyFile).tie ? `${protectionLine(recovery)}\n${keyFile}` : keyFile;
  }

  async hasWords(address: string): Promise<boolean> {
    return (await this.store.get(`words/${address}`)) !== undefined;
  }

  /** Records that a wallet has recovery words, with the address of their key if that is known. */
  noteWords(address: string, recovery?: string): Promise<void> {
    return this.store.put(`words/${address}`, recovery ?? true);
  }

  async hasCopy(address: string): Promise<boolean> {
    return (await this.store.get(`copied/${address}`)) === true;
  }

  /** Records that the user has a copy of a key outside the browser. */
  noteCopy(address: string): Promise<void> {
    return this.store.put(`copied/${address}`, true);
  }
}
