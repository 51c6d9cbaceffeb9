// What payments' slips and trades' slips share.
import { fixed, struct, text, u64, type Of } from "../codec.js";
import { validAsset } from "../seal.js";

export const Ref = fixed(16);
export const Asset = text(32);

export const hasAsset = ({ asset, amount }: { asset: string; amount: bigint }): boolean => validAsset(asset, amount);
export const hasAmount = (value: { asset: string; amount: bigint }): boolean => value.amount > 0n && hasAsset(value);

/** Has an order refused if the teller has paid another device's guarded order after the entry `seen`. */
export const Guard = struct({ device: fixed(8), seen: u64 });
export type Guard = Of<typeof Guard>;
