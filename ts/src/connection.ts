import type { Clock } from "./clock.js";
import { decode, encode, type Of } from "./codec.js";
import { check, messageOf, Rejected } from "./errors.js";
import { classOf, queued, room, type Class } from "./flow.js";
import { Challenge, type Credential } from "./format.js";
import type { Key } from "./keys.js";
import type { Network } from "./network.js";
import { holderOf, type Token } from "./token.js";
import { followGrants, Hello, Problem, Replies, Requests, version, type Reply, type ReplyOf, type Request } from "./wire.js";

/** The part of a WebSocket that a connection uses. */
export type Socket = Pick<WebSocket, "binaryType" | "onopen" | "onmessage" | "onclose" | "onerror" | "send" | "close">;

/** A node refused the hello, as one of another version does. That says nothing of any request. */
export class Unwelcome extends Problem {}

/** Who connects, and how. */
export interface Login {
  network: Network;
  token: Token;
  key: Key;
  dial: (url: string) => Socket;
}

/** How long a greeting or a ping may go unanswered before the connection is given up. */
const silenceMs = 5000;
/** A connection that has carried no answer for this long is closed, so that a hidden tab holds no sockets. */
const idleMs = 30_000;
/** With the widest window of reads and a ping, these stay within the requests that a node lets await their reply. */
const maxChainCalls = 500;
/** This many of the largest notes still fit in a frame. */
const requestsPerFrame = 24;

/** One WebSocket to one node. */
export class Connection {
  /** When the node last said anything. */
  heard = -Infinity;
  closed: Error | undefined;
  /** What the node last granted. */
  grant: ReplyOf<"grant"> | undefined;
  /** Resolves once requests may be sent, which is before the node has answered the hello. */
  readonly ready: Promise<void>;

