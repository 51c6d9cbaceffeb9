import type { Store } from "./store.js";

const headStartMs = { least: 50, most: 250 };
const record = "handshakes";

/**
 * How long a new connection has, before another operator is dialled too. A WebSocket does not show when
 * the machine was reached, so only earlier visits can tell a frozen operator from a long line.
 */
export class HeadStarts {
  #tookMs = new Map<number, number>(); // by operator

  /** The store's failures are for the wallet's own reads and writes to report. */
  constructor(private readonly store: Store) {
    store.get(record).then(
      (saved) => (this.#tookMs = new Map([...((saved ?? []) as [number, number][]), ...this.#tookMs])),
      () => undefined,
    );
  }

  ms(operator: number): number {
    const tookMs = this.#tookMs.size === 0 ? Infinity : (this.#tookMs.get(operator) ?? Math.max(...this.#tookMs.values()));
    return Math.min(Math.max(2 * tookMs, headStartMs.least), headStartMs.most);
  }

  connected(operator: number, tookMs: number): void {
    const before = this.ms(operator);
    this.#tookMs.set(operator, tookMs);
    if (Math.abs(this.ms(operator) - before) > before / 4) this.store.put(record, [...this.#tookMs]).catch(() => undefined);
  }
}
