// Keys, signatures, and the text forms of addresses and keys.
import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { base32nopad } from "@scure/base";
import { decode, encode, fixed, fromText, struct, u16, type Codec } from "./codec.js";
import { check, rejectAs } from "./errors.js";

/** Returns "nr" and 64 base32 digits, which end in a checksum. */
export function formatAddress(address: Uint8Array): string {
  return "nr" + base32nopad.encode(concatBytes(address, sha256(address).subarray(0, 8))).toLowerCase();
}

/** Reads an address in either case, and catches typos. */
export function parseAddress(text: string): Uint8Array {
  text = typeof text === "string" ? text.trim().toLowerCase() : "";
  check(/^nr[a-z2-7]{64}$/.test(text), "malformed", 'not an address: one is "nr" and 64 letters and digits');
  const address = base32nopad.decode(text.slice(2).toUpperCase()).slice(0, 32);
  check(formatAddress(address) === text, "checksum", "the address has a typo: its checksum does not match");
  return address;
}

/** Reports whether an address is a canonical point that only one key can read and sign for. */
export function usable(address: Uint8Array): boolean {
  try {
    return !ed25519.Point.fromBytes(address, false).isSmallOrder();
  } catch {
    return false;
  }
}

export function verifySignature(address: Uint8Array, digest: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, digest, address, { zip215: true });
}

/** Names a wallet's recovery key. From generation 1 on it also entitles another key than the first to act for the wallet. */
export interface Custody {
  recovery: Uint8Array;
  generation: number;
  granted?: { signer: Uint8Array; byRecovery: Uint8Array; byAddress: Uint8Array };
}

const Named = struct({ recovery: fixed(32), generation: u16 });
const Granted = struct({ signer: fixed(32), byRecovery: fixed(64), byAddress: fixed(64) });

export const Custody: Codec<Custody> = {
  write(out, custody) {
    Named.write(out, custody);
    if (custody.granted) Granted.write(out, custody.granted);
  },
  read(input) {
    const named = Named.read(input);
    return named.generation > 0 ? { ...named, granted: Granted.read(input) } : named;
  },
};

const Recovered = struct({ first: fixed(32), seed: fixed(32), custody: Custody });
const recoveredPrefix = "nrsecret3.";
const damaged = "the key is damaged: its checksum does not match";

/** Lets each generation of a wallet's keys read the history of those before it, and tells nothing of a later one. */
export const seedBefore = (seed: Uint8Array): Uint8Array => sha256(concatBytes(fromText("noterelay earlier key"), seed));

/** Returns the comment by which the file of a wallet's first key names the address of its recovery key. */
export const protectionLine = (recovery: string): string => `# protected-by: ${bytesToHex(parseAddress(recovery))}`;

/** The secret behind an address. To be paid, give out its `wallet`. */
export class Key {
  readonly address: Uint8Array;
  readonly #seed: Uint8Array; // private, so that logging a key does not show it

  /** `forDesk` says that its file was marked as a desk's, whose chain a wallet must not begin. */
  constructor(
    seed: Uint8Array,
    readonly forDesk = false,
    /** What a wallet's key knows of its recovery key. It has the `first` if it has replaced that. */
    readonly tie?: { custody: Custody; first?: Key },
  ) {
    this.#seed = seed;
    this.address = ed25519.getPublicKey(seed);
  }

  static generate(): Key {
    return new Key(randomBytes(32));
  }

  /** Reads a key file of the command line, or its one line. */
  static parse(text: string): Key {
    check(typeof text === "string", "malformed", "a secret key is text");
    const marked = text.replace(/^\s*#.*$/gm, "").trim();
    const line = marked.replace(/\.desk$/, "");
    if (line.startsWith(recoveredPrefix)) return Key.#parseRecovered(line.slice(recoveredPrefix.length));
    const message = 'not a secret key: one is "nrsecret1." and 72 hexadecimal digits';
    const bytes = rejectAs("malformed", message, () => hexToBytes(line.slice(10)));
    check(line.startsWith("nrsecret1.") && bytes.length === 36, "malformed", message);
    const key = new Key(bytes.slice(0, 32), line !== marked || text.includes("# role: desk"));
    check(equalBytes(key.address.subarray(0, 4), bytes.subarray(32)), "checksum", damaged);
    const recovery = /^# protected-by: ([0-9a-f]{64})\s*$/m.exec(text)?.[1];
    return recovery ? key.protectedBy(hexToBytes(recovery)) : key;
  }

  static #parseRecovered(digits: string): Key {
    const bytes = rejectAs("checksum", damaged, () => hexToBytes(digits));
    check(equalBytes(sha256(bytes.subarray(0, -4)).subarray(0, 4), bytes.subarray(-4)), "checksum", damaged);
    const { first, seed, custody } = decode(Recovered, bytes.slice(0, -4));
    return new Key(seed, false, { custody, first: new Key(first) });
  }

  /** Returns a wallet's first key as one that names its recovery key to the tellers. */
  protectedBy(recovery: Uint8Array): Key {
    return new Key(this.#seed, this.forDesk, { custody: { recovery, generation: 0 } });
  }

  /** Whether it has replaced a wallet's first key. Its `address` is then only the mailbox for tellers' advices. */
  get isRecovered(): boolean {
    return this.first !== this;
  }

  /** The key that has the wallet's address. */
  get first(): Key {
    return this.tie?.first ?? this;
  }

  /** The address that others pay. */
  get wallet(): Uint8Array {
    return this.first.address;
  }

  /** Returns the keys that a recovered wallet has had before this one, from the first on. */
  earlier(): Key[] {
    const { first, custody } = this.tie ?? {};
    if (!first || !custody) return [];
    const keys: Key[] = [];
    for (let seed = this.#seed, generation = custody.generation - 1; generation > 0; generation--)
      keys.unshift(new Key((seed = seedBefore(seed)), false, { first, custody: { recovery: custody.recovery, generation } }));
    return [first, ...keys];
  }

  /** Returns the line that `parse` and the command line read. */
  export(): string {
    if (this.tie?.first) {
      const bytes = encode(Recovered, { first: this.first.seed(), seed: this.#seed, custody: this.tie.custody });
      return recoveredPrefix + bytesToHex(concatBytes(bytes, sha256(bytes).subarray(0, 4)));
    }
    return "nrsecret1." + bytesToHex(concatBytes(this.#seed, this.address.subarray(0, 4))) + (this.forDesk ? ".desk" : "");
  }

  seed(): Uint8Array {
    return this.#seed;
  }

  sign(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }
}
