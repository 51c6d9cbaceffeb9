// The bytes of a sealed visit, as docs/internals/visits.md describes them. Nothing here does I/O.
import { numberToBytesBE } from "@noble/curves/utils.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { bytes, decode, encode, fixed, fromText, option, struct, u32, u64, u8, type Of } from "./codec.js";
import { check } from "./errors.js";
import { Credential, Signature } from "./format.js";
import { verifySignature } from "./keys.js";
import type { Network } from "./network.js";
import { suite } from "./seal.js";
import { Hello } from "./wire.js";

const kinds = { card: 0xf0, visit: 0xf1 };
const nonceBytes = 16;
const chunkBytes = 16384;
const tagBytes = 16;
const maxFrame = 8 * 2 ** 20;

/** Asks a door for its card. */
export const askForCard = Uint8Array.of(kinds.card);

const Terms = struct({ operator: u8, since: u32, key: fixed(32), expires: u64 });
export const Card = struct({ terms: Terms, signature: Signature });
export type Card = Of<typeof Card>;
/** A door's answer to an ask, and to a visit that it does not let in. */
export const Shown = struct({ card: Card, now: u64 });
export type Shown = Of<typeof Shown>;
export const VisitHello = struct({ hello: Hello, login: option(Credential) });
export const Greeting = struct({ now: u64, card: option(Card), pass: option(struct({ sealed: bytes(255), until: u64 })) });
export type Greeting = Of<typeof Greeting>;

export interface Pass {
  sealed: Uint8Array;
  secret: Uint8Array;
}

/** Reports whether the present holder of an operator's seat has signed a card. */
export function isSignedBy(network: Network, operator: number, { terms, signature }: Card): boolean {
  const [holder] = network.seats.tenuresOf(operator);
  if (terms.operator !== operator || holder?.first !== terms.since) return false;
  return verifySignature(holder.key, network.digest("card", encode(Terms, terms)), signature);
}

/** Puts a length of RFC 9000 before some bytes. */
export function withLength(data: Uint8Array): Uint8Array {
  const form = data.length < 2 ** 6 ? 0 : data.length < 2 ** 14 ? 1 : 2;
  const length = numberToBytesBE(data.length, 2 ** form);
  return concatBytes(length.with(0, (length[0] ?? 0) | (form << 6)), data);
}

/** Undoes `withLength` at the front of some bytes. It returns nothing until all of that has come. */
export function cut(data: Uint8Array, most: number): { piece: Uint8Array; rest: Uint8Array } | undefined {
  const size = 2 ** ((data[0] ?? 0) >> 6);
  if (data.length < size) return undefined;
  const length = data.subarray(0, size).reduce((sum, byte, i) => 256 * sum + (i === 0 ? byte & 63 : byte), 0);
  check(length <= most, "bad_reply", "the node sent too long a piece");
  return data.length < size + length ? undefined : { piece: data.subarray(size, size + length), rest: data.subarray(size + length) };
}

export const framed = (frame: Uint8Array): Uint8Array => concatBytes(numberToBytesBE(frame.length, 4), frame);

/** Cuts the chunks' plaintexts into frames. */
export class Frames {
  #pieces: Uint8Array[] = [];
  #have = 0;
  #wanted = 4;

  get holdsPart(): boolean {
    return this.#have > 0;
  }

