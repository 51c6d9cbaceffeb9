// Carries one request from operator to operator, and keeps count of what may have been admitted.
import { Unwelcome } from "./connection.js";
import { check, messageOf } from "./errors.js";
import { afterFailure, behindPauseMs, classOf, whileUnanswered } from "./flow.js";
import type { Note } from "./format.js";
import type { Link, Pool } from "./pool.js";
import { awaitedFlag, awaitMs, Problem, Reason, type Reply, type ReplyOf, type Request } from "./wire.js";

/** How long past its deadline a request waits to hear its last attempts declined. */
const graceMs = 1000;
const lostMs = 1000;
const maxPauseMs = 1000;
/** These turn down a transition for what it holds. Its writer must make another. */
const rejections: number[] = [Reason.spent, Reason.unknownNote, Reason.recipientFull];

/** On a slow line, this much takes longer than an operator may stay silent. */
const bulkyBytes = 8 * 1024;

/** Reports whether a request, or its answer, may take seconds to travel. */
function isBulky(request: Request): boolean {
  const weight = (notes: Note[]) => notes.reduce((sum, { sealed }) => sum + sealed.length, 0);
  if (request.type === "send") return weight(request.notes) > bulkyBytes;
  if (request.type !== "submit") return request.type === "fetch" || request.type === "readChain";
  const { change, consumed, outputs } = request.transition;
  return change.length + 32 * consumed.length + weight(outputs) > bulkyBytes;
}

/** No operator gave a good answer. */
export class Unanswered extends Error {
  override name = "Unanswered";
  constructor(
    message: string,
    /** Some attempt may have been admitted. */
    readonly doubt: boolean,
    readonly problem?: Problem,
    /** It waited in a queue that an operator had told of. */
    private readonly queued = false,
  ) {
    super(message);
  }

  /** The token or the key gives no access, so trying again will not help. */
  get denied(): boolean {
    return this.problem?.reason === Reason.denied;
  }

  /** The operators are up, and asked for more time than the request had. This is no outage. */
  get busy(): boolean {
    return this.problem ? this.problem.busy || this.problem.reason === Reason.behind : this.queued;
  }
}

/** The operators have the request, and its teller has not answered. */
export class TellerSilent extends Unanswered {
  constructor(mailboxIsFull = false) {
    const cause = mailboxIsFull ? ": this key's mailbox has no room for the answer, so collect its notes first" : "";
    super(`the teller has not answered in time${cause}`, true);
  }
}

/**
 * Returns what `accept` makes of the first reply of this type that it does not throw on, or rejects with an Unanswered.
 * It asks `withheld` just before each attempt leaves, and gives up if that says so.
 * `accept` is also told of the last problem that an operator answered with, if any did.
 */
export function ask<K extends Reply["type"], T>(
  pool: Pool,
  request: Request,
  type: K,
  accept: (reply: ReplyOf<K>, setback?: Problem) => T,
  withheld = () => false,
): Promise<T> {
  const acceptAny = (reply: Reply, setback?: Problem) => {
    check(reply.type === type, "bad_reply", `unexpected reply: ${reply.type}`);
    return accept(reply as ReplyOf<K>, setback);
  };
  return new Promise((resolve, reject) => new OpenRequest(pool, request, acceptAny, withheld, resolve, reject).advance());
}

