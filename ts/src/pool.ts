import { Connection, type Login } from "./connection.js";
import { Problem, Reason } from "./wire.js";

/** A node that has been silent for longer is pinged first, so that a dead one leaves no write in doubt. */
const freshMs = 250;
const shunMs = 1000;
const maxHedges = 10;
/** The wait for a busy operator doubles within these bounds while it stays busy, unless it asks for more. */
const busyMs = { least: 25, most: 2000 };
/** No operator's word makes a wallet wait longer. */
const maxRetryAfterMs = 60_000;

/** How an operator answers. A busy one is up. A denying one refuses the token. */
export type OperatorState = "voting" | "catching_up" | "busy" | "denying" | "silent";

/** The way to one operator, through any of its nodes. It has one socket at most. */
export class Link {
  shunnedUntil = 0;
  #connection: Connection | undefined;
  #dialled: Uint8Array | undefined; // the key of the seat's holder, when the connection was made
  #dials = 0;
  #usualMs = 30;
  #busy: { problem: Problem; until: number; backoffMs: number } | undefined;

  constructor(
    private readonly login: Login,
    readonly operator: number,
  ) {}

  /** Returns a connection to a node that has just been heard from. */
  async fresh(): Promise<Connection> {
    const { key, web = [] } = this.login.network.operators[this.operator] ?? {};
    if (key !== this.#dialled) this.#connection?.close(new Error("the operator has been replaced"));
    if (!this.#connection || this.#connection.closed) {
      this.#dialled = key;
      const url = web[this.#dials++ % web.length];
      if (url === undefined) throw new Error("the network lists no web URL for it that is wss:// or on loopback");
      this.#connection = new Connection(this.login, this.operator, url);
    }
    const connection = this.#connection;
    await connection.ready;
    if (!this.heardWithin(freshMs)) await connection.ping();
    if (connection.closed) throw connection.closed;
    return connection;
  }

  async state(): Promise<OperatorState> {
    if (this.pause()) return "busy";
    try {
      const connection = await this.fresh();
      return (await connection.ping()) ? "voting" : "catching_up";
    } catch (error) {
      if (!(error instanceof Problem)) return "silent";
      if (!error.busy) return error.reason === Reason.denied ? "denying" : "silent";
      this.heed(error);
      return "busy";
    }
  }

  heardWithin(ms: number): boolean {
    return performance.now() - (this.#connection?.heard ?? -Infinity) < ms;
  }

  /** How long an answer may take before another operator is asked too. */
  patienceMs(): number {
    return Math.min(Math.max(3 * this.#usualMs, 100), 1000);
  }

  served(tookMs: number): void {
    this.#usualMs += (tookMs - this.#usualMs) / 8;
    if (!this.pause()) this.#busy = undefined;
  }

  /** Takes in an answer of "busy". The many answers to one burst count as one. */
  heed(problem: Problem): void {
    const before = this.#busy?.backoffMs ?? busyMs.least / 2;
    const backoffMs = this.pause() ? before : Math.min(2 * before, busyMs.most);
    const until = performance.now() + Math.max(backoffMs, Math.min(problem.retryAfterMs, maxRetryAfterMs));
    this.#busy = { problem, backoffMs, until: Math.max(until, this.#busy?.until ?? 0) };
  }

  /** Returns how much longer a busy operator is to be left alone, and why. */
  pause(): { ms: number; problem: Problem } | undefined {
    const ms = (this.#busy?.until ?? 0) - performance.now();
    return this.#busy && ms > 0 ? { ms, problem: this.#busy.problem } : undefined;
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
  #hedges = maxHedges;

  constructor(
    readonly login: Login,
    readonly timeoutMs: number,
  ) {
    this.links = login.network.operators.map((_, operator) => new Link(login, operator));
    this.#favourite = Math.floor(Math.random() * this.links.length);
  }

  pick(avoid: (link: Link) => boolean): Link | undefined {
    const now = performance.now();
    const inTurn = [...this.links.slice(this.#favourite), ...this.links.slice(0, this.#favourite)];
    return inTurn.filter((link) => !avoid(link)).sort((a, b) => Math.max(a.shunnedUntil, now) - Math.max(b.shunnedUntil, now))[0];
  }

  served(link: Link, tookMs: number): void {
    link.served(tookMs);
    this.#favourite = link.operator;
    this.#hedges = Math.min(this.#hedges + 0.1, maxHedges);
  }

  /** Makes the operator after this one the first to be asked. */
  leave(link: Link): void {
    this.#favourite = (link.operator + 1) % this.links.length;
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
