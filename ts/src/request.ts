// Carries one request from operator to operator, and keeps count of what may have been admitted.
import type { Courier } from "./courier.js";
import { check, messageOf } from "./errors.js";
import { afterFailure, behindPauseMs, classOf, whileUnanswered } from "./flow.js";
import { leastBytesPerMs } from "./gate.js";
import type { Link, Pool } from "./pool.js";
import { reasonText } from "./slips/reasons.js";
import { bulkyBytes, isHeld, Rebuffed, Unwelcome, weightOf, type Visit } from "./visit.js";
import { awaitedFlag, awaitMs, fetchWaitMs, heldMs, Problem, Reason, type Reply, type ReplyOf, type Request } from "./wire.js";

/** How long past its deadline a request waits to hear its last attempts declined. */
const graceMs = 1000;
const lostMs = 1000;
const maxPauseMs = 1000;
/** The wait for a card grows no further with more of them, so that a call has time to ask every operator. */
const mostEarlierAsks = 2;
/** These turn down a transition for what it holds. Its writer must make another. */
const rejections: number[] = [Reason.spent, Reason.unknownNote, Reason.recipientFull];

interface Attempt {
  link: Link;
  began: number;
  sentAt?: number;
  sending?: ReturnType<Courier["send"]>;
  /** It has had no sign of life in time. Its connection may be dead, so its operator may be tried again. */
  stalled?: boolean;
}

const visitOf = ({ sending }: Attempt): Visit | undefined => sending?.errand.visit;

