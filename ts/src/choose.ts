// Chooses the desks that a payment goes through. Each treasury's money is good only where that treasury is trusted.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { encode } from "./codec.js";
import { zeroHash } from "./format.js";
import type { Pool } from "./pool.js";
import { maxRefusals, records, Refusals, type Backing, type Edits } from "./register.js";
import { ask } from "./request.js";

export const least = (a: bigint, b: bigint): bigint => (a < b ? a : b);
export const total = (shares: Backing): bigint => shares.reduce((sum, share) => sum + share.amount, 0n);

/** Asks whose desk an address is. With no answer it counts as a wallet: at worst the payment comes back. */
export async function askAccount(pool: Pool, mailbox: Uint8Array): Promise<Uint8Array | undefined> {
  const account = await ask(pool, { type: "askStanding", mailbox, fresh: false }, "standing", (reply) => reply.account).catch(
    () => zeroHash,
  );
  return equalBytes(account, zeroHash) ? undefined : account;
}

/** What a wallet has learned of treasuries: whose desks pay it, and which payee turned down whose money. Ids are in hexadecimal. */
export class Treasuries {
  constructor(
    private readonly edits: Edits,
    private readonly trusted: readonly string[],
  ) {}

  meet(desk: Uint8Array, account: Uint8Array): void {
    if (this.#recorded(desk) === "") this.edits.set(records.account(desk), account);
  }

  /** Records a desk's account as the operators tell it, whatever was on record. */
  correct(desk: Uint8Array, account: Uint8Array): void {
    if (this.#recorded(desk) !== bytesToHex(account)) this.edits.set(records.account(desk), account);
  }

  /** Reports whether the records leave it possible that these shares are several treasuries'. */
  mayBeMixed(backing: Backing): boolean {
    const accounts = new Set(backing.map(({ desk }) => this.#recorded(desk)));
    return backing.length > 1 && (accounts.has("") || accounts.size > 1);
  }

  /** Reports whether the choice of money depends on whose desk a payee is, and that is not on record. */
  needAccountOf(payee: Uint8Array, backing: Backing): boolean {
    return this.#recorded(payee) === "" && new Set(backing.map(({ desk }) => this.#accountOf(desk))).size > 1;
  }

  refusedBy(payee: Uint8Array, account: Uint8Array): void {
    const others = this.#refusals(payee).filter((id) => id !== bytesToHex(account));
    this.edits.set(records.refusals(payee), encode(Refusals, [...others.map(hexToBytes), account].slice(-maxRefusals)));
  }

  /**
   * Takes an amount out of the backing, in place, and returns the shares taken. It takes nothing if no choice covers the amount.
   * It does without the overlaps if it can, since those may have been counted twice.
   */
  take(backing: Backing, to: Uint8Array, amount: bigint, overlaps: Backing): Backing {
    const shares = this.#choices(backing, to).find((choice) => total(choice) >= amount) ?? [];
    const sure = shares.map((share) => ({ ...share }));
    deduct(sure, overlaps);
    if (total(sure) < amount) return takeShares(shares, to, amount);
    const taken = takeShares(sure, to, amount);
    deduct(shares, taken);
    return taken;
  }

  /** Lists the sets of shares that a payee may accept, the likeliest first. */
  #choices(backing: Backing, to: Uint8Array): Backing[] {
    const own = backing.some(({ desk }) => equalBytes(desk, to)) ? this.#accountOf(to) : this.#recorded(to);
    const refusals = this.#refusals(to);
    const treasuries = [...new Set(backing.map(({ desk }) => this.#accountOf(desk)))]
      .map((id) => ({ id, shares: backing.filter(({ desk }) => this.#accountOf(desk) === id) }))
      .sort(
        (a, b) =>
          Number(b.id === own) - Number(a.id === own) ||
          refusals.indexOf(a.id) - refusals.indexOf(b.id) ||
          Number(this.trusted.includes(b.id)) - Number(this.trusted.includes(a.id)) ||
          Number(total(b.shares) - total(a.shares)),
      );
    const choices = treasuries.map(({ shares }) => shares);
    // A desk would return the other treasuries' parts, and be paid in part.
    if (own === "") choices.push(treasuries.filter(({ id }) => !refusals.includes(id)).flatMap(({ shares }) => shares));
    return choices;
  }

  #recorded(desk: Uint8Array): string {
    return bytesToHex(this.edits.get(records.account(desk)));
  }

  /** A desk with no record counts as the first trusted treasury's, until a note or the operators say whose it is. */
  #accountOf(desk: Uint8Array): string {
    return this.#recorded(desk) || (this.trusted[0] ?? "");
  }

  #refusals(payee: Uint8Array): string[] {
    return (this.edits.read(records.refusals(payee), Refusals) ?? []).map(bytesToHex);
  }
}

/** Lowers each share by its desk's part, in place, and at most to nothing. */
function deduct(shares: Backing, parts: Backing): void {
  for (const { desk, amount } of parts) {
    const share = shares.find((share) => equalBytes(share.desk, desk));
    if (share) share.amount -= least(share.amount, amount);
  }
}

/** Takes from one desk if that can be, and else from as few as can be. The recipient is preferred, and then the smallest share. */
function takeShares(backing: Backing, to: Uint8Array, amount: bigint): Backing {
  const ascending = backing.toSorted((a, b) => Number(a.amount - b.amount));
  const enough = ascending.filter((share) => share.amount >= amount);
  const single = enough.find((share) => equalBytes(share.desk, to)) ?? enough[0];
  const taken = [];
  let left = amount;
  for (const share of single ? [single] : ascending.toReversed()) {
    const part = least(share.amount, left);
    if (part > 0n) taken.push({ desk: share.desk, amount: part });
    share.amount -= part;
    left -= part;
  }
  return taken;
}
