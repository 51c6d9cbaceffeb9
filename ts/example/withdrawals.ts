// Brings each payment to its outcome once its user no longer waits for it.
import { Rejected, type Sent, type Wallet } from "../src/index.js";
import { hasLapsed } from "./consent.js";

/** A withdrawal that waits in a silent teller's mailbox is answered when the teller is back. More of them would only fill that. */
const silentTellerMs = 60_000;

export class Withdrawals {
  readonly #waitingSince = new Map<string, number>();

  constructor(private readonly wallet: Wallet) {}

  isDue(sent: Sent): boolean {
    return !sent.direct && hasLapsed(sent) && Math.abs(Date.now() - (this.#waitingSince.get(sent.id) ?? 0)) > silentTellerMs;
  }

  /** Returns those that were due, as they now stand. */
  async send(payments: Sent[]): Promise<Sent[]> {
    const withdrawn = [];
    for (const { id } of payments.filter((sent) => this.isDue(sent))) {
      try {
        const sent = await this.wallet.withdraw(id);
        withdrawn.push(sent);
        if (sent.obstacle === "teller_silent") this.#waitingSince.set(id, Date.now());
      } catch (error) {
        if (!(error instanceof Rejected)) throw error; // then the store has dropped it
      }
    }
    return withdrawn;
  }
}
