// Keys, signatures, and the text forms of addresses and keys.
import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { base32nopad } from "@scure/base";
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

/** The secret behind an address. */
export class Key {
  readonly address: Uint8Array;
  readonly #seed: Uint8Array; // private, so that logging a key does not show it

  /** `forDesk` says that its file was marked as a desk's, whose chain a wallet must not begin. */
  constructor(
    seed: Uint8Array,
    readonly forDesk = false,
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
    const message = 'not a secret key: one is "nrsecret1." and 72 hexadecimal digits';
    const bytes = rejectAs("malformed", message, () => hexToBytes(line.slice(10)));
    check(line.startsWith("nrsecret1.") && bytes.length === 36, "malformed", message);
    const key = new Key(bytes.slice(0, 32), line !== marked || text.includes("# role: desk"));
    check(equalBytes(key.address.subarray(0, 4), bytes.subarray(32)), "checksum", "the key is damaged: its checksum does not match");
    return key;
  }

  /** Returns the line that `parse` and the command line read. */
  export(): string {
    return "nrsecret1." + bytesToHex(concatBytes(this.#seed, this.address.subarray(0, 4))) + (this.forDesk ? ".desk" : "");
  }

  seed(): Uint8Array {
    return this.#seed;
  }

  sign(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }
}
