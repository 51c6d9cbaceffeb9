// Five scripted operators, for the answers that real ones give only by bad luck.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { encode, type Of } from "../src/codec.js";
import { Epochs, type Note } from "../src/format.js";
import type { Fetch } from "../src/http.js";
import type { Cursor } from "../src/mailbox.js";
import { Grant, Token } from "../src/token.js";
import { Reason, Replies, type Reply, type ReplyOf, type Request, type Requests } from "../src/wire.js";
import { Door } from "./door.js";
import { home, keyOf } from "./world.js";

const grant = { operator: 0, id: new Uint8Array(16), rate: 100 };
export const token =
  "nrtoken1." + base64urlnopad.encode(encode(Token, { grant, signature: keyOf(0).sign(home.digest("token", encode(Grant, grant))) }));

/** An answer to a note: a reply, none, or the end of the connection. */
export type Answer = Reply | "silence" | "hang up";

export function receiptOf({ id }: Note, signers = [0, 1, 2], keyOfSeat = keyOf): Reply {
  const path = { index: 0, size: 1, siblings: new Uint8Array() };
  const rootOf = (leaf: Uint8Array) => sha256(concatBytes(Uint8Array.of(0), leaf));
  const round = home.digest("round", rootOf(home.digest("attestation", home.digest("held", rootOf(id)), encode(Epochs, []))));
  const proof = signers.map((operator) => ({ operator, epochs: [], path, signature: keyOfSeat(operator).sign(round) }));
  return { type: "receipts", proof, notes: [{ id, path }] };
}

export const problem = (reason: number): ReplyOf<"problem"> => ({
  type: "problem",
  reason,
  detail: "no",
  notes: [],
  claim: { counter: 0n, nonce: 0n },
  waitMs: 0,
});

export const busy = (retryAfterMs: number): Reply => ({ ...problem(Reason.overloaded), waitMs: retryAfterMs });

export const loneKey: ReplyOf<"standing"> = { type: "standing", account: new Uint8Array(32), closed: false, leaving: undefined };

export class Operators {
  /** The visits that they have let in. */
  readonly visits: { operator: number; passed: boolean; login: boolean }[] = [];
  #line = Promise.resolve();
  /** How fast the line carries a large visit. Later ones wait behind it. */
  bytesPerMs = Infinity;
  /** The notes that they were sent. */
  readonly attempts: { operator: number; noteID: string; signed: boolean; at: number }[] = [];
  /** Answers a note, given how many attempts came before. */
  answer: (note: Note, before: number) => Answer = (note) => receiptOf(note);
  /** Answers a fetch. */
  page: (cursor: Cursor, request: Extract<Request, { type: "fetch" }>) => Answer = () => ({
    type: "pong",
    voting: true,
    time: BigInt(Date.now()),
  });
  /** Answers a wait for a teller's answer. */
  awaited: () => Answer = () => ({ type: "pong", voting: true, time: BigInt(Date.now()) });
  /** Answers a question about a key's standing. */
  standing: () => Answer = () => loneKey;
  /** Answers a lookup or a search. */
  fate: () => Answer = () => ({ type: "pong", voting: true, time: BigInt(Date.now()) });
  /** Answers a transition. */
  verdict: (operator: number) => Answer = () => ({ type: "pong", voting: true, time: BigInt(Date.now()) });
  /** What each operator grants, ahead of every reply after its greeting. */
  grant: (operator: number) => Reply | undefined = () => undefined;
  greet = (operator: number): Answer => ({ type: "welcome", challenge: { operator, nonce: new Uint8Array(32) }, time: BigInt(Date.now()) });

  /** Each operator's door. Put another in its place to restart the node. */
  readonly doors = [0, 1, 2, 3, 4].map((operator) => new Door(operator));

  readonly fetch: Fetch = async (url, { body, signal }) => {
    const [operator, bytes] = [parseInt(url), body as Uint8Array];
    if (bytes.length > 10 * this.bytesPerMs) this.#line = new Promise((done) => setTimeout(done, bytes.length / this.bytesPerMs));
    await this.#line;
    await new Promise(setImmediate);
    const door = this.doors[operator] ?? new Door(operator);
    const visit = door.letIn(bytes);
    if (!visit) return new Response(door.shown().slice());
    this.visits.push({ operator, passed: visit.passed, login: visit.login });
    const greeting = this.greet(operator);
    if (greeting === "hang up") throw new TypeError("fetch failed");
    const dismissed = typeof greeting === "string" || greeting.type === "problem";
    const answers = [{ id: 0n, body: greeting }, ...(dismissed ? [] : this.#answersTo(operator, visit.requests))];
    const start = (out: ReadableStreamDefaultController<Uint8Array>) => {
      signal?.addEventListener("abort", () => out.error(signal.reason));
      out.enqueue(visit.greeting);
      for (const { id, body } of answers) {
        if (body === "hang up") return out.close();
        if (body !== "silence") out.enqueue(visit.seal(encode(Replies, [{ id, body }])));
      }
      if (!answers.some(({ body }) => body === "silence")) out.close();
    };
    return new Response(new ReadableStream({ start }));
  };

  #answersTo(operator: number, requests: Of<typeof Requests>): { id: bigint; body: Answer }[] {
    const grant = this.grant(operator);
    const answers = requests.map(({ id, key, body }) => {
      if (body.type === "fetch") return { id, body: this.page(body.cursor, body) };
      if (body.type === "await") return { id, body: this.awaited() };
      if (body.type === "askStanding") return { id, body: this.standing() };
      if (body.type === "submit") return { id, body: this.verdict(operator) };
      if (body.type === "lookup" || body.type === "search") return { id, body: this.fate() };
      const note = body.type === "send" ? body.notes[0] : undefined;
      if (!note) return { id, body: { type: "pong", voting: true, time: BigInt(Date.now()) } as const };
      const answer = this.answer(note, this.attempts.length);
      this.attempts.push({ operator, noteID: bytesToHex(note.id), signed: key !== undefined, at: performance.now() });
      return { id, body: answer };
    });
    return [...(grant ? [{ id: 0n, body: grant }] : []), ...answers];
  }
}
