// A recovery can lose the end of a chain, and keep notes which that had paid. So a key pays nothing from its own balance
// until its chain has answered for the last recovery. The command `noterelay reconcile` does that, and rebooks those notes.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bool, encode, struct, text, u64, type Of } from "./codec.js";
import { Address, zeroHash } from "./format.js";
import type { Order } from "./keyed.js";
import type { Head, Payout } from "./ledger.js";
import type { Verdict } from "./outcome.js";
import { Edits, recordName, type Register } from "./register.js";
import { Payment, Sum } from "./slips/slip.js";

const Reconciled = struct({ mark: u64, from: u64, through: u64, open: bool, rebooked: bool });
const Rebooked = struct({ payee: Address, asset: text(32), amount: u64, open: bool });
const reconciledKey = recordName("R");

export const unreconciled: Verdict = {
  outcome: "in_doubt",
  reason:
    "the network was recovered from old disks, so this key pays nothing from its own balance until `noterelay reconcile` has run with it",
  obstacle: "unreconciled",
};

export const payoutWaits = {
  outcome: "in_doubt",
  reason: "a payout from before the network's recovery waits until `noterelay reconcile` has run with this key and its payer's rows",
  obstacle: "unreconciled",
} as const satisfies Verdict;

/** Reports a payout that a lost transition may have sent back. Only its payer's chain would show that. */
export function mayHaveReturned(edits: Edits, payer: Uint8Array, made: bigint, mark: bigint): boolean {
  return made < mark && (edits.read(recordName("Rh", payer), Sum) ?? 0n) < mark;
}

/** A chain lists each asset that it has ever held, so one with no balance has never paid. */
export function lacksRecovery({ balances }: Head, register: Register, mark: bigint): boolean {
  const record = new Edits(register).read(reconciledKey, Reconciled);
  return record?.open === true || (balances.size > 0 && (record?.mark ?? 0n) < mark);
}

/** Answers for a recovery in a chain that had nothing to pay with before it. */
export function beginAfter(edits: Edits, mark: bigint): void {
  edits.set(reconciledKey, encode(Reconciled, { mark, from: 0n, through: 0n, open: false, rebooked: false }));
}

/** A rebooked payment's terms are not known, since they cover its memo. */
export const isRebooked = ({ terms }: Payout): boolean => terms.every((byte) => byte === 0);

/** Reports whether the payment that was rebooked under a ref is this one. */
export function wasRebookedAs(register: Register, ref: Uint8Array, { to, asset, amount }: Order): boolean {
  return isOf(new Edits(register).read(recordName("Rs", ref, Uint8Array.of(0)), Rebooked), to, asset, amount);
}

function isOf(record: Of<typeof Rebooked> | undefined, to: Uint8Array, asset: string, amount: bigint): boolean {
  return record?.asset === asset && record.amount === amount && [to, zeroHash].some((payee) => equalBytes(payee, record.payee));
}

/** Reports whether a lost transition has sent a payment back, and ends that return's wait. */
export function returnSurvived(edits: Edits, { ref, payee, asset, amount }: Payment): boolean {
  const name = recordName("Rs", ref, Uint8Array.of(1));
  const record = edits.read(name, Rebooked);
  if (!record?.open || !isOf(record, payee, asset, amount)) return false;
  edits.set(name, encode(Rebooked, { ...record, open: false }));
  return true;
}

const cameBackKey = (payment: Payment) => recordName("Rp", sha256(encode(Payment, payment)).subarray(0, 16));

/** Reports a return like an earlier one, if a recovery may have lost the making of either. None can have come between two of the same moment. */
export function hasComeBack(edits: Edits, payment: Payment, made: bigint, mark: bigint): boolean {
  const [first, answered] = [edits.read(cameBackKey(payment), u64), edits.read(reconciledKey, Reconciled)?.mark ?? 0n];
  return first !== undefined && first !== made && [first, made].some((time) => time < mark || time < answered);
}

export function noteComeBack(edits: Edits, payment: Payment, made: bigint): void {
  edits.set(cameBackKey(payment), encode(u64, made));
}
