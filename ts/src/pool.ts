import { Connection, type Login } from "./connection.js";

/** A node that has been silent for longer is pinged first, so that a dead one leaves no write in doubt. */
const freshMs = 250;
const shunMs = 1000;
const maxHedges = 10;

/** The way to one operator, through any of its nodes. */
export class Link {
  shunnedUntil = 0;
  #connection: Connection | undefined;
  #dials = 0;

  constructor(
    private readonly login: Login,
    readonly operator: number,
    private readonly urls: string[],
  ) {}

  /** Returns a connection to a node that has just been heard from. */
  async fresh(): Promise<Connection> {
    if (!this.#connection || this.#connection.closed) {
      const url = this.urls[this.#dials++ % this.urls.length];
      if (url === undefined) throw new Error("the network lists no web URL for it that is wss:// or on loopback");
      this.#connection = new Connection(this.login, this.operator, url);
    }
    const connection = this.#connection;
    await connection.ready;
    if (!this.heardWithin(freshMs)) await connection.ping();
    if (connection.closed) throw connection.closed;
    return connection;
  }

  heardWithin(ms: number): boolean {
    return performance.now() - (this.#connection?.heard ?? -Infinity) < ms;
  }

  shun(): void {
    this.shunnedUntil = performance.now() + shunMs;
  }

  close(): void {
    this.#connection?.close(new Error("the wallet is closed"));
  }
}

/** The links to all operators. It stays with the one that answered last, and dials the others only when it needs them. */
export class Pool {
  closed = false;
  readonly links: Link[];
  #favourite: number;
  #usualMs = 30;
  #hedges = maxHedges;

  constructor(
    readonly login: Login,
    readonly timeoutMs: number,
  ) {
    this.links = login.network.operators.map(({ web }, operator) => new Link(login, operator, web));
    this.#favourite = Math.floor(Math.random() * this.links.length);
  }

  pick(avoid: (link: Link) => boolean): Link | undefined {
    const now = performance.now();
    const inTurn = [...this.links.slice(this.#favourite), ...this.links.slice(0, this.#favourite)];
    return inTurn.filter((link) => !avoid(link)).sort((a, b) => Math.max(a.shunnedUntil, now) - Math.max(b.shunnedUntil, now))[0];
  }

  served(link: Link, tookMs: number): void {
    this.#favourite = link.operator;
    this.#usualMs += (tookMs - this.#usualMs) / 8;
    this.#hedges = Math.min(this.#hedges + 0.1, maxHedges);
  }

  /** How long an answer may take before another operator is asked too. */
  patienceMs(): number {
    return Math.min(Math.max(3 * this.#usualMs, 100), 1000);
  }

  /** Each ten answers earn one hedge, so hedges cannot feed an overload. */
  spendHedge(): boolean {
    if (this.#hedges < 1) return false;
    this.#hedges--;
    return true;
  }

  close(): void {
    this.closed = true;
    for (const link of this.links) link.close();
  }
}
