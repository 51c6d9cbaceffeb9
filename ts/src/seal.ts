// Seals and opens notes, as docs/internals/encoding.md describes.
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { bytes, decode, encode, maxU64, option, struct, text, trailing, u64, type Of } from "./codec.js";
import { check, rejectAs, Rejected } from "./errors.js";
import { Address, Sealed, Signature, Stamp, type Note } from "./format.js";
import { parseAddress, usable, verifySignature, type Key } from "./keys.js";
import type { Network } from "./network.js";
import { isPlain, noRoute, Route } from "./route.js";

type Bytes = ArrayBufferLike | ArrayBufferView;
const bytesOf = (data: Bytes) =>
  ArrayBuffer.isView(data) ? new Uint8Array(data.buffer, data.byteOffset, data.byteLength) : new Uint8Array(data);

/** Each call of the browser's own cryptography waits for another thread, and these few hashes would be most of a visit's calls. */
class PromptHkdf extends HkdfSha256 {
  override extract(salt: Bytes, ikm: Bytes): Promise<ArrayBuffer> {
    return Promise.resolve(extract(sha256, bytesOf(ikm), bytesOf(salt)).slice().buffer);
  }

  override expand(prk: Bytes, info: Bytes, length: number): Promise<ArrayBuffer> {
    return Promise.resolve(expand(sha256, bytesOf(prk), bytesOf(info), length).slice().buffer);
  }

  override async extractAndExpand(salt: Bytes, ikm: Bytes, info: Bytes, length: number): Promise<ArrayBuffer> {
    return this.expand(await this.extract(salt, ikm), info, length);
  }
}

/** @internal */
export const suite = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new PromptHkdf(), aead: new Aes128Gcm() });

export const maxMemo = 262144;
const timeBytes = 6;
const encBytes = 32;
const cipherTagBytes = 16;
export const saltBytes = 16;

const Content = struct({ from: Address, asset: text(32), amount: u64, memo: bytes(maxMemo) });
export type Content = Of<typeof Content> & { route: Route };
const Plaintext = struct({ content: Content, signature: Signature, route: trailing(Route) });

/** What a note is to say, and to whom. The amount is in the asset's smallest unit. */
export interface Payment {
  to: string;
  asset: string;
  amount: bigint;
  memo?: Uint8Array;
}

export const validAsset = (asset: string, amount: bigint) => /^[!-~]{1,32}$/.test(asset) || (asset === "" && amount === 0n);

/** Checks a payment, and returns its recipient's key. */
export function checkPayment(payment: Payment): Uint8Array {
  check(typeof payment === "object" && payment !== null, "bad_payment", "a payment has `to`, `asset` and `amount`");
  const { to, asset, amount, memo = new Uint8Array() } = payment;
  const address = parseAddress(to);
  check(usable(address), "unusable_address", "the address is not a usable public key");
  check(typeof amount === "bigint" && amount >= 0n && amount <= maxU64, "bad_payment", "an amount is a bigint from 0 to 2^64 - 1");
  check(typeof asset === "string" && validAsset(asset, amount), "bad_payment", "an asset is 1 to 32 ASCII letters, digits or signs");
  check(memo instanceof Uint8Array && memo.length <= maxMemo, "bad_payment", `a memo is a Uint8Array of at most ${maxMemo} bytes`);
  return address;
}

export function openFields({ id, to, stamp }: Omit<Note, "sealed">): Uint8Array {
  return concatBytes(id.subarray(0, timeBytes), to, encode(option(Stamp), stamp));
}

export function idOf(net: Network, note: Note): Uint8Array {
  const hash = net.digest("note", openFields(note), encode(Sealed, note.sealed));
  return concatBytes(note.id.subarray(0, timeBytes), hash.subarray(0, 32 - timeBytes));
}

/** Returns the Unix milliseconds at the start of a note's id. */
export const timeOf = (id: Uint8Array): number => Number(bytesToNumberBE(id.subarray(0, timeBytes)));

export function checkNoteID(net: Network, note: Note): void {
  check(equalBytes(idOf(net, note), note.id), "wrong_id", "a note's id does not match its content or this network");
}

interface SealOptions {
  /** Makes it an output. */
  stamp?: Stamp;
  /** Lets the payer open the output again, should it bounce. Each transition needs a new random one. */
  salt?: Uint8Array;
  time?: number;
  /** An idempotency key. With one, the same content and time give the same note. Without, each call makes another. */
  id?: string;
}

