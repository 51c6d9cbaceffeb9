// Gathers the requests for one operator into visits, and asks for its card first where that is needed.
import type { Clock } from "./clock.js";
import type { Crowd } from "./crowd.js";
import { classOf, type Class } from "./flow.js";
import { Gate } from "./gate.js";
import type { Known } from "./known.js";
import { bulkyBytes, isHeld, Rebuffed, Visit, weightOf, type Call, type Login } from "./visit.js";
import { Problem, type Reply, type ReplyOf, type Request } from "./wire.js";

/** A write goes only to a node that was heard this lately. A browser cannot tell a dead one from a lost answer, which leaves doubt. */
const freshMs = 250;
/** A browser may keep an idle connection for this long. */
const keptMs = 300_000;
/** Further requests gather for a round trip, since a browser opens only six connections to one host. */
const visitsAtOnce = 3;
/** This many that are not bulky fit in a frame, and within the requests that a node lets await their reply. */
const callsInAVisit = 256;
/** The least wait for a sign of life, and the wait before the line has been timed. */
const signMs = { least: 100, untimed: 250 };

/** One request to one operator. */
export interface Errand extends Call {
  /** Is asked at the last moment, and says whether it still goes. */
  leaves: () => boolean;
  visit?: Visit;
}

/** What a wallet's couriers share. */
export interface Line {
  login: Login;
  known: Known;
  clock: Clock;
  crowd: Crowd;
  /** When the last visit began that got no sign of life. Any connection from before that may be dead too. */
  doubtedAt: number;
}

/** Requests share a visit only with those that take as long, since a proxy may hold each reply until the last. */
function companyOf(errand: Errand): unknown {
  const { body } = errand;
  if (weightOf(body) > bulkyBytes || (body.type === "fetch" && body.wait)) return errand;
  return classOf(body) === "notes" ? "notes" : "prompt";
}

export class Courier {
  /** When the operator last said anything. */
  heard = -Infinity;
  /** What it last granted. */
  grant: ReplyOf<"grant"> | undefined;
  /** Its requests that have no reply yet, without those that take no room in a window. */
  readonly load: Record<Class, number> = { notes: 0, chain: 0, read: 0 };
  readonly #visits = new Set<Visit>();
  readonly #closing = new AbortController();
  #queue: Errand[] = [];
  #gathering: ReturnType<typeof setTimeout> | undefined;
  readonly #asking = new Map<string, Promise<void>>(); // by URL
  #awaitingNews: (() => void)[] = [];
  #failures = 0; // each turns to its next URL
  #failedAt = -Infinity;
  #askedAt = -Infinity;

  constructor(
    private readonly line: Line,
    private readonly operator: number,
  ) {}

  /** How long a sign of life may take. A new connection spends two round trips on TCP and TLS first. */
  get signMs(): number {
    const { tripMs } = this.line.known;
    return tripMs === 0 ? signMs.untimed : Math.max(4 * tripMs, signMs.least);
  }

  /** It has answered, and nothing has failed since. */
  get reached(): boolean {
    return this.heard > this.#failedAt;
  }

