// How much to send, and what to do about a request that is late or has failed.
// The Go client makes the same decisions, and testdata/vectors/flow.json holds both to them.
import { Reason, type Request, type Window } from "./wire.js";

/** The classes of request that each have a window, in the order of a grant. */
export const classes = ["notes", "chain", "read"] as const;
export type Class = (typeof classes)[number];

/** The bounds of a window, in notes, KiB or requests. */
const narrowest = { notes: 8, chain: 32, read: 2 };
const widest = { notes: 2 ** 14, chain: 8192, read: 512 };
const fullBatch = 256;
/** The least wait that a client acts on. A healthy node's pauses stay under it. */
export const noticeableMs = 25;
const leastPatienceMs = 50;
/** How long an operator that answers pings may finish nothing, and how long a busy one may. */
const stallMs = 1000;
const busyLimitMs = 2000;
/** A running node answers within this. */
const doubtMs = 3000;

export function classOf({ type }: Request): Class {
  if (type === "send") return "notes";
  return type === "claim" || type === "submit" ? "chain" : "read";
}

/** What a request takes of its window. A wallet's transitions are small, so only their fixed part counts. */
export const unitsOf = (kind: Class): number => (kind === "chain" ? 8 : 1);

export const queued = (window: Window | undefined): boolean => (window?.queuedMs ?? 0) >= noticeableMs;

/** Returns how many more may be sent, while `load` are unanswered. A client is wary after a refusal that the window did not foresee. */
export function room(kind: Class, window: Window | undefined, load: number, wary: boolean): number {
  const free = Math.min(Math.max(window?.size ?? Infinity, narrowest[kind]), widest[kind]) - load;
  const gathering = kind === "notes" && queued(window) && free < fullBatch;
  return load > 0 && (wary || gathering) ? 0 : Math.max(free, 0);
}

/** Reports whether an operator's delay is so much longer than another's, that its clients should move. */
export const outdone = (delayMs: number, otherMs: number): boolean => delayMs >= 2 * otherMs + noticeableMs;

/** What to do about an attempt that has failed. Without a reason, no answer came. */
export function afterFailure(reason: number | undefined, waitMs: number, unservedMs: number): "leave" | "hold" | "pause" | "stop" {
  switch (reason) {
    case Reason.invalid:
    case Reason.denied:
    case Reason.fenced:
    case Reason.closed:
      return "stop";
    case Reason.mailboxFull:
    case Reason.recipientFull:
    case Reason.spent:
    case Reason.gap:
      return "pause";
    case Reason.overloaded:
    case Reason.rateLimited:
      // Every operator stores every write, so the others are most likely just as busy.
      return unservedMs + waitMs < busyLimitMs ? "hold" : "leave";
    default:
      return "leave";
  }
}

/** All that is known of a request's newest attempt, while it is unanswered. */
export interface Situation {
  kind: Class;
  ageMs: number;
  /** The request's other attempts that are still open. */
  earlier: number;
  patienceMs: number;
  silent: boolean;
  busy: boolean;
  outdone: boolean;
  /** For how long the operator has finished nothing, although it was asked. */
  unservedMs: number;
  timeoutMs: number;
  mayHedge: boolean;
}

export function whileUnanswered(s: Situation): "wait" | "hedge" | "leave" {
  // Each further copy waits longer. If many operators seem to fail, they are more likely overloaded.
  const doubled = 2 ** Math.min(s.earlier, 4);
  if (s.silent && s.ageMs >= (s.patienceMs / 2) * doubled ** 2) return "leave";
  if (s.ageMs >= (doubtMs + s.patienceMs) * doubled) return "leave";
  if (s.outdone && s.earlier === 0 && s.ageMs >= leastPatienceMs) return "leave";
  if (s.kind === "chain" || s.busy) return "wait";
  const stalledMs = Math.max(stallMs, Math.min(6 * s.patienceMs, s.timeoutMs / 4));
  if (s.ageMs >= stalledMs * doubled && s.unservedMs >= stallMs) return "leave";
  return s.kind === "notes" && s.mayHedge && s.ageMs >= s.patienceMs * doubled ? "hedge" : "wait";
}
