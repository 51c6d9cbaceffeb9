// Follows the payments that are saved, or left in doubt, until they have arrived or come back.
import type { Fate, Sent, Wallet } from "../src/index.js";
import { isOnHold } from "./questions.js";

/** How many payments one look asks after, so that a long list does not use up the token's rate. */
const perLook = 8;

const underWay = (fate: Fate | undefined) => !fate || fate.legs.some(({ state }) => state === "waiting" || state === "unknown");

export class Fates {
  readonly #known = new Map<string, Fate>();
  readonly #asked = new Map<string, number>();
  readonly #unanswered = new Set<string>();

  constructor(private readonly wallet: Wallet) {}

  of(sent: Sent): Fate | undefined {
    return this.#known.get(sent.id);
  }

  /** Makes the next looks ask once more after the payments that have arrived. */
  askAgain(): void {
    this.#asked.clear();
  }

  /** Asks after those that are still under way, or whose last question failed, the longest neglected first. */
  async look(payments: Sent[]): Promise<void> {
    const asked = (sent: Sent) => this.#asked.get(sent.id) ?? 0;
    const due = payments
      .filter((sent) => sent.outcome === "saved" || isOnHold(sent))
      .filter((sent) => underWay(this.of(sent)) || !asked(sent) || this.#unanswered.has(sent.id))
      .sort((a, b) => asked(a) - asked(b));
    const ask = async (sent: Sent) => {
      this.#asked.set(sent.id, Date.now());
      this.#unanswered.add(sent.id);
      this.#known.set(sent.id, await this.wallet.fate(sent));
      this.#unanswered.delete(sent.id);
    };
    const questions = due.slice(0, perLook).map(ask);
    await Promise.allSettled(questions); // or a late answer could replace the next look's
    await Promise.all(questions);
  }
}