  /** Resolves once a request of this class may be sent. */
  async ready(kind: Class): Promise<void> {
    await this.line.known.loaded;
    const gate = this.#gate();
    const isInDoubt = this.heard < Math.max(this.line.doubtedAt, this.#failedAt);
    const isFresh = performance.now() - this.heard < freshMs + this.line.known.tripMs;
    if (gate.door && !isInDoubt && (kind === "read" || isFresh)) return;
    const asking = this.#asking.get(gate.url) ?? this.#ask(gate).finally(() => this.#asking.delete(gate.url));
    this.#asking.set(gate.url, asking);
    await asking;
  }

  async #ask(gate: Gate): Promise<void> {
    const mayHaveKept = performance.now() - this.heard < keptMs && this.heard > this.#askedAt; // one try uses them all up
    this.#askedAt = performance.now() - 1;
    try {
      await gate.ask(this.signMs, mayHaveKept, this.line.crowd, this.#closing.signal);
      this.#hear();
    } catch (error) {
      this.#fail(gate);
      throw error instanceof TypeError ? new Error("the connection failed", { cause: error }) : error;
    }
  }

  /** Sends a request, once the courier is `ready`. Call `abandon` when its reply is no longer wanted. */
  send(body: Request, leaves = () => true): { reply: Promise<Reply>; errand: Errand; abandon: () => void } {
    let errand!: Errand;
    const [kind, room] = [classOf(body), body.type === "ping" || isHeld(body) ? 0 : 1];
    const reply = new Promise<Reply>((resolve, reject) => (errand = { body, leaves, resolve, reject })).finally(() => {
      this.load[kind] -= room;
      this.#tellNews();
    });
    this.load[kind] += room;
    if (this.#queue.push(errand) === 1) {
      if (this.#visits.size < visitsAtOnce) queueMicrotask(() => this.#flush());
      else this.#gathering = setTimeout(() => this.#flush(), this.signMs / 4);
    }
    const abandon = () => {
      this.#queue = this.#queue.filter((each) => each !== errand);
      errand.visit?.abandon(errand);
      errand.reject(new Error("nobody waits for it"));
    };
    return { reply, errand, abandon };
  }

  /** Resolves when a request ends, or a grant comes. */
  news(): Promise<void> {
    return new Promise((resolve) => this.#awaitingNews.push(resolve));
  }

  /** Follows a visit that got no sign of life. The node may be frozen, or the device may be on another network now. */
  doubt(began: number): void {
    if (began > this.#failedAt) this.#failures++; // those that stall together count once
    this.#failedAt = performance.now();
    this.line.doubtedAt = Math.max(this.line.doubtedAt, began + 1); // a browser rounds its clock
  }

  close(): void {
    const cause = new Error("the wallet is closed");
    this.#closing.abort(cause);
    this.#flush();
    for (const visit of this.#visits) visit.end(cause);
  }

  #gate(): Gate {
    const { login, known, clock } = this.line;
    const { web = [] } = login.network.operators[this.operator] ?? {};
    const url = web[this.#failures % web.length];
    if (url === undefined) throw new Error("the network lists no web URL for it that is wss:// or on loopback");
    return new Gate(url, this.operator, login, known, clock);
  }

  #fail(gate: Gate): void {
    this.#failedAt = performance.now();
    if (this.line.login.network.operators[this.operator]?.web.length && gate.url === this.#gate().url) this.#failures++;
  }

  #flush(): void {
    clearTimeout(this.#gathering);
    const queue = this.#queue.splice(0);
    try {
      this.#closing.signal.throwIfAborted();
      const gate = this.#gate();
      const { door } = gate;
      if (!door) throw new Rebuffed("its card has ended");
      const companies = new Map<unknown, Errand[]>();
      for (const errand of queue) {
        if (errand.leaves()) companies.set(companyOf(errand), [...(companies.get(companyOf(errand)) ?? []), errand]);
        else errand.reject(new Error("it was not sent"));
      }
      for (const errands of companies.values()) while (errands.length > 0) void this.#visit(gate, door, errands.splice(0, callsInAVisit));
    } catch (error) {
      for (const errand of queue) errand.reject(error as Error);
    }
  }

  async #visit(gate: Gate, door: NonNullable<Gate["door"]>, errands: Errand[]): Promise<void> {
    const visit = new Visit(gate, errands, (grant) => {
      this.#hear();
      if (!grant) return;
      this.grant = grant;
      this.#tellNews();
    });
    for (const errand of errands) errand.visit = visit;
    this.#visits.add(visit);
    const failure = await visit.run(door);
    this.#visits.delete(visit);
    if (failure instanceof Rebuffed) this.#hear();
    else if (failure && !(failure instanceof Problem)) this.#fail(gate);
    if (this.#queue.length > 0) this.#flush();
  }

  #hear(): void {
    this.heard = performance.now();
    this.line.crowd.heard();
  }

  #tellNews(): void {
    for (const resolve of this.#awaitingNews.splice(0)) resolve();
  }
}
