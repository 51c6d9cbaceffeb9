import { bytesToNumberLE } from "@noble/curves/utils.js";
import { Clock } from "./clock.js";
import { Connection, type Login } from "./connection.js";
import { check } from "./errors.js";
import { noticeableMs, outdone, queued, type Class } from "./flow.js";
import { HeadStarts } from "./headstart.js";
import { ask } from "./request.js";
import { memoryStore, type Store } from "./store.js";
import { Problem, Reason } from "./wire.js";

/** A node that has been silent for longer is pinged first, so that a dead one leaves no write in doubt. */
const freshMs = 250;
const shunMs = 1000;
const maxHedges = 10;
/** The wait for a busy operator doubles within these bounds while it stays busy, unless it asks for more. */
const busyMs = { least: 25, most: 2000 };
/** No operator's word makes a wallet wait longer. */
const maxRetryAfterMs = 60_000;

/** From this delay on it is worth a handshake to learn whether a further operator does better. */
const ailingMs = 4 * noticeableMs;
/** Handshakes feed an overload, so a wallet whose operator is only busy or slow dials this seldom. */
const busyDialMs = 10_000;

/** How an operator answers. A busy one is up. A denying one refuses the token. */
export type OperatorState = "voting" | "catching_up" | "busy" | "denying" | "silent";

/** The way to one operator, through any of its nodes. It has one socket at most. */
export class Link {
  shunnedUntil = 0;
  dialledAt = -Infinity;
  #connection: Connection | undefined;
  #dialled: Uint8Array | undefined; // the key of the seat's holder, when the connection was made
  #dials = 0;
  #usualMs = 30;
  #servedAt = -Infinity;
  #busy: { problem: Problem; since: number; until: number; backoffMs: number } | undefined;

  constructor(
    private readonly login: Login,
    readonly operator: number,
    private readonly headStarts: HeadStarts,
    private readonly clock: Clock,
  ) {}

