import { bytesToNumberLE } from "@noble/curves/utils.js";
import { Clock } from "./clock.js";
import { Courier, type Line } from "./courier.js";
import { Crowd } from "./crowd.js";
import { check } from "./errors.js";
import { noticeableMs, outdone, queued, room, type Class } from "./flow.js";
import { Known } from "./known.js";
import { ask } from "./request.js";
import { memoryStore, type Store } from "./store.js";
import { Rebuffed, type Login } from "./visit.js";
import { Problem, Reason } from "./wire.js";

/** With the widest window of reads, these stay within the requests that a node lets await their reply. */
const maxChainCalls = 500;
/** What an operator has granted is forgotten after this long without a word from it. */
const grantLastsMs = 30_000;
/** A request may need this many round trips: for a new connection, a card, and itself. Any timeout is taken to have room for the first 2 s of them. */
const trips = { count: 4, includedMs: 2000 };
/** Each pong makes it likelier that the node is only slow, so the next ping waits longer, up to this. */
const longestPingPauseMs = 2000;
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

/** A ping was lost on its way, and another may get through. */
class Stalled extends Error {}

/** How one operator has been doing. */
export class Link {
  readonly courier: Courier;
  shunnedUntil = 0;
  dialledAt = -Infinity;
  #ping: { pong: Promise<boolean>; quietMs: () => number } | undefined;
  #usualMs = 30;
  #servedAt = -Infinity;
  #busy: { problem: Problem; since: number; until: number; backoffMs: number } | undefined;

  constructor(
    private readonly line: Line,
    readonly operator: number,
  ) {
    this.courier = new Courier(line, operator);
  }

  ready(kind: Class): Promise<void> {
    if (!this.connected) this.dialledAt = performance.now();
    return this.courier.ready(kind);
  }

  /** Reports whether a request is within the node's grant. A refusal that the grant explains is no reason to be wary. */
  hasRoom(kind: Class): boolean {
    const { load, grant } = this.courier;
    if (kind === "chain") return load.chain < maxChainCalls;
    const queuedMs = grant?.queuedMs[kind] ?? 0;
    return room(kind, grant?.windows[kind] ?? Infinity, queuedMs, load[kind], this.refused && !queued(queuedMs)) > 0;
  }

  async state(patienceMs: number, tries = 2): Promise<OperatorState> {
    if (this.pause()) return "busy";
    let timer;
    const late = new Promise<never>((_, reject) => (timer = setTimeout(reject, patienceMs, new Error("it does not answer"))));
    try {
      return (await Promise.race([this.#pinged(patienceMs / 2).pong, late])) ? "voting" : "catching_up";
    } catch (error) {
      if (error instanceof Stalled && tries > 1) return await this.state(patienceMs / 2, tries - 1);
      if (!(error instanceof Problem)) return "silent";
      if (!error.busy) return error.reason === Reason.denied ? "denying" : "silent";
      this.heed(error);
      return "busy";
    } finally {
      clearTimeout(timer);
    }
  }

  /** Asks whether the node votes. Callers at the same time share one ping, which gives up a connection that brings nothing. */
  #pinged(patienceMs: number) {
    if (this.#ping) return this.#ping;
    const began = performance.now();
    let sending: ReturnType<Courier["send"]> | undefined;
    const ping = async () => {
      await this.ready("read");
      const { reply, abandon } = (sending = this.courier.send({ type: "ping" }));
      let stalled = false;
      const timer = setTimeout(() => ((stalled = true), this.courier.doubt(began), abandon()), patienceMs);
      const pong = await reply
        .catch((error: unknown) => {
          throw stalled || error instanceof Rebuffed ? new Stalled() : error;
        })
        .finally(() => clearTimeout(timer));
      if (pong.type === "problem") throw new Problem(pong);
      return pong.type === "pong" && pong.voting;
    };
    const quietMs = () => (sending ? (sending.errand.visit?.quietMs ?? 0) : performance.now() - began);
    return (this.#ping = { pong: ping().finally(() => (this.#ping = undefined)), quietMs });
  }

  heardWithin(ms: number): boolean {
    return performance.now() - this.courier.heard < ms;
  }

  /** How long an answer may take before another operator is asked too. */
  patienceMs(): number {
    return Math.max(Math.min(3 * this.#usualMs, 1000), 3 * this.line.known.tripMs, 100);
  }

  get connected(): boolean {
    return this.courier.reached && this.heardWithin(grantLastsMs);
  }

  /** How long admitted work waits there, as it last said. It is undefined if it has not. */
  delayMs(): number | undefined {
    const grant = this.connected ? this.courier.grant : undefined;
    return grant && grant.diskMs + grant.peersMs;
  }

  /** Reports whether it has lately refused a request as busy. */
  get refused(): boolean {
    return this.#busy !== undefined && performance.now() < this.#busy.until + shunMs;
  }

  busy(kind: Class): boolean {
    return this.refused || (this.connected && queued(this.courier.grant?.queuedMs[kind]));
  }

  /** Pings an operator that has been quiet for half its patience, and reports whether it has failed to answer in time. */
  silent(waitedMs = 0): boolean {
    const waitedAtPongMs = waitedMs - (performance.now() - this.courier.heard);
    if (this.heardWithin(Math.max(this.patienceMs() / 2, Math.min(2 * waitedAtPongMs, longestPingPauseMs)))) return false;
    const { pong, quietMs } = this.#pinged(4 * this.courier.signMs);
    pong.catch(() => undefined); // the requests that wait go by the silence
    return quietMs() >= this.courier.signMs || !this.courier.reached;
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
}

/** The links to all operators. It stays with the one that answered last, and dials the others only when it needs them. */
export class Pool {
  closed = false;
  readonly links: Link[];
  readonly #clock = new Clock();
  readonly #known: Known;
  readonly #crowd: Crowd;
  #favourite: number;
  #hedges = maxHedges;

  constructor(
    readonly login: Login,
    private readonly givenMs: number,
    store: Store = memoryStore(),
  ) {
    this.#crowd = new Crowd(login.network.operators.length - login.network.majority, givenMs);
    this.#known = new Known(login, store);
    const line = { login, known: this.#known, clock: this.#clock, crowd: this.#crowd, doubtedAt: -Infinity };
    this.links = login.network.operators.map((_, operator) => new Link(line, operator));
    // As in Go, a key always begins at one operator, which then writes its chain without opening a new term.
    this.#favourite = Number(bytesToNumberLE(login.key.address.subarray(4, 6))) % this.links.length;
  }

  /** How long a request keeps trying. The time that a long line takes comes on top of what the caller gave. */
  get timeoutMs(): number {
    return this.givenMs + Math.max(trips.count * this.#known.tripMs - trips.includedMs, 0);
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
    this.#crowd.close();
    for (const link of this.links) link.courier.close();
  }
}
