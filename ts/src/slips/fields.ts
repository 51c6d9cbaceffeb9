// What payments' slips and trades' slips share.
import { fixed, text, u64 } from "../codec.js";
import { check } from "../errors.js";
import { validAsset } from "../seal.js";

export const Ref = fixed(16);
export const Asset = text(32);

export const hasAsset = ({ asset, amount }: { asset: string; amount: bigint }): boolean => validAsset(asset, amount);
export const hasAmount = (value: { asset: string; amount: bigint }): boolean => value.amount > 0n && hasAsset(value);

/** Has an order or a deal refused if the teller has made another device's after the entry `seen`, whose verdict was `dated` so. */
export interface Guard {
  device: Uint8Array;
  seen: bigint;
  dated?: bigint | undefined;
}

/** Returns the kind of a guard, which a slip has in the highest of its flags. */
export const kindOfGuard = (guard: Guard | undefined): number => (guard ? (guard.dated ? 2 : 1) : 0);

export function writeGuard(out: Parameters<typeof u64.write>[0], guard: Guard | undefined): void {
  if (!guard) return;
  fixed(8).write(out, guard.device);
  u64.write(out, guard.seen);
  if (guard.dated) u64.write(out, guard.dated);
}

export function readGuard(input: Parameters<typeof u64.read>[0], kind: number): Guard | undefined {
  check(kind <= 2, "malformed", "a slip has an unknown flag");
  if (kind === 0) return undefined;
  const guard = { device: fixed(8).read(input), seen: u64.read(input), dated: kind === 2 ? u64.read(input) : undefined };
  check(guard.dated !== 0n, "malformed", "a guard has a time of 0");
  return guard;
}