  readonly #socket: Socket;
  readonly #waiting = new Map<
    bigint,
    { resolve: (reply: Reply) => void; reject: (error: Error) => void; answered: (() => void) | undefined }
  >();
  readonly #queue: Of<typeof Requests> = [];
  readonly #load = { notes: 0, chain: 0, read: 0 };
  readonly #awaitingNews: (() => void)[] = [];
  readonly #bulky = new Map<bigint, number>();
  #pinged = 0;
  #lastID = 0n;
  #challenge: Uint8Array = new Uint8Array(); // its digest, once the node has sent it
  #welcomed = false;
  readonly #credentials = new WeakMap<Key, Credential>();
  #ping: Promise<boolean> | undefined;
  #idle: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly login: Login,
    operator: number,
    url: string,
    private readonly clock: Clock,
  ) {
    const socket = (this.#socket = login.dial(`${url}${url.includes("?") ? "&" : "?"}challenge`));
    socket.binaryType = "arraybuffer";
    socket.onopen = () => socket.send(encode(Hello, { version, network: login.network.id, token: login.token, peer: false }));
    socket.onmessage = (event) => this.#receive(event.data as ArrayBuffer);
    socket.onclose = socket.onerror = () => this.close(new Error("the connection failed"));
    this.ready = this.#greet(login, operator).catch((error: Error) => {
      this.close(error);
      throw error;
    });
  }

  async #greet({ network, token, key }: Login, operator: number): Promise<void> {
    const reply = await this.#promptly(this.#replyTo(0n));
    if (reply.type === "problem") throw new Unwelcome(reply);
    // Signing another operator's challenge would let this one log in there.
    check(
      (reply.type === "challenge" || reply.type === "welcome") && reply.challenge.operator === operator,
      "bad_reply",
      "the node sent no welcome in its operator's name",
    );
    this.#challenge = network.digest("login", encode(Challenge, reply.challenge));
    // The first request must show the key that the token is bound to.
    const holder = holderOf(token) ? this.#credential(key) : undefined;
    this.#socket.send(encode(Requests, [{ id: followGrants, key: holder, body: { type: "follow", redirects: false } }]));
  }

  #credential(key: Key): Credential {
    const credential = this.#credentials.get(key) ?? { address: key.address, signature: key.sign(this.#challenge) };
    this.#credentials.set(key, credential);
    return credential;
  }

  /** Sends a request. It rejects only when the connection ends, which leaves the request in doubt. Until `bulkyUntil`, it may hold up pongs. */
  request(body: Request, bulkyUntil?: number): Promise<Reply> {
    if (this.closed) return Promise.reject(this.closed);
    const id = ++this.#lastID;
    // Operators are not told who sends a note, or who asks after one.
    const key = ["ping", "send", "await", "lookup", "search", "askStanding"].includes(body.type)
      ? undefined
      : this.#credential(body.signer ?? this.login.key);
    if (this.#queue.push({ id, key, body }) === 1) queueMicrotask(() => this.#flush());
    if (body.type === "ping" || body.type === "await") return this.#replyTo(id); // neither takes room in a window
    const kind = classOf(body);
    this.#load[kind]++;
    if (bulkyUntil !== undefined) this.#bulky.set(id, bulkyUntil);
    return this.#replyTo(id, () => {
      this.#load[kind]--;
      this.#bulky.delete(id);
    });
  }

  /** Reports whether a request is within the node's grant. A refusal that the grant explains is no reason to be wary. */
  hasRoom(kind: Class, refused: boolean): boolean {
    if (kind === "chain") return this.#load.chain < maxChainCalls;
    const queuedMs = this.grant?.queuedMs[kind] ?? 0;
    return room(kind, this.grant?.windows[kind] ?? Infinity, queuedMs, this.#load[kind], refused && !queued(queuedMs)) > 0;
  }

  /** Resolves when the node next says something, or the connection ends. */
  news(): Promise<void> {
    return new Promise((resolve) => this.#awaitingNews.push(resolve));
  }

  /** Pings the node unless that is under way, and returns how long the ping has gone unanswered. */
  probe(): number {
    this.ping().catch(() => undefined); // the requests that wait hear of it too
    return performance.now() - Math.max(this.#pinged, this.heard);
  }

  /** Reports whether the node votes. Callers at the same time share one ping. */
  ping(): Promise<boolean> {
    if (!this.#ping) this.#pinged = performance.now();
    return (this.#ping ??= this.#promptly(this.request({ type: "ping" }))
      .then((reply) => {
        if (reply.type === "problem") throw new Problem(reply);
        return reply.type === "pong" && reply.voting;
      })
      .finally(() => (this.#ping = undefined)));
  }

  /** Returns the error for a reply, which may be the node's answer to the hello. */
  problemOf(reply: ReplyOf<"problem">): Problem {
    return this.closed instanceof Unwelcome ? this.closed : new Problem(reply);
  }

  close(cause: Error): void {
    if (this.closed) return;
    this.closed = cause;
    clearTimeout(this.#idle);
    this.#socket.close();
    for (const { reject } of this.#waiting.values()) reject(cause);
    this.#waiting.clear();
    this.#tellNews();
  }

  /** A node takes no request before its welcome. So without one, its last words decline all that were sent. */
  #dismissed(problem: ReplyOf<"problem">): void {
    if (!this.#welcomed) for (const { resolve } of this.#waiting.values()) resolve(problem);
    this.close(this.#welcomed ? new Problem(problem) : new Unwelcome(problem));
  }

  #tellNews(): void {
    for (const resolve of this.#awaitingNews.splice(0)) resolve();
  }

  #replyTo(id: bigint, answered?: () => void): Promise<Reply> {
    return new Promise((resolve, reject) => this.#waiting.set(id, { resolve, reject, answered }));
  }

  #promptly(reply: Promise<Reply>): Promise<Reply> {
    const judge = () => {
      const [now, excused] = [performance.now(), Math.max(this.heard + silenceMs, ...this.#bulky.values())];
      if (this.#bulky.size > 0 && now < excused) timer = setTimeout(judge, Math.min(excused - now, silenceMs));
      else this.close(new Error("the node does not answer"));
    };
    let timer = setTimeout(judge, silenceMs);
    return reply.finally(() => clearTimeout(timer));
  }

  #flush(): void {
    const queue = this.#queue.splice(0);
    try {
      while (queue.length > 0 && !this.closed) this.#socket.send(encode(Requests, queue.splice(0, requestsPerFrame)));
    } catch (error) {
      this.close(new Error(messageOf(error), { cause: error })); // nothing else would catch it here
    }
  }

  #receive(frame: ArrayBuffer): void {
    this.heard = performance.now();
    let replies;
    try {
      replies = decode(Replies, new Uint8Array(frame));
      for (const { body } of replies) if (body.type === "handovers") this.login.network.adopt(body.handovers);
    } catch {
      return this.close(new Rejected("bad_reply", "the node sent a malformed frame, or a handover that does not hold"));
    }
    for (const { id, body } of replies) {
      if ("time" in body) this.clock.hear(body.time);
      if (body.type === "grant") {
        this.grant = body;
        continue;
      }
      this.#welcomed ||= body.type === "welcome";
      const waiter = this.#waiting.get(id);
      waiter?.answered?.();
      this.#waiting.delete(id);
      if (waiter) waiter.resolve(body);
      else if (id === 0n && body.type === "problem") this.#dismissed(body);
    }
    if (this.closed) return;
    this.#tellNews();
    clearTimeout(this.#idle);
    this.#idle = setTimeout(() => this.close(new Error("the node has been silent")), idleMs);
  }
}