class OpenRequest<T> {
  readonly #deadline: number;
  readonly #trying = new Map<Link, number>(); // by when each attempt began, oldest first
  readonly #denying = new Set<Link>();
  readonly #full = new Set<Link>();
  readonly #overloaded = new Set<Link>();
  readonly #unreached = new Set<Link>();
  readonly #sent = new Set<Link>();
  readonly #left: Link[] = []; // once for each time that it failed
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
    private readonly accept: (reply: Reply, setback?: Problem) => T,
    private readonly withheld: () => boolean,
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
    const action = this.#decide();
    if (action === "wait") return this.#lookAgain(left);
    const link = this.#stayWith ?? this.#pick();
    const pause = link?.pause();
    if (link && pause) {
      // Another request may be the one that was told to wait. They all wait, and each draws its own jitter.
      this.#blame(link, pause.problem);
      return this.#after(Math.min(pause.ms * (1 + Math.random() / 2), left));
    }
    this.#stayWith = undefined;
    if (link && action === "hedge") this.pool.spendHedge();
    if (link) void this.#attempt(link);
    this.#lookAgain(left);
  }

  #pick(): Link | undefined {
    return this.pool.pick(
      (link) => this.#trying.has(link) || this.#denying.has(link),
      (link) => this.#left.filter((left) => left === link).length,
    );
  }

  #lookAgain(leftMs: number): void {
    const newest = [...this.#trying.keys()].at(-1);
    this.#after(Math.min(newest ? newest.patienceMs() / 4 : maxPauseMs, leftMs));
  }

  #decide(): "wait" | "hedge" | "leave" {
    const [link, began] = [...this.#trying].at(-1) ?? [];
    if (link === undefined || began === undefined) return "leave";
    const [kind, ageMs, patienceMs] = [classOf(this.request), performance.now() - began, link.patienceMs()];
    const silent = ageMs >= patienceMs / 2 && link.silent(ageMs);
    // A WebSocket shows nothing of a frame until it is whole, and a pong waits behind it. Copies would only share the slow line.
    const mayBeInTransit = silent && this.#sent.has(link) && isBulky(this.request);
    const heldMs = this.request.type === "await" && !silent ? awaitMs : 0;
    return whileUnanswered({
      kind,
      ageMs: ageMs - heldMs,
      earlier: this.#trying.size - 1,
      patienceMs,
      silent: silent && !mayBeInTransit,
      busy: mayBeInTransit || link.busy(kind),
      outdone: this.pool.outdone(link),
      unservedMs: link.unservedMs(began),
      timeoutMs: this.pool.timeoutMs,
      mayHedge: this.pool.mayHedge && !isBulky(this.request),
    });
  }

  async #attempt(link: Link): Promise<void> {
    this.#trying.set(link, performance.now());
    try {
      const connection = await link.fresh();
      const kind = classOf(this.request);
      while (!this.#over && !connection.closed && !connection.hasRoom(kind, link.refused)) {
        await connection.news();
      }
      if (connection.closed) throw connection.closed;
      const sent = performance.now();
      if (this.#over || sent > this.#deadline) return;
      if (this.withheld()) return this.#giveUp("it was withheld");
      this.#sent.add(link);
      this.#undeclined++;
      const reply = await connection.request(this.request, isBulky(this.request) ? this.#deadline : undefined);
      if (this.#over) return;
      if (reply.type === "problem") {
        if (reply.reason !== Reason.inDoubt) this.#undeclined--;
        throw connection.problemOf(reply);
      }
      this.resolve(this.accept(reply, this.#problem));
      this.#end();
      if (this.request.type !== "await") this.pool.served(link, performance.now() - sent);
    } catch (error) {
      if (!this.#over) this.#failed(link, error);
    } finally {
      this.#trying.delete(link);
      this.#sent.delete(link);
    }
  }

  #failed(link: Link, error: unknown): void {
    const problem = error instanceof Problem ? error : undefined;
    this.#blame(link, error);
    if (!problem) this.#unreached.add(link);
    if (problem?.busy) link.heed(problem);
    const denies = problem?.reason === Reason.denied || (problem instanceof Unwelcome && problem.reason === Reason.invalid);
    if (denies) this.#denying.add(link);
    if (problem?.reason === Reason.overloaded) this.#overloaded.add(link);
    const action = afterFailure(problem?.reason, problem?.retryAfterMs ?? 0, link.busyForMs(), {
      lastedMs: performance.now() - this.#deadline + this.pool.timeoutMs,
      busyElsewhere: this.request.type === "send" && this.request.flags === awaitedFlag && this.#overloaded.size > 1,
    });
    if (action === "pause" && problem?.reason === Reason.behind) {
      this.#stayWith = link;
      return this.#after(Math.min(behindPauseMs * (1 + Math.random() / 2), this.#deadline - performance.now()));
    }
    if (action === "hold") {
      this.#stayWith = link;
      return this.#after(0);
    }
    // A wallet believes it of a majority only, that its token or its version is no good.
    const final = denies ? this.#denying.size >= this.pool.login.network.majority : action === "stop";
    if (problem?.reason === Reason.diskFull && this.request.type === "submit") this.#full.add(link);
    if (final || (problem && rejections.includes(problem.reason))) return this.#giveUp(this.#cause);
    if (action !== "pause") {
      link.shun();
      this.#left.push(link);
    }
    if (this.#nobodyHasRoom() && this.#problem?.reason === Reason.diskFull) return this.#giveUp(this.#cause);
    // Each operator gets one try at once. After that, tries slow down.
    this.#failures++;
    const repeats = this.#failures - (action === "pause" ? 1 : this.pool.links.length);
    const pause = repeats < 0 ? 0 : Math.min(25 * 2 ** repeats, maxPauseMs) * (0.5 + Math.random());
    this.#after(Math.min(pause, this.#deadline - performance.now()));
  }

  /** An operator with a low disk still votes for what another takes, so all that are within reach must say so. */
  #nobodyHasRoom(): boolean {
    return this.#full.size > 0 && this.pool.links.every((link) => this.#full.has(link) || this.#lost(link));
  }

  #lost(link: Link): boolean {
    const began = this.#trying.get(link);
    return this.#unreached.has(link) || (began !== undefined && performance.now() - began >= lostMs);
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
    const latelyMs = performance.now() - this.#deadline + graceMs; // it has pinged nobody since its deadline
    const queuing = [...this.#trying.keys()].some((link) => link.busy(classOf(this.request)) && link.heardWithin(latelyMs));
    this.reject(new Unanswered(cause, this.#undeclined > 0, this.#problem, queuing));
  }

  #end(): void {
    this.#over = true;
    clearTimeout(this.#timer);
  }
}
