// A drawn id names the one source that its payment may come from.
import { ecb } from "@noble/ciphers/aes.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { fromText } from "../codec.js";
import { check } from "../errors.js";
import { zeroHash } from "../format.js";
import type { Key } from "../keys.js";
import type { Network } from "../network.js";

export interface Source {
  /** Zero for the key's own balance. */
  treasury: Uint8Array;
  ref: Uint8Array;
}

/** The first bit after the time is clear, since it marks the payment of a request. */
const refAt = (time: number, [first = 0, ...rest]: Uint8Array) =>
  Uint8Array.of(...numberToBytesBE(time, 6), first & 0x7f, ...rest.slice(0, 9));

export const newRef = (now = Date.now()): Uint8Array => refAt(now, randomBytes(10));

/**
 * Returns the ref that an id's first record names. If a recovery loses that record and keeps the payment, a repeat names the same ref.
 * Its time is the earliest, so the teller always looks for a verdict on it.
 */
export const orderRef = (net: Network, owner: Key, id: string): Uint8Array =>
  refAt(1, net.digest("order ref", owner.first.seed(), fromText(id)));

/** Returns what stands for a payment in place of a note's id, where several notes carry it. Both are in hexadecimal. */
export const noteIDOf = (ref: string): string => ref.padEnd(64, "0");

const refCipher = (net: Network, owner: Key) => ecb(net.digest("ref key", owner.seed()), { disablePadding: true });

/** The ref of a payment from the key's own balance is its payout's key, encrypted. So it leads from a return to the note that was paid. */
export const refOf = (net: Network, owner: Key, payoutKey: Uint8Array): Uint8Array => refCipher(net, owner).encrypt(payoutKey);
export const payoutKeyOf = (net: Network, owner: Key, ref: Uint8Array): Uint8Array => refCipher(net, owner).decrypt(ref);

export const otherTreasury = "the id pays from a treasury that this wallet does not trust";

/** Returns the ref in an id that names its source, in hexadecimal. */
export const refIn = (id: string): string => id.slice(7, 39);

export const namesSource = (id: string): boolean => /^nrpay2\.[0-9a-f]{64}$/.test(id);

export function idOf(net: Network, owner: Key, { treasury, ref }: Source, terms: Uint8Array): string {
  const tag = net.digest("sourced id", owner.first.seed(), ref, treasury, terms);
  return "nrpay2." + bytesToHex(concatBytes(ref, treasury.subarray(0, 8), tag.subarray(0, 8)));
}

/** Returns the source that a drawn id names, whichever terms it was drawn for. It is nothing unless that is one of these treasuries. */
export function claimedSource(id: string, treasuries: string[]): Source | undefined {
  const treasury = treasuries.find((treasury) => treasury.startsWith(id.slice(39, 55)));
  return treasury ? { treasury: hexToBytes(treasury), ref: hexToBytes(refIn(id)) } : undefined;
}

/** Reads a drawn id, given the payment's terms and the treasuries that may be its source. If it throws, nothing may be sent. */
export function sourceOf(net: Network, owner: Key, id: string, terms: Uint8Array, treasuries: Uint8Array[]): Source {
  check(namesSource(id), "malformed", "the id names no source");
  const [ref, start] = [hexToBytes(refIn(id)), id.slice(39, 55)];
  const named = [zeroHash, ...treasuries].filter((treasury) => bytesToHex(treasury).startsWith(start));
  check(named.length > 0, "other_treasury", otherTreasury);
  const treasury = named.find((treasury) => idOf(net, owner, { treasury, ref }, terms) === id);
  check(treasury, "other_payment", "the id was drawn for a different payment, or by another key");
  return { treasury, ref };
}
