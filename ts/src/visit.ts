// One sealed visit: a POST that carries some requests, and whose response brings their replies.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { decode, encode } from "./codec.js";
import { framed, Frames, Greeting, Guest, readShown, showsCard, VisitHello, type Shown } from "./door.js";
import { check } from "./errors.js";
import { Challenge } from "./format.js";
import type { Gate } from "./gate.js";
import { whole, type Fetch } from "./http.js";
import type { Key } from "./keys.js";
import type { Door } from "./known.js";
import type { Network } from "./network.js";
import { holderOf, type Token } from "./token.js";
import { followGrants, heldMs, Problem, Replies, Requests, version, type Reply, type ReplyOf, type Request } from "./wire.js";

/** Who connects, and how. */
export interface Login {
  network: Network;
  token: Token;
  key: Key;
  /** The key that a bound token is shown with, if that is another. */
  holder?: Key;
  fetch: Fetch;
}

/** A node refused the hello, as one of another version does. It has taken no request of the visit. */
export class Unwelcome extends Problem {}

/** A door answered with its card. That proves nothing, but a visit with the card and the time that it showed may get in. */
export class Rebuffed extends Error {}

/** A request on its way. An error leaves it in doubt, unless that is an Unwelcome. */
export interface Call {
  body: Request;
  resolve(reply: Reply): void;
  reject(error: Error): void;
}

/** On a slow line, this much takes longer than a round trip. */
export const bulkyBytes = 8 * 1024;
/** A door takes a visit that is dated within 10 s, so a pass is not shown in its last 20. */
const passMarginMs = 20_000n;
/** The most doors that one URL is taken to have. */
const mostDoors = 64;
/** Operators are not told who sends a note, or who asks after one. */
const anonymous: Request["type"][] = ["ping", "send", "await", "lookup", "search", "askStanding"];
const signerOf = (body: Request, own: Key) => (anonymous.includes(body.type) ? undefined : (body.signer ?? own));

export class Visit {
  /** When it left, and when its own response last brought anything. */
  postedAt = Infinity;
  heardAt = Infinity;
  /** Those that it has sent, and those that have come. */
  readonly bytes = { sent: 0, received: 0 };
  /** The door has let it in. */
  greeted = false;
  /** Part of a frame has come, or only the start of the response. */
  isArriving = false;
  readonly #calls: Map<bigint, Call>;
  readonly #ending = new AbortController();
  #welcomed = false;
  #computes = true;

  /** `hear` is told of each sign of life, and of each grant. */
  constructor(
    private readonly gate: Gate,
    calls: Call[],
    private readonly hear: (grant?: ReplyOf<"grant">) => void,
  ) {
    this.#calls = new Map(calls.map((call, i) => [BigInt(i + 1), call]));
  }

  /** For how long the line and the node have kept it waiting. The wallet's own cryptography does not count. */
  get quietMs(): number {
    return this.#computes ? 0 : performance.now() - this.heardAt;
  }

