// Operators that recover from lost disks can lose any write from before then, or half of a payment. Nothing shows which.
// So whatever is dated before their last recovery is flagged, for good.
import { standingsAt } from "./heirs.js";
import type { Pool } from "./pool.js";
import { Unanswered } from "./request.js";
import { mayBeLost } from "./slips/book.js";
import type { Store } from "./store.js";

export interface Flagged {
  /** It is from before the operators last recovered from lost disks. That may have lost it, or the money on its way. */
  beforeRecovery?: true;
}

export const flagOf = (time: bigint | number | undefined, recovered: bigint): Flagged =>
  mayBeLost(time ?? 0, recovered) ? { beforeRecovery: true } : {};

export class LastRecovery {
  constructor(
    private readonly pool: Pool,
    private readonly store: Store,
  ) {}

  /** Asks a majority for its time, which is 0 if there was none. */
  async read(): Promise<bigint> {
    const { recovered = 0n } = await standingsAt(this.pool)(this.pool.login.key.address);
    if (recovered > 0n && recovered > (await this.lastRead())) await this.store.put("recovered", recovered);
    return recovered;
  }

  /** Returns the latest that this store has read. */
  async lastRead(): Promise<bigint> {
    return ((await this.store.get("recovered")) as bigint | undefined) ?? 0n;
  }

  /** Is `read` that makes do with the store in an outage. */
  readIfUp(): Promise<bigint> {
    return this.read().catch((error: unknown) => {
      if (!(error instanceof Unanswered)) throw error;
      return this.lastRead();
    });
  }
}
