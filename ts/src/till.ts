// A shop's payment request. Its payment is an ordinary order, under a ref that the request gives.
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { bytes, decode, fixed, fromText, struct, text, toText, u64 } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { termsOf } from "./keyed.js";
import { formatAddress, parseAddress, verifySignature, type Key } from "./keys.js";
import type { Network } from "./network.js";
import type { Sent } from "./outbox.js";
import { checkPayment, type Payment } from "./seal.js";
import { idOf } from "./slips/source.js";
import { flawOf } from "./spelling.js";

/** A request whose shop has signed it. Its memo is its reference. */
export interface PaymentRequest extends Required<Payment> {
  /** The shop's name for the sale. */
  reference: string;
  /** When tellers stop paying it, in Unix milliseconds. */
  expires: number;
  treasury: string;
  /** Of a wallet's first try, in hexadecimal. */
  ref: string;
}

const Signed = struct({
  shop: fixed(32),
  treasury: fixed(32),
  ref: fixed(16),
  asset: text(32),
  amount: u64,
  reference: bytes(140),
  signature: fixed(64),
});

const prefix = "nrreq1.";
export const maxLink = 4096;
const [lifeAt, tryAt, lastTry] = [6, 9, 255];
const marker = 2 ** 23;
/** After a ref that is dated further ahead, the teller would search for each of the wallet's orders. */
const maxLeadMs = 24 * 3600_000;
const noRequest = "this is not a payment request, or not all of one: copy the whole link again";

const madeAt = (ref: Uint8Array) => Number(bytesToNumberBE(ref.subarray(0, lifeAt)));

/** Returns when the request that a ref pays expires. Any other ref never does. */
export function expiryIn(ref: Uint8Array): number {
  const seconds = Number(bytesToNumberBE(ref.subarray(lifeAt, tryAt))) - marker;
  return seconds < 0 ? Infinity : madeAt(ref) + 1000 * seconds;
}

/** Returns a time by which a ref's payment was first tried: when the ref was drawn, or its request expired. An undated one tells none. */
export function triedBy(hex: string): number {
  const ref = hexToBytes(hex);
  return expiryIn(ref) === Infinity && madeAt(ref) > 1 ? madeAt(ref) : expiryIn(ref);
}

export const fragmentOf = (link: string) => link.slice(link.lastIndexOf("#") + 1).trim();

/** Tells a request's link from an address, without checking it. */
export const isRequest = (link: string): boolean => fragmentOf(link).startsWith(prefix);

/** Reads a request's link, and checks that its shop has signed it. */
export function parseRequest(network: Network, link: string): PaymentRequest {
  check(typeof link === "string" && link.length <= maxLink && isRequest(link), "malformed", noRequest);
  const { raw, shop, signature, request } = rejectAs("malformed", noRequest, () => {
    const raw = base64urlnopad.decode(fragmentOf(link).slice(prefix.length));
    const { shop, treasury, ref, asset, amount, reference: memo, signature } = decode(Signed, raw);
    const terms = { to: formatAddress(shop), asset, amount, memo, reference: toText(memo), expires: expiryIn(ref) };
    checkPayment(terms);
    check(
      amount > 0n && memo.length > 0 && !flawOf(terms.reference) && terms.expires < Infinity && ref[tryAt] === 0,
      "malformed",
      noRequest,
    );
    return { raw, shop, signature, request: { ...terms, treasury: bytesToHex(treasury), ref: bytesToHex(ref) } };
  });
  const signed = verifySignature(shop, network.digest("request", raw.subarray(0, -signature.length)), signature);
  check(signed, "bad_signature", "the request was altered, or is for another network: its shop has not signed it");
  return request;
}

const withoutTry = (ref: string) => ref.slice(0, 2 * tryAt) + ref.slice(2 * tryAt + 2);

/** Reports whether a payment's ref is that of some try to pay a request. */
export const isTryOf = (request: PaymentRequest, ref = ""): boolean => withoutTry(ref) === withoutTry(request.ref);

/** Returns the request that a payment was a try of, if it was one. */
export function requestOf({ to, asset, amount, memo, treasury, ref }: Sent): PaymentRequest | undefined {
  if (!treasury || !ref) return undefined;
  const first = hexToBytes(ref).fill(0, tryAt, tryAt + 1);
  const expires = expiryIn(first);
  return expires < Infinity ? { to, asset, amount, memo, reference: toText(memo), expires, treasury, ref: bytesToHex(first) } : undefined;
}

/** Returns the id of the first try that is not refused. Every device takes them in that order, so at most one pays. */
export function idForRequest(network: Network, key: Key, request: PaymentRequest, refused: Set<string | undefined>, now: number): string {
  const [treasury, ref] = [hexToBytes(request.treasury), hexToBytes(request.ref)];
  check(network.homeOf(key.wallet, treasury), "other_treasury", "the request is from a treasury that this wallet does not trust");
  check(madeAt(ref) <= now + maxLeadMs, "bad_payment", "the request is dated over a day ahead of the network's time");
  for (let next = 1; next <= lastTry && refused.has(bytesToHex(ref)); next++) ref[tryAt] = next;
  const order = { ...request, to: parseAddress(request.to), memo: fromText(request.reference) };
  return idOf(network, key, { treasury, ref }, termsOf(network, order));
}