  /** Resolves when all calls have their replies, or have been told why not. */
  async run(door: Door): Promise<Error | undefined> {
    let failure = new Error("the connection ended early");
    try {
      await this.#exchange(door);
    } catch (error) {
      failure = error instanceof TypeError ? new Error("the connection failed", { cause: error }) : (error as Error);
    }
    const unanswered = [...this.#calls.values()];
    this.#calls.clear();
    for (const call of unanswered) call.reject(failure);
    return unanswered.length > 0 ? failure : undefined;
  }

  /** A visit that was never greeted may hold a dead connection, which the browser frees only when it is ended. */
  abandon(call: Call): void {
    for (const [id, each] of this.#calls) if (each === call) this.#calls.delete(id);
    if (this.#calls.size === 0 && !this.greeted) this.end(new Error("nobody waits for it"));
  }

  end(cause: Error): void {
    this.#ending.abort(cause);
  }

  async #exchange(door: Door): Promise<void> {
    const { known } = this.gate;
    const size = [...this.#calls.values()].reduce((sum, { body }) => sum + weightOf(body), 0);
    const lagMs = size > bulkyBytes ? size * known.lagMsPerByte : 0;
    const { guest, body } = await this.#seal(door, BigInt(Math.max(Math.round(Date.now() + door.offsetMs + lagMs), 0)));
    this.postedAt = performance.now();
    this.bytes.sent = body.length;
    // The same bytes are let in at most once, so they may try each door behind a balancer. A door that shows twice has no sibling left.
    for (const doors = new Set<string>(); ;) {
      const sentAt = Date.now();
      const shown = await this.#post(guest, body, door, sentAt);
      if (!shown) return;
      const { key } = shown.card.terms;
      const isOwn = equalBytes(key, door.card.terms.key);
      if (!isOwn && doors.size < doors.add(bytesToHex(key)).size && doors.size < mostDoors) continue;
      // A wrong time explains it. Otherwise the pass may be at fault, and a login earns another.
      if (isOwn && Math.abs(Number(shown.now) - sentAt - door.offsetMs - lagMs) < 5000)
        known.keep(this.gate.url, { ...door, pass: undefined });
      await this.#see(shown, door, sentAt);
      throw new Rebuffed("the node did not let the visit in, as after its restart");
    }
  }

  async #seal({ card, pass }: Door, date: bigint): Promise<{ guest: Guest; body: Uint8Array }> {
    const { network, token, key: own, holder = own } = this.gate.login;
    const key = holderOf(token) === undefined ? own : holder;
    const calls = [...this.#calls].map(([id, { body }]) => ({ id, body, signer: signerOf(body, own) }));
    const isOwn = (signer: Key | undefined) => signer && equalBytes(signer.address, key.address);
    const logsIn = holderOf(token) !== undefined || calls.some(({ signer }) => isOwn(signer));
    const passed = logsIn && pass && date + passMarginMs < pass.until;
    const guest = await Guest.begin(card.terms.key, date, passed ? pass : undefined);
    const challenge = network.digest("login", encode(Challenge, { operator: this.gate.operator, nonce: await guest.secret("login") }));
    const signed = (signer: Key) => ({ address: signer.address, signature: signer.sign(challenge) });
    const hello = { hello: { version, network: network.id, token, peer: false }, login: logsIn && !passed ? signed(key) : undefined };
    const requests = calls.map(({ id, body, signer }) => ({
      id,
      key: isOwn(signer) ? { address: key.address, signature: new Uint8Array(64) } : signer && signed(signer),
      body,
    }));
    const follow = { id: followGrants, key: undefined, body: { type: "follow", redirects: false } } as const;
    // The empty frame has the response end, so that it passes a proxy that buffers.
    const frames = concatBytes(framed(encode(Requests, [follow, ...requests])), framed(encode(Requests, [])));
    return { guest, body: concatBytes(guest.knock, await guest.seal(framed(encode(VisitHello, hello))), await guest.seal(frames)) };
  }

  /** Returns the card if that is the answer. Otherwise it gives the calls their replies. */
  async #post(guest: Guest, body: Uint8Array, door: Door, sentAt: number): Promise<Shown | undefined> {
    const began = performance.now();
    [this.heardAt, this.#computes, this.isArriving] = [began, false, false];
    const [pieces, frames] = [await this.gate.post(body, this.#ending.signal), new Frames()];
    [this.heardAt, this.isArriving] = [performance.now(), true];
    // Behind a proxy that buffers, the first byte waits for the last reply.
    const isTimely = body.length <= bulkyBytes && ![...this.#calls.values()].some((call) => isHeld(call.body));
    if (isTimely) this.gate.known.timed(performance.now() - began);
    for await (const piece of pieces) {
      if (this.bytes.received === 0 && showsCard(piece)) return readShown(concatBytes(piece, await whole(pieces, 512)));
      this.bytes.received += piece.length;
      this.#computes = true;
      this.hear();
      for await (const plain of guest.open(piece)) {
        for (const frame of frames.add(plain)) {
          if (this.greeted) this.#take(decode(Replies, frame));
          else await this.#greet(decode(Greeting, frame), guest, door, sentAt);
        }
      }
      [this.heardAt, this.#computes] = [performance.now(), false];
      this.isArriving = !this.greeted || guest.holdsPart || frames.holdsPart;
    }
    return undefined;
  }

  async #greet({ now, card, pass }: Greeting, guest: Guest, door: Door, sentAt: number): Promise<void> {
    this.greeted = true;
    const kept = pass && { ...pass, secret: await guest.secret("pass") };
    // The replies stand, even if a newer card does not.
    await this.#see({ card: card ?? door.card, now }, door, sentAt, kept).catch(() => undefined);
  }

  /** When a large visit arrives tells of the line, and not of the door's clock. */
  #see(shown: Shown, door: Door, sentAt: number, pass?: Door["pass"]): Promise<void> {
    const isLarge = this.bytes.sent > bulkyBytes && equalBytes(shown.card.terms.key, door.card.terms.key);
    const lagMs = isLarge ? Math.max(Number(shown.now) - sentAt - door.offsetMs, 0) : 0;
    if (isLarge) this.gate.known.lagMsPerByte = lagMs / this.bytes.sent;
    return this.gate.see(shown, sentAt + lagMs, this.#ending.signal, pass);
  }

  #take(replies: { id: bigint; body: Reply }[]): void {
    for (const { body } of replies) if (body.type === "handovers") this.gate.login.network.adopt(body.handovers);
    for (const { id, body } of replies) {
      if ("time" in body) this.gate.clock.hear(body.time);
      if (body.type === "grant") this.hear(body);
      if (body.type === "welcome") {
        check(body.challenge.operator === this.gate.operator, "bad_reply", "the node sent no welcome in its operator's name");
        this.#welcomed = true;
      }
      // A node takes no request before its welcome. So without one, its last words decline all that were sent.
      if (id === 0n && body.type === "problem") throw this.#welcomed ? new Problem(body) : new Unwelcome(body);
      const call = this.#calls.get(id);
      this.#calls.delete(id);
      call?.resolve(body);
    }
  }
}

/** Reports whether an operator holds a request until something arrives. */
export const isHeld = (request: Request): boolean => heldMs(request) > 0;

/** About how many bytes a request has, beyond the few that all have. */
export function weightOf(request: Request): number {
  const notes = request.type === "send" ? request.notes : request.type === "submit" ? request.transition.outputs : [];
  const rest = request.type === "submit" ? request.transition.change.length + 32 * request.transition.consumed.length : 0;
  return notes.reduce((sum, { sealed }) => sum + sealed.length, rest);
}
