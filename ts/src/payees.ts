// A teller takes another treasury's desk or bank for a wallet, so a payout would never reach its bank.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { check } from "./errors.js";
import { isBankAt, standingsAt } from "./heirs.js";
import type { Pool } from "./pool.js";
import { treasuriesOf } from "./unlisted.js";

/** Rejects a payee that is a desk or a bank only of other treasuries than the default. The caller must then name the source. */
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
  const homes = listed.map((treasury) => network.homeOf(key.address, hexToBytes(treasury)));
  const serves = await Promise.all(homes.map(async (home) => home && isBankAt(pool, home, payee)));
  const present = listed.filter((_, i) => serves[i]?.bank);
  return present.length > 0 ? present : listed.filter((_, i) => serves[i]?.wasBank);
}
