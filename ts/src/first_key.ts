// Tellers hand a recovered wallet's accounts to its new key. Its own balance stays in its first key's chain.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Holdings } from "./accounts.js";
import { check } from "./errors.js";
import { zeroHash } from "./format.js";
import { recordOf, termsOf } from "./keyed.js";
import type { Balances } from "./ledger.js";
import type { From } from "./outbox.js";
import type { Pool } from "./pool.js";
import { checkPayment, type Payment } from "./seal.js";
import { claimedSource, namesSource } from "./slips/source.js";
import { checkID } from "./spelling.js";

/** Reports whether a payment comes from there. An id that was used before keeps its source. */
export async function paysFromOwn(pool: Pool, id: string | undefined, payment: Payment & From): Promise<boolean> {
  const order = { ...payment, to: checkPayment(payment), memo: new Uint8Array(payment.memo ?? []) };
  const asked = payment.from === "own" || payment.amount === 0n;
  if (id === undefined) return asked;
  checkID(id);
  if (namesSource(id)) return claimedSource(id, [bytesToHex(zeroHash)]) !== undefined;
  const record = await recordOf(pool, id, { terms: termsOf(pool.login.network, order), note: zeroHash });
  return record ? !record.treasury : asked;
}

/** Turns a direct note down if a later key has paid under its id. In an outage, the note itself is in doubt. */
export async function checkUnpaid(pool: Pool, id: string): Promise<void> {
  checkID(id);
  const record = await recordOf(pool, id).catch(() => undefined);
  check(!record?.paid, "id_reused", "the id is that of a payment");
}

/** Returns holdings with more of the key's own. */
export function withOwn(holdings: Holdings, more: Balances | undefined): Holdings {
  if (!more) return holdings;
  const plus = (held: Balances): Balances =>
    new Map([...held, ...[...more].map(([asset, amount]) => [asset, (held.get(asset) ?? 0n) + amount] as const)]);
  return { ...holdings, own: plus(holdings.own), balances: plus(holdings.balances) };
}
