// Seals and opens slips and enclosures, as docs/internals/slips.md describes.
import { gcm } from "@noble/ciphers/aes.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { decode, encode, struct, u32 } from "../codec.js";
import { check, rejectAs, Rejected } from "../errors.js";
import { Path, Signature, type Note, type Stamp } from "../format.js";
import { usable, verifySignature, type Key } from "../keys.js";
import type { Network } from "../network.js";
import { rootOf } from "../proof.js";
import { idOf, openFields, recipientKeyOf, senderTo, suite } from "../seal.js";
import { fits, Payment, Slip, slipFrom } from "./slip.js";

const encBytes = 32;
const saltBytes = 16;
const headBytes = encBytes + saltBytes;
const slipMark = 0x80;
const signatureBytes = 64;

const Plaintext = struct({ slip: Slip, path: Path, signature: Signature });
const unreadable = "it is not sealed to this key";
const malformed = "its content is malformed";
const forged = "its sender's signature does not hold";

const failUnreadable = (): never => {
  throw new Rejected("unreadable", unreadable);
};

/** Reports whether a note that is no bounce holds a slip. */
export const isSlip = ({ sealed }: Note): boolean => sealed.length >= headBytes && ((sealed[encBytes - 1] ?? 0) & slipMark) !== 0;

/** Sets or clears the mark of a slip in a copy of an X25519 key. */
const flipMark = (enc: Uint8Array) => enc.map((byte, i) => (i === encBytes - 1 ? byte ^ slipMark : byte));

/** Either side of an HPKE context. */
type Line = { export(context: Uint8Array, length: number): Promise<ArrayBuffer> };

const lineFrom = (net: Network, secret: Uint8Array, to: Uint8Array) =>
  senderTo(to, net.digest("line", to), net.digest("line secret", secret, to));

const lineOf = (net: Network, from: Key, { to, stamp }: Pick<Note, "to" | "stamp">) =>
  lineFrom(net, stamp ? net.digest("output key", from.seed()) : from.seed(), to);

const keyOf = async (line: Line, salt: Uint8Array, name: Uint8Array) => new Uint8Array(await line.export(concatBytes(salt, name), 16));

const cipherOf = (key: Uint8Array) => gcm(key, new Uint8Array(12));

/** Returns a slip's cipher, and what its leaf begins with. */
async function coverOf(net: Network, line: Line, head: Uint8Array, note: Omit<Note, "sealed">) {
  const envelope = net.digest("envelope", openFields(note));
  const key = await keyOf(line, head.subarray(encBytes), envelope);
  return { cipher: cipherOf(key), cover: concatBytes(key, head, envelope) };
}

function signedDigest(net: Network, cover: Uint8Array, from: Uint8Array, slip: Slip, path: Path) {
  return net.digest("bundle", encode(u32, path.size), rootOf(net.digest("slip", cover, from, encode(Slip, slip)), path));
}

/** Seals a slip as a bundle of its own, since a wallet seldom has two at once. With a stamp it is an output. */
export async function sealSlip(net: Network, from: Key, to: Uint8Array, slip: Slip, stamp?: Stamp, time = Date.now()): Promise<Note> {
  if (!stamp) slip = slipFrom(from, slip);
  const open = { id: numberToBytesBE(time, 6), to, stamp };
  const line = await lineOf(net, from, open);
  const head = concatBytes(flipMark(new Uint8Array(line.enc)), randomBytes(saltBytes));
  const { cipher, cover } = await coverOf(net, line, head, open);
  const path = { index: 0, size: 1, siblings: new Uint8Array() };
  const signature = from.sign(signedDigest(net, cover, from.address, slip, path));
  const plain = concatBytes(stamp ? new Uint8Array() : from.address, encode(Plaintext, { slip, path, signature }));
  const note = { ...open, sealed: concatBytes(head, cipher.encrypt(plain)) };
  return { ...note, id: idOf(net, note) };
}

export interface Opened {
  from: Uint8Array;
  slip: Slip;
}

