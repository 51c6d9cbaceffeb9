// Makes a wallet's new key from its words.
import { Chain } from "./chain.js";
import { Guardian, homesOf, isUsed, nextKey } from "./custody.js";
import { check } from "./errors.js";
import { inboxOf } from "./inbox.js";
import { formatAddress, type Key } from "./keys.js";
import type { Network } from "./network.js";
import { Opener } from "./opening.js";
import type { Verdict } from "./outcome.js";
import { Pool } from "./pool.js";
import { memoryStore } from "./store.js";
import { Tellers } from "./teller.js";
import { holderOf } from "./token.js";
import type { WalletOptions } from "./wallet.js";
import { recoveryKeyOf } from "./words.js";

export interface RecoveryOptions extends Pick<WalletOptions, "network" | "timeoutMs" | "fetch"> {
  /** One that is bound to an address must be bound to the `recoveryAddressOf` the words. */
  token: string;
  /** As their owner has typed them. */
  words: string;
}

export interface RecoveredWallet extends Verdict {
  /** Keep it whatever the outcome: some tellers may heed it already, and any use of it tells the rest again. */
  key: Key;
  /** How many open offers were ended. Their money is in the account. */
  cancelled: number;
}

/** Returns the address of the recovery key that some words give. It is no secret, and is never paid. */
export const recoveryAddressOf = (network: Network, words: string): string => formatAddress(recoveryKeyOf(network, words).address);

/**
 * Makes a new key for the wallet that has these words, and has its tellers shut out all earlier ones. The address, the balance,
 * the history and the ids stay. It is in doubt until every teller has answered, and refused if one does not have the words.
 */
export async function recoverWallet(options: RecoveryOptions): Promise<RecoveredWallet> {
  const { network, words, timeoutMs = 5000, fetch = (url, init) => globalThis.fetch(url, init) } = options;
  const [holder, token] = [recoveryKeyOf(network, words), network.parseToken(options.token)];
  const address = formatAddress(holder.address);
  const other = `the access token is bound to another address: ask for one that is bound to ${address}`;
  check((holderOf(token) ?? address) === address, "wrong_holder", other);
  homesOf(network, holder);
  async function as<T>(key: Key, task: (pool: Pool) => Promise<T>): Promise<T> {
    const pool = new Pool({ network, token, key, holder, fetch }, timeoutMs);
    return task(pool).finally(() => pool.close());
  }
  for (;;) {
    const key = await as(holder, nextKey);
    const verdict = await as(key, async (pool) => {
      const tellers = new Tellers(pool, inboxOf(pool, new Chain(pool, key), memoryStore()), new Opener(network, key));
      return (await isUsed(pool)) ? undefined : new Guardian(pool, tellers).takeOver();
    });
    // Otherwise the operators have lost the end of the vault, and a teller has not.
    if (verdict && verdict.obstacle !== "replaced_key") return { ...verdict, key };
  }
}
