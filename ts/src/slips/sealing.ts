// Seals and opens slips and enclosures, as docs/slips.md describes.
import { gcm } from "@noble/ciphers/aes.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { decode, encode, struct, u32, u64 } from "../codec.js";
import { check, rejectAs, Rejected } from "../errors.js";
import { Path, Signature, type Note, type Stamp } from "../format.js";
import { usable, verifySignature, type Key } from "../keys.js";
import type { Network } from "../network.js";
import { rootOf } from "../proof.js";
import { idOf, openFields, recipientKeyOf, senderTo, suite } from "../seal.js";
import { fits, Payment, Slip } from "./slip.js";

const encBytes = 32;
const headBytes = encBytes + 8;
const slipMark = 0x80;
const enclosureSalt = 16;
const enclosureHead = enclosureSalt + encBytes;
const cipherTagBytes = 16;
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

type Exchange = { export(context: Uint8Array, length: number): Promise<ArrayBuffer> };

const cipherOf = async (exchange: Exchange, envelope: Uint8Array) =>
  gcm(new Uint8Array(await exchange.export(envelope, 16)), new Uint8Array(12));

const infoOf = (net: Network, { to, stamp }: Pick<Note, "to" | "stamp">) =>
  net.digest("bundle info", to, ...(stamp ? [stamp.partition, encode(u64, stamp.number)] : []));

function sendBundle(net: Network, from: Key, note: Pick<Note, "to" | "stamp">, salt: Uint8Array) {
  const info = infoOf(net, note);
  return senderTo(note.to, info, note.stamp && net.digest("bundle secret", net.digest("output key", from.seed()), salt, info));
}

function signedDigest(net: Network, head: Uint8Array, envelope: Uint8Array, from: Uint8Array, slip: Slip, path: Path) {
  return net.digest("bundle", head, encode(u32, path.size), rootOf(net.digest("slip", envelope, from, encode(Slip, slip)), path));
}

/** Seals a slip as a bundle of its own, since a wallet seldom has two for one recipient. With a stamp it is an output. */
export async function sealSlip(net: Network, from: Key, to: Uint8Array, slip: Slip, stamp?: Stamp, time = Date.now()): Promise<Note> {
  const open = { id: numberToBytesBE(time, 6), to, stamp };
  const [envelope, salt] = [net.digest("envelope", openFields(open)), randomBytes(headBytes - encBytes)];
  const exchange = await sendBundle(net, from, open, salt);
  const head = concatBytes(flipMark(new Uint8Array(exchange.enc)), salt);
  const path = { index: 0, size: 1, siblings: new Uint8Array() };
  const signature = from.sign(signedDigest(net, head, envelope, from.address, slip, path));
  const plain = concatBytes(stamp ? new Uint8Array() : from.address, encode(Plaintext, { slip, path, signature }));
  const note = { ...open, sealed: concatBytes(head, (await cipherOf(exchange, envelope)).encrypt(plain)) };
  return { ...note, id: idOf(net, note) };
}

export interface Opened {
  from: Uint8Array;
  slip: Slip;
}

async function decrypt(net: Network, note: Note, exchange: Exchange): Promise<Opened> {
  const envelope = net.digest("envelope", openFields(note));
  const cipher = await cipherOf(exchange, envelope);
  const plain = rejectAs("unreadable", unreadable, () => cipher.decrypt(note.sealed.subarray(headBytes)));
  const from = note.stamp?.partition ?? plain.slice(0, 32);
  const { slip, path, signature } = rejectAs("bad_content", malformed, () => decode(Plaintext, plain.subarray(note.stamp ? 0 : 32)));
  check(fits(slip, note.stamp !== undefined) && usable(from), "bad_content", malformed);
  const digest = rejectAs("bad_content", malformed, () =>
    signedDigest(net, note.sealed.subarray(0, headBytes), envelope, from, slip, path),
  );
  check(verifySignature(from, digest, signature), "forged", forged);
  return { from, slip };
}

/** Opens what is sealed to one key. Each method throws a Rejected for what must be discarded. */
export async function slipOpener(net: Network, key: Key) {
  const recipientKey = await recipientKeyOf(key);
  return {
    async slip(note: Note): Promise<Opened> {
      check(isSlip(note), "unreadable", unreadable);
      const enc = flipMark(note.sealed.slice(0, encBytes));
      return decrypt(net, note, await suite.createRecipientContext({ recipientKey, enc, info: infoOf(net, note) }).catch(failUnreadable));
    },
    /** Returns the memo of a payment to this key. */
    enclosure: (payment: Payment, enclosure: Uint8Array) =>
      memoOf(net, payment, enclosure, (info) =>
        suite.open({ recipientKey, enc: enclosure.slice(enclosureSalt, enclosureHead), info }, enclosure.slice(enclosureHead)),
      ),
  };
}

/** Opens an output of this key's own, which has bounced. */
export async function openOwnSlip(net: Network, key: Key, note: Note): Promise<Slip> {
  check(note.stamp && isSlip(note) && usable(note.to), "unreadable", unreadable);
  return (await decrypt(net, note, await sendBundle(net, key, note, note.sealed.slice(encBytes, headBytes)))).slip;
}

const enclosureInfo = (net: Network, payment: Payment) => net.digest("enclosure info", encode(Payment, payment));

const sendEnclosure = (net: Network, payer: Key, payment: Payment, info: Uint8Array, salt: Uint8Array) =>
  senderTo(payment.payee, info, net.digest("enclosure secret", payer.seed(), info, salt));

/** Seals a memo for one payment's payee. It has the same bytes on every device. */
export async function enclose(net: Network, payer: Key, payment: Payment, memo: Uint8Array): Promise<Uint8Array> {
  if (memo.length === 0) return memo;
  const info = enclosureInfo(net, payment);
  const salt = net.digest("enclosure salt", payer.seed(), info, memo).slice(0, enclosureSalt);
  const sender = await sendEnclosure(net, payer, payment, info, salt);
  const body = await sender.seal(concatBytes(payer.sign(net.digest("enclosure", info, memo)), memo));
  return concatBytes(salt, new Uint8Array(sender.enc), new Uint8Array(body));
}

/** Returns the memo of a payment that this key made. */
export function openOwnEnclosure(net: Network, payer: Key, payment: Payment, enclosure: Uint8Array): Promise<Uint8Array> {
  return memoOf(net, payment, enclosure, async (info) => {
    const sender = await sendEnclosure(net, payer, payment, info, enclosure.slice(0, enclosureSalt));
    // As in openOwn, encrypting again undoes the cipher, and the signature vouches for the result.
    return (await sender.seal(enclosure.slice(enclosureHead, -cipherTagBytes))).slice(0, -cipherTagBytes);
  });
}

async function memoOf(net: Network, payment: Payment, enclosure: Uint8Array, open: (info: Uint8Array) => Promise<ArrayBuffer>) {
  if (enclosure.length === 0) return enclosure;
  const info = enclosureInfo(net, payment);
  const plain = new Uint8Array(await open(info).catch(failUnreadable));
  const memo = plain.slice(signatureBytes);
  check(memo.length > 0, "bad_content", malformed);
  check(verifySignature(payment.payer, net.digest("enclosure", info, memo), plain.subarray(0, signatureBytes)), "forged", forged);
  return memo;
}