async function decrypt(net: Network, note: Note, line: Line): Promise<Opened> {
  const { cipher, cover } = await coverOf(net, line, note.sealed.subarray(0, headBytes), note);
  const plain = rejectAs("unreadable", unreadable, () => cipher.decrypt(note.sealed.subarray(headBytes)));
  const from = note.stamp?.partition ?? plain.slice(0, 32);
  const { slip, path, signature } = rejectAs("bad_content", malformed, () => decode(Plaintext, plain.subarray(note.stamp ? 0 : 32)));
  check(fits(slip, note.stamp !== undefined) && usable(from), "bad_content", malformed);
  const digest = rejectAs("bad_content", malformed, () => signedDigest(net, cover, from, slip, path));
  check(verifySignature(from, digest, signature), "forged", forged);
  return { from, slip };
}

async function linesTo(net: Network, key: Key) {
  const [recipientKey, info] = [await recipientKeyOf(key), net.digest("line", key.address)];
  return (enc: Uint8Array) => suite.createRecipientContext({ recipientKey, enc, info }).catch(failUnreadable);
}

/** Opens what is sealed to one key. Each method throws a Rejected for what must be discarded. */
export async function slipOpener(net: Network, key: Key) {
  const lineTo = await linesTo(net, key);
  const enclosureLineTo = key.isRecovered ? await linesTo(net, key.first) : lineTo;
  return {
    async slip(note: Note): Promise<Opened> {
      check(isSlip(note), "unreadable", unreadable);
      return decrypt(net, note, await lineTo(flipMark(note.sealed.slice(0, encBytes))));
    },
    /** Returns the memo of a payment to this key. */
    enclosure: (payment: Payment, enclosure: Uint8Array) =>
      memoOf(net, payment, enclosure, () => enclosureLineTo(enclosure.slice(saltBytes, headBytes))),
  };
}

/** Opens an output of this key's own, which has bounced. */
export async function openOwnSlip(net: Network, key: Key, note: Note): Promise<Slip> {
  check(note.stamp && isSlip(note) && usable(note.to), "unreadable", unreadable);
  return (await decrypt(net, note, await lineOf(net, key, note))).slip;
}

const enclosureInfo = (net: Network, payment: Payment) => net.digest("enclosure info", encode(Payment, payment));

/** Seals a memo for one payment's payee. It has the same bytes on every device. */
export async function enclose(net: Network, { first: payer }: Key, payment: Payment, memo: Uint8Array): Promise<Uint8Array> {
  if (memo.length === 0) return memo;
  const info = enclosureInfo(net, payment);
  const salt = net.digest("enclosure salt", payer.seed(), info, memo).slice(0, saltBytes);
  const line = await lineFrom(net, payer.seed(), payment.payee);
  const body = cipherOf(await keyOf(line, salt, info)).encrypt(concatBytes(payer.sign(net.digest("enclosure", info, memo)), memo));
  return concatBytes(salt, new Uint8Array(line.enc), body);
}

/** Returns the memo of a payment that this key made. */
export const openOwnEnclosure = (net: Network, payer: Key, payment: Payment, enclosure: Uint8Array): Promise<Uint8Array> =>
  memoOf(net, payment, enclosure, () => lineFrom(net, payer.first.seed(), payment.payee).catch(failUnreadable));

async function memoOf(net: Network, payment: Payment, enclosure: Uint8Array, line: () => Promise<Line>) {
  if (enclosure.length === 0) return enclosure;
  const info = enclosureInfo(net, payment);
  const cipher = cipherOf(await keyOf(await line(), enclosure.subarray(0, saltBytes), info));
  const plain = rejectAs("unreadable", unreadable, () => cipher.decrypt(enclosure.slice(headBytes)));
  const memo = plain.slice(signatureBytes);
  check(memo.length > 0, "bad_content", malformed);
  check(verifySignature(payment.payer, net.digest("enclosure", info, memo), plain.subarray(0, signatureBytes)), "forged", forged);
  return memo;
}