const outputSecret = (net: Network, from: Key, salt: Uint8Array, info: Uint8Array) => net.digest("output secret", from.seed(), salt, info);

/** Without `ekm`, its keys are random. @internal */
export async function senderTo(to: Uint8Array, info: Uint8Array, ekm: Uint8Array | undefined) {
  const recipientPublicKey = await suite.kem.deserializePublicKey(ed25519.utils.toMontgomery(to));
  return suite.createSenderContext({ recipientPublicKey, info, ...(ekm ? { ekm } : {}) });
}

export async function seal(
  net: Network,
  from: Key,
  { to, asset, amount, memo, route: anyRoute }: Omit<Content, "from"> & { to: Uint8Array },
  { stamp, salt, time = Date.now(), id }: SealOptions,
): Promise<Note> {
  const open = { id: numberToBytesBE(time, timeBytes), to, stamp };
  const info = net.digest("envelope", openFields(open));
  const content = { from: from.address, asset, amount, memo };
  const route = isPlain(anyRoute) ? undefined : anyRoute;
  const keyed = id === undefined ? undefined : net.digest("keyed note", from.seed(), encode(text(256), id), info, encode(Content, content));
  const sender = await senderTo(to, info, salt ? outputSecret(net, from, salt, info) : keyed);
  const enc = new Uint8Array(sender.enc);
  const signature = from.sign(net.digest("content", info, enc, encode(Content, content), encode(trailing(Route), route)));
  const body = await sender.seal(encode(Plaintext, { content, signature, route }));
  const note = { ...open, sealed: concatBytes(enc, new Uint8Array(body)) };
  return { ...note, id: idOf(net, note) };
}

export const recipientKeyOf = async (key: Key) => ({
  privateKey: await suite.kem.deserializePrivateKey(ed25519.utils.toMontgomerySecret(key.seed())),
  publicKey: await suite.kem.deserializePublicKey(ed25519.utils.toMontgomery(key.address)),
});

/**
 * Returns a function that opens a key's notes, and throws a Rejected for one that must be discarded.
 * A browser that lacks X25519 fails here, and so never discards a good note.
 */
export async function opener(net: Network, key: Key): Promise<(note: Note) => Promise<Content>> {
  const recipientKey = await recipientKeyOf(key);
  return async (note) => {
    const info = net.digest("envelope", openFields(note));
    const enc = note.sealed.slice(0, encBytes);
    const plain = await suite.open({ recipientKey, enc, info }, note.sealed.slice(encBytes)).catch(() => {
      throw new Rejected("unreadable", "it is not sealed to this key");
    });
    return contentOf(net, note, info, new Uint8Array(plain));
  };
}

/** Opens an output that this key sealed with this salt, or throws a Rejected. */
export async function openOwn(net: Network, key: Key, note: Note, salt: Uint8Array): Promise<Content> {
  const info = net.digest("envelope", openFields(note));
  const sender = await senderTo(note.to, info, outputSecret(net, key, salt, info));
  // A sender's context cannot decrypt. But AES-GCM is a stream cipher, so encrypting again undoes it, and the signature vouches for the result.
  const again = await sender.seal(note.sealed.slice(encBytes, -cipherTagBytes));
  return contentOf(net, note, info, new Uint8Array(again).slice(0, -cipherTagBytes));
}

function contentOf(net: Network, note: Note, info: Uint8Array, plain: Uint8Array): Content {
  const enc = note.sealed.slice(0, encBytes);
  const malformed = "its content is malformed";
  const { content, signature, route } = rejectAs("bad_content", malformed, () => decode(Plaintext, plain));
  check(validAsset(content.asset, content.amount) && usable(content.from), "bad_content", malformed);
  const counter = route?.countersignature;
  const routeFits = counter
    ? isPlain(route) && !note.stamp
    : !route || (!isPlain(route) && note.stamp && content.amount > 0n && !(route.passTo && route.for));
  check(routeFits, "bad_content", malformed);
  check(!note.stamp || equalBytes(note.stamp.partition, content.from), "not_payer", "it is not signed by the partition that paid it");
  const digestWith = (route: Route | undefined) =>
    net.digest("content", info, enc, encode(Content, content), encode(trailing(Route), route));
  const countersigned = !counter || verifySignature(counter.signer, digestWith(undefined), counter.signature);
  check(countersigned && verifySignature(content.from, digestWith(route), signature), "forged", "its sender's signature does not hold");
  return { ...content, route: route ?? noRoute };
}
