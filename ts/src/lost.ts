// A recovery can lose an id's record and the advice of its order, and keep the debit. Then only that teller knows the id.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Accounts } from "./accounts.js";
import { zeroHash } from "./format.js";
import type { History } from "./history.js";
import type { Order } from "./keyed.js";
import type { Entry } from "./movements.js";
import { Unanswered } from "./request.js";

const signs: Partial<Record<Entry["kind"], bigint>> = { paid: -1n, taken_back: -1n, received: 1n, refunded: 1n, swept: 1n };

const severalMayHavePaid =
  "a recovery may have lost this id's record, and several of the wallet's accounts may have paid it: compare with the payee";

/**
 * Returns the chosen source of an id with no record, unless another account may have paid it unadvised.
 * The id then goes there, since that teller pays it only once.
 */
export async function unlessUnadvised(accounts: Accounts, history: History, { to, asset }: Order, chosen: Uint8Array): Promise<Uint8Array> {
  const mayHavePaid = (treasury: string) => mayHavePaidUnadvised(accounts, history, treasury, asset);
  const others = (await accounts.usableFor(to)).filter((treasury) => treasury !== bytesToHex(chosen));
  const found = await Promise.all(others.map(mayHavePaid));
  const [suspect, second] = others.filter((_, i) => found[i]);
  if (!suspect) return chosen;
  if (second || (!equalBytes(chosen, zeroHash) && (await mayHavePaid(bytesToHex(chosen))))) throw new Unanswered(severalMayHavePaid, true);
  return hexToBytes(suspect);
}

/**
 * Compares an account's history with what its teller states.
 * One entry may be missing if the rest add up, since no history has the inquiry that opened the account.
 */
async function mayHavePaidUnadvised(accounts: Accounts, history: History, treasury: string, asset: string): Promise<boolean> {
  const { number, balances } = await accounts.statedIn(hexToBytes(treasury));
  if (number < 2n) return false; // a payment follows a credit
  const told = new Set<bigint>();
  let unexplained = balances.get(asset) ?? 0n;
  for (const { entry = 0n, ...moved } of (await history.statement()).entries) {
    if (moved.treasury !== treasury || entry === 0n || entry > number || told.has(entry)) continue;
    told.add(entry);
    if (moved.asset === asset) unexplained -= (signs[moved.kind] ?? 0n) * moved.amount;
  }
  return BigInt(told.size) + 1n < number || unexplained !== 0n;
}
