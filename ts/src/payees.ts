// What a wallet asks the operators about the two ends of a payment, before it pays.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { check } from "./errors.js";
import { isBankAt, isTellerAt, standingsAt } from "./heirs.js";
import type { Pool } from "./pool.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { treasuriesOf } from "./unlisted.js";

const bankPays = "a bank's own balance is what was paid out to it, so its treasury credits no payment from that";

/**
 * Rejects a payment from the key's own balance if the key is a bank, or if the payee is a teller.
 * A teller sends such a payment back only while it has room for strangers, and the network file need not list it.
 */
export async function checkLonePayment(pool: Pool, payee: Uint8Array): Promise<void> {
  const { network, key } = pool.login;
  const homes = treasuriesOf(network).map((treasury) => network.homeOf(key.address, hexToBytes(treasury)));
  const asBank = Promise.all(homes.map(async (home) => home && isBankAt(pool, home, key.address)));
  const [toTeller, standings] = await Promise.all([isTellerAt(pool, payee), asBank]);
  check(!toTeller, "bad_payment", reasonText(reasons.payeeIsTeller));
  check(!standings.some((standing) => standing?.bank), "bad_payment", bankPays);
}

/**
 * Rejects a payee that is a desk or a bank only of other treasuries than the default. The caller must then name the source.
 * A teller takes such a payee for a wallet, so a payout would never reach its bank.
 */
export async function checkDefaultSuits(pool: Pool, payee: Uint8Array): Promise<void> {
  const listed = treasuriesOf(pool.login.network);
  const [theirs = listed[0]] = listed.length > 1 ? await treasuriesOfPayee(pool, listed, payee) : [];
  const cause = `the payee belongs to the treasury ${theirs}, which is not the default: name the source to pay from`;
  check(theirs === listed[0], "name_the_source", cause);
}

/** Returns those of which it is a desk or a bank, or else those that have removed that bank, and will refuse to pay it. */
async function treasuriesOfPayee(pool: Pool, listed: string[], payee: Uint8Array): Promise<string[]> {
  const [{ network, key }, account] = [pool.login, bytesToHex((await standingsAt(pool)(payee)).account)];
  if (listed.includes(account)) return [account];
  const homes = listed.map((treasury) => network.homeOf(key.wallet, hexToBytes(treasury)));
  const serves = await Promise.all(homes.map(async (home) => home && isBankAt(pool, home, payee)));
  const present = listed.filter((_, i) => serves[i]?.bank);
  return present.length > 0 ? present : listed.filter((_, i) => serves[i]?.wasBank);
}
