// Five scripted operators, for the answers that real ones give only by bad luck.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { decode, encode } from "../src/codec.js";
import type { Socket } from "../src/connection.js";
import { Epochs, type Note } from "../src/format.js";
import type { Cursor } from "../src/mailbox.js";
import { Grant, Token } from "../src/token.js";
import { Reason, Replies, Requests, type Reply, type ReplyOf } from "../src/wire.js";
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
  /** How many sockets were opened to them. */
  dials = 0;
  /** How fast a socket carries a large frame. The answers to that and to later frames wait for it. */
  bytesPerMs = Infinity;
  /** The notes that they were sent. */
  readonly attempts: { operator: number; noteID: string; signed: boolean; at: number }[] = [];
  /** Answers a note, given how many attempts came before. */
  answer: (note: Note, before: number) => Answer = (note) => receiptOf(note);
  /** Answers a fetch. */
  page: (cursor: Cursor) => Answer = () => ({ type: "pong", voting: true, time: BigInt(Date.now()) });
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

  readonly dial = (url: string): Socket => {
    const operator = parseInt(url);
    this.dials++;
    let line = Promise.resolve();
    const emit = (handler: unknown, event: object) => void line.then(() => setImmediate(() => (handler as (event: object) => void)(event)));
    const reply = (id: bigint, body: Answer) => {
      if (body === "hang up") emit(socket.onclose, {});
      else if (body !== "silence") emit(socket.onmessage, { data: encode(Replies, [{ id, body }]).buffer });
    };
    let greeted = false;
    let greeting: Answer = "silence";
    const send = (frame: Uint8Array) => {
      if (frame.length > 10 * this.bytesPerMs) line = new Promise((done) => setTimeout(done, frame.length / this.bytesPerMs));
      if (!greeted) reply(0n, greeting);
      const dismissed = typeof greeting !== "string" && greeting.type === "problem";
      for (const { id, key, body } of greeted && !dismissed ? decode(Requests, frame) : []) {
        reply(0n, this.grant(operator) ?? "silence");
        const note = body.type === "send" ? body.notes[0] : undefined;
        if (body.type === "fetch") reply(id, this.page(body.cursor));
        else if (body.type === "await") reply(id, this.awaited());
        else if (body.type === "askStanding") reply(id, this.standing());
        else if (body.type === "submit") reply(id, this.verdict(operator));
        else if (body.type === "lookup" || body.type === "search") reply(id, this.fate());
        else reply(id, note ? this.answer(note, this.attempts.length) : { type: "pong", voting: true, time: BigInt(Date.now()) });
        if (note) this.attempts.push({ operator, noteID: bytesToHex(note.id), signed: key !== undefined, at: performance.now() });
      }
      greeted = true;
    };
    const socket: Socket = { binaryType: "blob", onopen: null, onmessage: null, onclose: null, onerror: null, send, close() {} };
    setImmediate(() => {
      greeting = this.greet(operator);
      emit(socket.onopen, {});
      const own = { operator, nonce: new Uint8Array(32) };
      if (typeof greeting !== "string" && url.endsWith("?challenge"))
        reply(0n, { type: "challenge", challenge: greeting.type === "welcome" ? greeting.challenge : own });
    });
    return socket;
  };
}