  /** Returns a connection to a node that has just been heard from. */
  async fresh(): Promise<Connection> {
    const { key, web = [] } = this.login.network.operators[this.operator] ?? {};
    if (key !== this.#dialled) this.#connection?.close(new Error("the operator has been replaced"));
    if (!this.#connection || this.#connection.closed) {
      this.#dialled = key;
      this.dialledAt = performance.now();
      const url = web[this.#dials++ % web.length];
      if (url === undefined) throw new Error("the network lists no web URL for it that is wss:// or on loopback");
      this.#connection = new Connection(this.login, this.operator, url, this.clock);
      this.#connection.ready.then(
        () => this.headStarts.connected(this.operator, performance.now() - this.dialledAt),
        () => undefined, // the wait below hears of it
      );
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

  get connected(): boolean {
    return this.#connection !== undefined && !this.#connection.closed;
  }

  /** How long admitted work waits there, as it last said. It is undefined if it has not. */
  delayMs(): number | undefined {
    const grant = this.connected ? this.#connection?.grant : undefined;
    return grant && grant.diskMs + grant.peersMs;
  }

  /** Reports whether it has lately refused a request as busy. */
  get refused(): boolean {
    return this.#busy !== undefined && performance.now() < this.#busy.until + shunMs;
  }

  busy(kind: Class): boolean {
    return this.refused || queued(this.#connection?.grant?.queuedMs[kind]);
  }

  /** Pings an operator that has been quiet for half its patience, and reports whether it has failed to answer in time. */
  silent(waitedMs: number): boolean {
    const patienceMs = this.patienceMs();
    if (this.heardWithin(patienceMs / 2)) return false;
    const connection = this.#connection;
    if (!connection || connection.heard < 0) return waitedMs >= this.headStarts.ms(this.operator);
    return connection.probe() >= (patienceMs * 2) / 3;
  }

  /** For how long it has served nothing, of the time since a moment. */
  unservedMs(since: number): number {
    return performance.now() - Math.max(since, this.#servedAt);
  }

  /** For how long it has said "busy" and served nothing. */
  busyForMs(): number {
    return this.#busy ? this.unservedMs(this.#busy.since) : 0;
  }

  served(tookMs: number): void {
    this.#servedAt = performance.now();
    this.#usualMs += (tookMs - this.#usualMs) / 8;
    if (!this.pause()) this.#busy = undefined;
  }

  /** Takes in an answer of "busy". The many answers to one burst count as one. */
  heed(problem: Problem): void {
    const before = this.#busy?.backoffMs ?? busyMs.least / 2;
    const backoffMs = this.pause() ? before : Math.min(2 * before, busyMs.most);
    const until = performance.now() + Math.max(backoffMs, Math.min(problem.retryAfterMs, maxRetryAfterMs));
    const since = this.refused ? (this.#busy?.since ?? 0) : performance.now();
    this.#busy = { problem, since, backoffMs, until: Math.max(until, this.#busy?.until ?? 0) };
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
  readonly #clock = new Clock();
  #favourite: number;
  #hedges = maxHedges;

  constructor(
    readonly login: Login,
    readonly timeoutMs: number,
    store: Store = memoryStore(),
  ) {
    const headStarts = new HeadStarts(store);
    this.links = login.network.operators.map((_, operator) => new Link(login, operator, headStarts, this.#clock));
    // As in Go, a key always begins at one operator, which then writes its chain without opening a new term.
    this.#favourite = Number(bytesToNumberLE(login.key.address.subarray(4, 6))) % this.links.length;
  }

  /** Returns the network's time, in Unix milliseconds. It asks nobody, so it may be a guess. */
  now(): number {
    return this.#clock.now();
  }

  /** Returns the network's time for sure, or throws an Unanswered. It asks a node only if it must. */
  async time(): Promise<number> {
    while (!this.#clock.sure) {
      const hear = this.#clock.ask();
      await ask(this, { type: "ping" }, "pong", ({ time }) => {
        check(time > 0n, "bad_reply", "it has heard no majority");
        hear(time);
      });
    }
    return this.now();
  }

  /** Those that have failed a request least come first, so that it tries each operator before it tries any again. */
  pick(avoid: (link: Link) => boolean, failures: (link: Link) => number): Link | undefined {
    const now = performance.now();
    const inTurn = [...this.links.slice(this.#favourite), ...this.links.slice(0, this.#favourite)];
    const shunned = (link: Link) => Math.max(link.shunnedUntil, now);
    const unwelcome = (link: Link) => Number(this.outdone(link));
    const choices = inTurn
      .filter((link) => !avoid(link))
      .sort((a, b) => failures(a) - failures(b) || shunned(a) - shunned(b) || unwelcome(a) - unwelcome(b));
    const best = choices.find((link) => link.connected);
    if (this.links.some((link) => now < link.dialledAt + busyDialMs)) return best?.refused ? best : choices[0];
    const unknown = choices.find((link) => !link.connected && shunned(link) === now);
    return unknown && (best?.delayMs() ?? 0) >= ailingMs ? unknown : choices[0];
  }

  /** Reports whether a connected operator has told of far shorter waits than this one did. */
  outdone(link: Link): boolean {
    const now = performance.now();
    return this.links.some((other) => other.shunnedUntil <= now && outdone(link.delayMs() ?? 0, other.delayMs() ?? Infinity));
  }

  served(link: Link, tookMs: number): void {
    link.served(tookMs);
    this.#favourite = link.operator;
    this.#hedges = Math.min(this.#hedges + 0.1, maxHedges);
  }

  /** Each ten answers earn one hedge, so hedges cannot feed an overload. */
  get mayHedge(): boolean {
    return this.#hedges >= 1;
  }

  spendHedge(): void {
    this.#hedges--;
  }

  close(): void {
    this.closed = true;
    for (const link of this.links) link.close();
  }
}
