// Follows the payments that are saved, or left in doubt, until they have arrived or come back.
import type { Fate, Sent, Wallet } from "../src/index.js";
import { isOnHold } from "./consent.js";

/** How many payments one look asks after, so that a long list does not use up the token's rate. */
const perLook = 8;
/** A teller answers each question with a note. So the pause between two doubles, up to this. */
const longestPauseMs = 10 * 60_000;

const underWay = (fate: Fate | undefined) => !fate || fate.legs.some(({ state }) => ["waiting", "unclaimed", "unknown"].includes(state));
const nameOf = ({ noteID, id }: Sent) => noteID ?? id;

export class Fates {
  readonly #known = new Map<string, Fate>();
  readonly #asked = new Map<string, { at: number; pauseMs: number; ofAccount: boolean }>();
  readonly #unanswered = new Set<string>();

  constructor(private readonly wallet: Wallet) {}

  of(sent: Sent): Fate | undefined {
    return this.#known.get(nameOf(sent));
  }

  /** Makes the next looks ask once more after the payments that have arrived. The statement tells all about those from an account. */
  askAgain(): void {
    for (const [name, { ofAccount }] of this.#asked) if (!ofAccount) this.#asked.delete(name);
  }

  /** Makes the next look ask after a payment. */
  askAfter(sent: Sent): void {
    this.#asked.delete(nameOf(sent));
  }

  /** Asks after those that are still under way, or whose last question failed, the longest neglected first. */
  async look(payments: Sent[]): Promise<void> {
    const asked = (sent: Sent) => this.#asked.get(nameOf(sent)) ?? { at: 0, pauseMs: 0 };
    const due = payments
      .filter((sent) => (sent.outcome === "saved" || isOnHold(sent)) && Math.abs(Date.now() - asked(sent).at) >= asked(sent).pauseMs)
      .filter((sent) => underWay(this.of(sent)) || !asked(sent).at || this.#unanswered.has(nameOf(sent)))
      .sort((a, b) => asked(a).at - asked(b).at);
    const questions = due.slice(0, perLook).map((sent) => this.#ask(sent));
    await Promise.allSettled(questions); // or a late answer could replace the next look's
    await Promise.all(questions);
  }

  /** Asks after every saved one that is not known to have ended its way. It stops at a failure, and reports whether it had none. */
  async lookAtAll(payments: Sent[]): Promise<boolean> {
    const due = payments.filter((sent) => sent.outcome === "saved" && underWay(this.of(sent)));
    while (due.length > 0) {
      const answers = await Promise.allSettled(due.splice(0, perLook).map((sent) => this.#ask(sent)));
      if (answers.some(({ status }) => status === "rejected")) return false;
    }
    return true;
  }

  async #ask(sent: Sent): Promise<void> {
    const [name, ofAccount] = [nameOf(sent), sent.treasury !== undefined];
    const pauseMs = ofAccount ? Math.min(2 * (this.#asked.get(name)?.pauseMs ?? 0) || 1000, longestPauseMs) : 0;
    this.#asked.set(name, { at: Date.now(), pauseMs, ofAccount });
    this.#unanswered.add(name);
    this.#known.set(name, await this.wallet.fate(sent));
    this.#unanswered.delete(name);
  }
}
