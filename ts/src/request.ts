// Carries one request from operator to operator, and keeps count of what may have been admitted.
import { check, messageOf } from "./errors.js";
import type { Link, Pool } from "./pool.js";
import { Problem, Reason, type Reply, type ReplyOf, type Request } from "./wire.js";

/** How long past its deadline a request waits to hear its last attempts declined. */
const graceMs = 1000;
/** Turning a chain to another operator costs a change of term, so it is worth waiting longer. */
const chainPatience = 4;
const maxPauseMs = 1000;
/** Every operator would answer these alike. */
const final: number[] = [Reason.invalid, Reason.fenced, Reason.spent, Reason.unknownNote, Reason.recipientFull, Reason.closed];

/** No operator gave a good answer. */
export class Unanswered extends Error {
  override name = "Unanswered";
  constructor(
    message: string,
    /** Some attempt may have been admitted. */
    readonly doubt: boolean,
    readonly problem?: Problem,
  ) {
    super(message);
  }

  /** The token or the key gives no access, so trying again will not help. */
  get denied(): boolean {
    return this.problem?.reason === Reason.denied;
  }

  /** The operators are up, and asked for more time than the request had. This is no outage. */
  get busy(): boolean {
    return this.problem?.busy ?? false;
  }
}

/** Returns what `accept` makes of the first reply of this type that it does not throw on, or rejects with an Unanswered. */
export function ask<K extends Reply["type"], T>(pool: Pool, request: Request, type: K, accept: (reply: ReplyOf<K>) => T): Promise<T> {
  const acceptAny = (reply: Reply) => {
    check(reply.type === type, "bad_reply", `unexpected reply: ${reply.type}`);
    return accept(reply as ReplyOf<K>);
  };
  return new Promise((resolve, reject) => new OpenRequest(pool, request, acceptAny, resolve, reject).advance());
}

class OpenRequest<T> {
  readonly #deadline: number;
  readonly #trying = new Set<Link>();
  readonly #denying = new Set<Link>();
  #stayWith: Link | undefined; // it said that it is busy, and gets the next attempt
  #undeclined = 0; // attempts that were sent, and not declined
  #failures = 0;
  #cause = "no operator answered";
  #problem: Problem | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #over = false;

  constructor(
    private readonly pool: Pool,
    private readonly request: Request,
    private readonly accept: (reply: Reply) => T,
    private readonly resolve: (value: T) => void,
    private readonly reject: (error: Unanswered) => void,
  ) {
    this.#deadline = performance.now() + pool.timeoutMs;
  }

  /** Makes the next attempt, if one is due, and sets the timer that calls it again. */
  advance(): void {
    const left = this.#deadline - performance.now();
    if (this.pool.closed) return this.#giveUp("the wallet is closed");
    if (left <= 0) {
      const hearOut = this.#undeclined > 0 && this.#trying.size > 0 && left > -graceMs;
      return hearOut ? this.#after(20) : this.#giveUp(this.#cause);
    }
    const link = this.#stayWith ?? this.pool.pick((link) => this.#trying.has(link) || this.#denying.has(link));
    const pause = link?.pause();
    if (link && pause) {
      // Another request may be the one that was told to wait. They all wait, and each draws its own jitter.
      this.#blame(link, pause.problem);
      return this.#after(Math.min(pause.ms * (1 + Math.random() / 2), left));
    }
    this.#stayWith = undefined;
    // Leaving a silent operator adds no load, so it needs no budget.
    const alive = [...this.#trying].some((link) => link.heardWithin(this.#patience(link)));
    if (link && (!alive || this.pool.spendHedge())) void this.#attempt(link);
    const patience = [...this.#trying].reduce((sum, link) => sum + this.#patience(link), 0);
    this.#after(Math.min(patience || maxPauseMs, left));
  }

  #patience(link: Link): number {
    return link.patienceMs() * (["claim", "submit"].includes(this.request.type) ? chainPatience : 1);
  }

  async #attempt(link: Link): Promise<void> {
    this.#trying.add(link);
    try {
      const connection = await link.fresh();
      const sent = performance.now();
      if (this.#over || sent > this.#deadline) return;
      this.#undeclined++;
      const reply = await connection.request(this.request);
      if (this.#over) return;
      if (reply.type === "problem") {
        if (reply.reason !== Reason.inDoubt) this.#undeclined--;
        throw new Problem(reply);
      }
      this.resolve(this.accept(reply));
      this.#end();
      this.pool.served(link, performance.now() - sent);
    } catch (error) {
      if (!this.#over) this.#failed(link, error);
    } finally {
      this.#trying.delete(link);
    }
  }

  #failed(link: Link, error: unknown): void {
    const problem = error instanceof Problem ? error : undefined;
    this.#blame(link, error);
    if (problem?.busy) {
      // Every operator stores every write, so going to another would only add to the load of all.
      link.heed(problem);
      this.#stayWith = link;
      return this.#after(0);
    }
    if (problem?.reason === Reason.denied) this.#denying.add(link);
    if ((problem && final.includes(problem.reason)) || this.#denying.size >= this.pool.login.network.majority) {
      return this.#giveUp(this.#cause);
    }
    link.shun();
    // Each operator gets one try at once. After that, tries slow down.
    this.#failures++;
    const repeats = this.#failures - this.pool.links.length;
    const pause = repeats < 0 ? 0 : Math.min(25 * 2 ** repeats, maxPauseMs) * (0.5 + Math.random());
    this.#after(Math.min(pause, this.#deadline - performance.now()));
  }

  /** Keeps the best explanation so far. An operator's own answer says more than a failure to reach the next one. */
  #blame(link: Link, error: unknown): void {
    const problem = error instanceof Problem ? error : undefined;
    if (this.#problem && !problem) return;
    this.#problem = problem;
    this.#cause = `operator ${link.operator}${problem?.busy ? " is busy" : ""}: ${messageOf(error)}`;
  }

  #after(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.advance(), Math.max(ms, 0));
  }

  #giveUp(cause: string): void {
    this.#end();
    // One operator that is always busy must not hold the wallet for good, so the next request starts elsewhere.
    if (this.#stayWith) this.pool.leave(this.#stayWith);
    this.reject(new Unanswered(cause, this.#undeclined > 0, this.#problem));
  }

  #end(): void {
    this.#over = true;
    clearTimeout(this.#timer);
  }
}