/** For how long a large request or reply has been seen to travel. A browser shows nothing of an upload, so there a live operator must do. */
function travelMs(attempt: Attempt): number {
  const visit = visitOf(attempt);
  const bytes = visit ? visit.bytes.sent + visit.bytes.received : 0;
  if (!visit || bytes <= bulkyBytes) return 0;
  const lastSign = visit.greeted ? visit.heardAt : attempt.link.courier.heard;
  return Math.min(Math.max(lastSign - visit.postedAt, 0), bytes / leastBytesPerMs);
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

/** The teller does not take this key's word for the wallet, as after a recovery. An earlier try may have been paid. */
export class NotHeeded extends Unanswered {
  constructor(readonly reason: number) {
    super(reasonText(reason), true);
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
 * It asks `withheld` just before each attempt leaves, and gives up if that says so, or the signal does.
 * `accept` is also told of the last problem that an operator answered with, if any did.
 */
export function ask<K extends Reply["type"], T>(
  pool: Pool,
  request: Request,
  type: K,
  accept: (reply: ReplyOf<K>, setback?: Problem) => T,
  withheld = () => false,
  signal?: AbortSignal,
): Promise<T> {
  const acceptAny = (reply: Reply, setback?: Problem) => {
    check(reply.type === type, "bad_reply", `unexpected reply: ${reply.type}`);
    return accept(reply as ReplyOf<K>, setback);
  };
  let stop = () => {};
  return new Promise<T>((resolve, reject) => {
    const open = new OpenRequest(pool, request, acceptAny, withheld, resolve, reject);
    stop = () => open.giveUp("it was called off");
    signal?.addEventListener("abort", stop);
    if (signal?.aborted) stop();
    else open.advance();
  }).finally(() => signal?.removeEventListener("abort", stop));
}

class OpenRequest<T> {
  readonly #began = performance.now();
  readonly #trying = new Set<Attempt>(); // the one that was begun or sent last comes last
  readonly #denying = new Set<Link>();
  readonly #full = new Set<Link>();
  readonly #overloaded = new Set<Link>();
  readonly #unreached = new Set<Link>();
  readonly #rebuffing = new Set<Link>();
  readonly #left: Link[] = []; // once for each time that it failed
  #stayWith: Link | undefined; // it said that it is busy, and gets the next attempt
  #undeclined = 0; // attempts that were sent, and not declined
  #failures = 0;
  #rebuffedMs = 0; // that the first such attempt travelled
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
  ) {}

  /** The time in which its bytes travel does not count, nor that of a long hold. */
  get #deadline(): number {
    return (
      this.#began +
      this.pool.timeoutMs +
      Math.max(heldMs(this.request) - awaitMs, 0) +
      this.#rebuffedMs +
      Math.max(0, ...[...this.#trying].map(travelMs))
    );
  }

  /** Makes the next attempt, if one is due, and sets the timer that calls it again. */
  advance(): void {
    const left = this.#deadline - performance.now();
    if (this.pool.closed) return this.giveUp("the wallet is closed");
    if (left <= 0) {
      const hearOut = this.#undeclined > 0 && this.#trying.size > 0 && left > -graceMs;
      return hearOut ? this.#after(20) : this.giveUp(this.#cause);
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
    const openAt = (link: Link) => [...this.#trying].filter((attempt) => attempt.link === link);
    return this.pool.pick(
      (link) => openAt(link).some(({ stalled }, i) => !stalled || i > 0) || this.#denying.has(link),
      (link) => this.#left.filter((left) => left === link).length + openAt(link).length,
    );
  }

  #lookAgain(leftMs: number): void {
    const newest = [...this.#trying].at(-1);
    this.#after(Math.min(newest ? newest.link.patienceMs() / 4 : maxPauseMs, leftMs));
  }

  #decide(): "wait" | "hedge" | "leave" {
    const attempt = [...this.#trying].at(-1);
    if (!attempt) return "leave";
    const { link, began, sending } = attempt;
    const [kind, visit, patienceMs] = [classOf(this.request), visitOf(attempt), link.patienceMs()];
    const quietMs = sending ? (visit?.quietMs ?? 0) : performance.now() - began;
    const isBulky = weightOf(this.request) > bulkyBytes;
    const isWatch = this.request.type === "fetch" && this.request.wait;
    // A proxy that buffers shows nothing while a fetch is held.
    if (isWatch && sending && quietMs < fetchWaitMs + link.courier.signMs) return "wait";
    // Copies would only share the slow line, and a pong waits behind what travels there.
    if (visit?.isArriving && quietMs < this.pool.timeoutMs / 2) return "wait";
    let silent;
    if (visit?.greeted || (!sending && link.heardWithin(quietMs))) silent = quietMs >= patienceMs / 2 && link.silent(quietMs);
    else if (visit && isBulky && quietMs < visit.bytes.sent / leastBytesPerMs) {
      if (link.heardWithin(this.pool.timeoutMs / 4) || !link.silent() || link.heardWithin(this.pool.timeoutMs / 2)) return "wait";
      silent = true;
    } else if (quietMs < link.courier.signMs) return "wait";
    else {
      if (!attempt.stalled) link.courier.doubt(began);
      silent = attempt.stalled = true;
    }
    // One that is on a dead connection adds to no overload.
    const earlier = [...this.#trying].slice(0, -1).filter((other) => !(other.stalled && other.link.connected)).length;
    return whileUnanswered({
      kind,
      ageMs: quietMs - (this.request.type === "await" && !silent ? heldMs(this.request) : 0),
      earlier: sending ? earlier : Math.min(earlier, mostEarlierAsks),
      patienceMs,
      silent,
      busy: link.busy(kind),
      outdone: this.pool.outdone(link),
      unservedMs: link.unservedMs(began),
      timeoutMs: this.pool.timeoutMs,
      mayHedge: this.pool.mayHedge && !isBulky,
    });
  }

  async #attempt(link: Link): Promise<void> {
    const attempt: Attempt = { link, began: performance.now() };
    this.#trying.add(attempt);
    let sent: number | undefined;
    const leaves = () => {
      if (this.#over || performance.now() > this.#deadline) return false;
      if (this.withheld()) return (this.giveUp("it was withheld"), false);
      this.#undeclined++;
      sent = performance.now();
      return true;
    };
    try {
      const kind = classOf(this.request);
      await link.ready(kind);
      while (!this.#over && !link.hasRoom(kind)) await link.courier.news();
      if (this.#over || performance.now() > this.#deadline) return;
      // On a long line several operators are asked for their cards. Only the first to answer gets the request.
      if ([...this.#trying].some(({ sentAt = -Infinity, stalled }) => sentAt > attempt.began && !stalled)) return;
      [attempt.sentAt, attempt.stalled] = [performance.now(), false];
      this.#trying.delete(attempt);
      this.#trying.add(attempt);
      attempt.sending = link.courier.send(this.request, leaves);
      const reply = await attempt.sending.reply;
      if (this.#over) return;
      if (reply.type === "problem") {
        if (reply.reason !== Reason.inDoubt) this.#undeclined--;
        throw new Problem(reply);
      }
      this.resolve(this.accept(reply, this.#problem));
      this.#end();
      if (!isHeld(this.request)) this.pool.served(link, performance.now() - (sent ?? attempt.began));
    } catch (error) {
      if (error instanceof Unwelcome) this.#undeclined--;
      if (this.#over) return;
      if (error instanceof Rebuffed && !this.#rebuffing.has(link)) this.#knockAgain(attempt);
      else this.#failed(link, error);
    } finally {
      this.#trying.delete(attempt);
    }
  }

  /** The operator is up, and its card and its time are now known. The first attempt stays in doubt. */
  #knockAgain(attempt: Attempt): void {
    const tookMs = performance.now() - (visitOf(attempt)?.postedAt ?? Infinity);
    if (this.#rebuffing.size === 0 && weightOf(this.request) > bulkyBytes) this.#rebuffedMs = Math.max(tookMs, 0);
    this.#rebuffing.add(attempt.link);
    this.#stayWith = attempt.link;
    this.#after(0);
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
      lastedMs: performance.now() - this.#began,
      busyElsewhere: this.request.type === "send" && this.request.flags === awaitedFlag && this.#overloaded.size > 1,
    });
    if (action === "pause" && problem?.reason === Reason.behind) {
      this.#stayWith = link;
      return this.#after(Math.min(behindPauseMs(performance.now() - this.#began), this.#deadline - performance.now()));
    }
    if (action === "hold") {
      this.#stayWith = link;
      return this.#after(0);
    }
    // A wallet believes it of a majority only, that its token or its version is no good.
    const final = denies ? this.#denying.size >= this.pool.login.network.majority : action === "stop";
    if (problem?.reason === Reason.diskFull && this.request.type === "submit") this.#full.add(link);
    if (final || (problem && rejections.includes(problem.reason))) return this.giveUp(this.#cause);
    if (action !== "pause") {
      link.shun();
      this.#left.push(link);
    }
    if (this.#nobodyHasRoom() && this.#problem?.reason === Reason.diskFull) return this.giveUp(this.#cause);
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
    return this.#unreached.has(link) || [...this.#trying].some((each) => each.link === link && performance.now() - each.began >= lostMs);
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

  giveUp(cause: string): void {
    this.#end();
    const latelyMs = performance.now() - this.#deadline + graceMs; // it has pinged nobody since its deadline
    const queuing = [...this.#trying].some(({ link }) => link.busy(classOf(this.request)) && link.heardWithin(latelyMs));
    this.reject(new Unanswered(cause, this.#undeclined > 0, this.#problem, queuing));
  }

  #end(): void {
    this.#over = true;
    clearTimeout(this.#timer);
    for (const { sending } of this.#trying) sending?.abandon();
  }
}
