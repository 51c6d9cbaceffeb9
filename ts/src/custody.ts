// Gives a wallet its recovery words, and recovers it from them.
//
// The words give only a recovery key. That has a side chain, its vault, whose every value is the seed of the wallet's first key.
// Protecting writes the first, and each recovery another. So the vault's length counts the generations.
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { Chain } from "./chain.js";
import { encode, u16 } from "./codec.js";
import { check } from "./errors.js";
import { appendSide, lastOnSide, sideKey } from "./keyed.js";
import { Key, seedBefore } from "./keys.js";
import { waitingPages } from "./mailbox.js";
import type { Network } from "./network.js";
import { failed, saved, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { NotHeeded, Unanswered } from "./request.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { events, type Slip } from "./slips/slip.js";
import { newRef } from "./slips/source.js";
import type { Tellers } from "./teller.js";
import { treasuriesOf } from "./unlisted.js";

const maxGeneration = 2046;

const vaultOf = (net: Network, recovery: Key) => sideKey(net, recovery, "wallet");

const refusal = (reason: number): Verdict => ({
  outcome: "refused",
  reason: reasonText(reason),
  obstacle: reason === reasons.noWords ? "frozen" : reason === reasons.otherWords ? "other_words" : "replaced_key",
});

/** Returns a wallet's key of a generation from 1 on. */
export function walletKey(net: Network, first: Key, recovery: Key, generation: number): Key {
  let seed = net.digest("last wallet key", recovery.seed());
  for (let later = maxGeneration; later > generation; later--) seed = seedBefore(seed);
  const signer = new Key(seed).address;
  const grant = net.digest("custody", concatBytes(first.address, recovery.address, encode(u16, generation), signer));
  const granted = { signer, byRecovery: recovery.sign(grant), byAddress: first.sign(grant) };
  return new Key(seed, false, { first, custody: { recovery: recovery.address, generation, granted } });
}

/** One key's dealings with its homes about its words. */
export class Guardian {
  constructor(
    private readonly pool: Pool,
    private readonly tellers: Tellers,
  ) {}

  async isProtected(): Promise<boolean> {
    const { key } = this.pool.login;
    const answers = await this.#askHomes("check", key.isRecovered ? key : new Key(key.seed()));
    return answers.some((reason) => reason !== reasons.noWords);
  }

  async protect(recovery: Key): Promise<Verdict> {
    const { network, key } = this.pool.login;
    const named = key.tie?.custody.recovery;
    if (key.isRecovered && named && !equalBytes(named, recovery.address)) return refusal(reasons.otherWords);
    try {
      // That comes before any teller hears of the words, or those might recover nothing.
      const [vault, seed] = [vaultOf(network, recovery), key.first.seed()];
      const held = (await appendSide(this.pool, vault, undefined, seed)) ? seed : (await lastOnSide(this.pool, vault))?.value;
      check(held && equalBytes(held, seed), "malformed", "these words protect another wallet: each needs its own");
      const answers = await this.#askHomes("check", key.isRecovered ? key : key.protectedBy(recovery.address));
      const other = answers.find((reason) => reason !== reasons.wordsSet);
      return other === undefined ? saved : refusal(other);
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      return failed(error, true);
    }
  }

  /** Has each home heed the pool's key, which is new. It counts the offers that this has ended. */
  async takeOver(): Promise<Verdict & { cancelled: number }> {
    try {
      const denial = (await this.#askHomes("inquiry", this.pool.login.key)).find((reason) => reason !== reasons.none);
      if (denial) return { ...refusal(denial), cancelled: 0 };
    } catch (error) {
      return { ...failed(error, true), cancelled: 0 };
    }
    const { notes } = await this.tellers.waiting().catch(() => ({ notes: [] })); // the recovery stands, even if this fails
    const ended = notes.filter(({ slip }) => slip?.type === "advice" && slip.event === events.released);
    return { ...saved, cancelled: ended.length };
  }

  /** Returns each home's reason, which is none if it has stated the account. */
  #askHomes(type: "check" | "inquiry", as: Key): Promise<number[]> {
    const { network, key } = this.pool.login;
    return Promise.all(
      homesOf(network, key).map(async (teller) => {
        const ref = newRef(this.pool.now());
        const isAnswer = (slip: Slip) => (slip.type === "advice" || slip.type === "denial") && equalBytes(slip.ref, ref);
        try {
          const { slip } = await this.tellers.ask({ teller, slip: { type, ref, desks: [] }, ref, isAnswer, as });
          return slip?.type === "denial" ? slip.reason : reasons.none;
        } catch (error) {
          if (error instanceof NotHeeded) return error.reason;
          throw error;
        }
      }),
    );
  }
}

export function homesOf(net: Network, key: Key): Uint8Array[] {
  const homes = treasuriesOf(net).flatMap((treasury) => net.homeOf(key.wallet, hexToBytes(treasury)) ?? []);
  check(homes.length > 0, "unlisted_treasury", "recovery words protect the money at tellers, and the network lists none");
  return homes;
}

/** Counts a generation in the vault of the pool's key, which is a recovery key, and returns the wallet's key for it. */
export async function nextKey(pool: Pool): Promise<Key> {
  const { network, key: recovery } = pool.login;
  const vault = vaultOf(network, recovery);
  const last = await lastOnSide(pool, vault);
  check(last, "unknown_words", "no wallet on this network has these words: check each word, and their order");
  check(last.header.number <= maxGeneration, "malformed", `a wallet can be recovered at most ${maxGeneration} times`);
  await appendSide(pool, vault, last.header, last.value); // a rival's value is the same
  return walletKey(network, new Key(last.value), recovery, Number(last.header.number));
}

/** Reports whether the pool's key has a note or a chain. If operators lose the end of a vault, a key that was stolen would come again. */
export async function isUsed(pool: Pool): Promise<boolean> {
  const waits = !(await waitingPages(pool, 0n).next()).done;
  return waits || (await new Chain(pool, pool.login.key).read(0n)).length > 0;
}
