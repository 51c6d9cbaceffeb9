// A drawn id names the one source that its payment may come from.
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { check } from "../errors.js";
import { zeroHash } from "../format.js";
import type { Key } from "../keys.js";
import type { Network } from "../network.js";

export interface Source {
  /** Zero for the key's own balance. */
  treasury: Uint8Array;
  ref: Uint8Array;
}

export const newSource = (treasury: Uint8Array, now = Date.now()): Source => ({
  treasury,
  ref: concatBytes(numberToBytesBE(now, 6), randomBytes(10)),
});

export const namesSource = (id: string): boolean => /^nrpay2\.[0-9a-f]{64}$/.test(id);

export function idOf(net: Network, owner: Key, { treasury, ref }: Source, terms: Uint8Array): string {
  const tag = net.digest("sourced id", owner.seed(), ref, treasury, terms);
  return "nrpay2." + bytesToHex(concatBytes(ref, treasury.subarray(0, 8), tag.subarray(0, 8)));
}

/** Reads a drawn id, given the payment's terms and the treasuries that may be its source. If it throws, nothing may be sent. */
export function sourceOf(net: Network, owner: Key, id: string, terms: Uint8Array, treasuries: Uint8Array[]): Source {
  check(namesSource(id), "malformed", "the id names no source");
  const [ref, start] = [hexToBytes(id.slice(7, 39)), id.slice(39, 55)];
  const named = [zeroHash, ...treasuries].filter((treasury) => bytesToHex(treasury).startsWith(start));
  check(named.length > 0, "other_treasury", "the id pays from a treasury that this wallet does not trust");
  const treasury = named.find((treasury) => idOf(net, owner, { treasury, ref }, terms) === id);
  check(treasury, "other_payment", "the id was drawn for a different payment, or by another key");
  return { treasury, ref };
}
