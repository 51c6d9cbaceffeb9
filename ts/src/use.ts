// Any use of a wallet claims its money, also before it is first paid. Keys are free, so that must cost its teller nothing.
// When a payer wants a credit back, the teller asks the operators whether the wallet's chain has begun, or it has left a sign of use.
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { standingsAt } from "./heirs.js";
import { appendSide, sideKey } from "./keyed.js";
import { Key } from "./keys.js";
import type { Network } from "./network.js";
import type { Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { ask, Unanswered } from "./request.js";

/** Returns the side chain whose first value is that sign. Only a wallet and its home can find it. */
function signOfUse(net: Network, key: Key, home: Uint8Array): Key {
  const shared = x25519.getSharedSecret(ed25519.utils.toMontgomerySecret(key.seed()), ed25519.utils.toMontgomery(home));
  return sideKey(net, new Key(net.digest("pair secret", shared)), "used");
}

export class Use {
  /** By treasury. */
  readonly #signs = new Map<string, Promise<boolean>>();

  constructor(
    private readonly pool: Pool,
    private readonly chain: Pick<Chain, "hasBegun">,
  ) {}

  /**
   * Leaves the sign for each treasury, unless the chain is known to have begun, or the account there to be open.
   * After a failure it returns false, and the next use tries again.
   */
  async show(open: (string | undefined)[] = []): Promise<boolean> {
    if (this.chain.hasBegun || this.pool.login.key.isRecovered) return true;
    for (const treasury of open) if (treasury) this.#signs.set(treasury, Promise.resolve(true));
    for (const treasury of this.pool.login.network.trustedAccounts)
      if (!this.#signs.has(treasury)) this.#signs.set(treasury, this.#leave(treasury));
    return (await Promise.all(this.#signs.values())).every(Boolean);
  }

  /** Shows the use once the operators have answered a write. An order that is paid has opened its own account. */
  async after<T extends Verdict & { treasury?: string | undefined }>(write: T | Promise<T>): Promise<T> {
    const ended = await write;
    if (ended.outcome === "saved") await this.show([ended.treasury]);
    else if (ended.obstacle !== "no_answer" && ended.obstacle !== "busy") await this.show();
    return ended;
  }

  async #leave(treasury: string): Promise<boolean> {
    const { network, key } = this.pool.login;
    const home = network.homeOf(key.address, hexToBytes(treasury));
    try {
      if (home && !key.forDesk) await this.#write(signOfUse(network, key, home), treasury);
      return true;
    } catch (error) {
      if (error instanceof Unanswered && error.problem && (await this.#hasBegun())) return true;
      this.#signs.delete(treasury);
      if (!(error instanceof Unanswered)) throw error;
      return false;
    }
  }

  /** Writes the sign unless an operator has it. No store remembers that it has, since a recovery can lose the sign. */
  async #write(side: Key, treasury: string): Promise<void> {
    const question = { type: "askStanding", mailbox: side.address, question: { flags: 0 } } as const;
    const isThere = await ask(this.pool, question, "standing", ({ begun }) => begun).catch((error: unknown) => {
      if (error instanceof Unanswered && error.problem) return false;
      throw error;
    });
    if (!isThere) await appendSide(this.pool, side, undefined, hexToBytes(treasury));
  }

  /** A chain that has begun shows the use, even if the operators turn the sign down. */
  #hasBegun(): Promise<boolean> {
    return standingsAt(this.pool)(this.pool.login.key.address).then(
      ({ begun }) => begun === true,
      () => false,
    );
  }
}