  *add(plain: Uint8Array): Generator<Uint8Array> {
    this.#pieces.push(plain);
    this.#have += plain.length;
    while (this.#have >= this.#wanted) {
      const all = concatBytes(...this.#pieces);
      const end = 4 + new DataView(all.buffer).getUint32(0);
      check(end <= 4 + maxFrame, "bad_reply", "the node sent too long a frame");
      if (all.length < end) return void (this.#wanted = end);
      [this.#pieces, this.#have, this.#wanted] = [[all.subarray(end)], all.length - end, 4];
      yield all.subarray(4, end);
    }
  }
}

/** Reports whether an answer begins with a card, so that no visit was let in by it. */
export const showsCard = (answer: Uint8Array): boolean => answer[0] === kinds.card;

/** Reads a whole answer that is a card. The card is not verified. */
export function readShown(answer: Uint8Array): Shown {
  const shown = showsCard(answer) && cut(answer.subarray(1), 255);
  check(shown, "bad_reply", "something other than a node answers at its URL");
  return decode(Shown, shown.piece);
}

type Sender = Awaited<ReturnType<typeof suite.createSenderContext>>;

/** A wallet's end of one visit. */
export class Guest {
  #unread: Uint8Array = new Uint8Array();
  #back: { key: CryptoKey; base: Uint8Array } | undefined;
  #chunks = 0;

  private constructor(
    private readonly sender: Sender,
    readonly knock: Uint8Array,
  ) {}

  /** Begins a visit to the door with this key, at this time of its clock. Without `ekm`, its keys are random. */
  static async begin(door: Uint8Array, date: bigint, pass?: Pass, ekm?: Uint8Array): Promise<Guest> {
    const head = concatBytes(Uint8Array.of(kinds.visit), door.subarray(0, 8), numberToBytesBE(date, 8));
    const sender = await suite.createSenderContext({
      recipientPublicKey: await suite.kem.deserializePublicKey(door),
      info: concatBytes(fromText("noterelay/1/visit request\0"), head),
      ...(pass && { psk: { id: pass.sealed, key: pass.secret } }),
      ...(ekm && { ekm }),
    });
    return new Guest(sender, concatBytes(head, new Uint8Array(sender.enc), withLength(pass?.sealed ?? new Uint8Array())));
  }

  /** The nonce that logins sign, the secret of the pass in this visit's greeting, or that of the response's keys. */
  async secret(purpose: "login" | "pass" | "response"): Promise<Uint8Array> {
    return new Uint8Array(await this.sender.export(fromText(`noterelay/1/visit ${purpose}`), purpose === "response" ? 16 : 32));
  }

  /** Returns the chunks that carry some bytes. */
  async seal(plain: Uint8Array): Promise<Uint8Array> {
    const chunks = [];
    for (let at = 0; at < plain.length; at += chunkBytes) {
      chunks.push(withLength(new Uint8Array(await this.sender.seal(plain.slice(at, at + chunkBytes)))));
    }
    return concatBytes(...chunks);
  }

  get holdsPart(): boolean {
    return this.#unread.length > 0;
  }

  /** Takes the response's next bytes, and yields the plaintext of each chunk that is now whole. */
  async *open(data: Uint8Array): AsyncGenerator<Uint8Array> {
    this.#unread = concatBytes(this.#unread, data);
    if (!this.#back) {
      if (this.#unread.length <= nonceBytes) return;
      check(this.#unread[0] === kinds.visit, "bad_reply", "something other than a node answers at its URL");
      const salt = concatBytes(new Uint8Array(this.sender.enc), this.#unread.subarray(1, 1 + nonceBytes));
      const root = extract(sha256, await this.secret("response"), salt);
      const key = await crypto.subtle.importKey("raw", expand(sha256, root, fromText("key"), 16).slice(), "AES-GCM", false, ["decrypt"]);
      this.#back = { key, base: expand(sha256, root, fromText("nonce"), 12) };
      this.#unread = this.#unread.subarray(1 + nonceBytes);
    }
    for (let chunk; (chunk = cut(this.#unread, chunkBytes + tagBytes)); this.#unread = chunk.rest) {
      const number = numberToBytesBE(this.#chunks++, 12);
      const iv = this.#back.base.map((byte, i) => byte ^ (number[i] ?? 0));
      const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv }, this.#back.key, chunk.piece.slice()).catch(() => undefined);
      check(plain, "bad_reply", "its answer was altered on the way");
      yield new Uint8Array(plain);
    }
  }
}
