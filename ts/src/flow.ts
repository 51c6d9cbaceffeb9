// How much to send, and what to do about a request that is late or has failed.
// The Go client makes the same decisions, and testdata/vectors/flow.json holds both to them.
import { Reason, type Request } from "./wire.js";

/** Each class of request has a queue of its own at a node. */
export type Class = "notes" | "read" | "chain";

/** The bounds of a window. Transitions have none, since a wallet has one in flight. */
const narrowest = { notes: 8, read: 2 };
const widest = { notes: 2 ** 14, read: 512 };
const fullBatch = 256;
/** The least wait that a client acts on. A healthy node's pauses stay under it. */
export const noticeableMs = 25;
/** How long an operator that answers pings may finish nothing, and how long a busy one may. */
const stallMs = 1000;
const busyLimitMs = 2000;
/** A running node answers within this. */
const doubtMs = 3000;

export function classOf({ type }: Request): Class {
  if (type === "send" || type === "await") return "notes";
  return type === "claim" || type === "submit" ? "chain" : "read";
}

export const queued = (waitMs = 0): boolean => waitMs >= noticeableMs;

/** Returns how many more may be sent, while `load` are unanswered. A client is wary after a refusal that the grant did not foresee. */
export function room(kind: "notes" | "read", size: number, queuedMs: number, load: number, wary: boolean): number {
  const free = Math.min(Math.max(size, narrowest[kind]), widest[kind]) - load;
  const gathering = kind === "notes" && queued(queuedMs) && free < fullBatch;
  return load > 0 && (wary || gathering) ? 0 : Math.max(free, 0);
}

/** Reports whether an operator's delay is so much longer than another's, that its clients should move. */
export const outdone = (delayMs: number, otherMs: number): boolean => delayMs >= 2 * otherMs + noticeableMs;

/** How long an order that has lasted so long waits to ask again whether its teller has room. It asks for the last time at the busy limit. */
export const behindPauseMs = (lastedMs: number): number =>
  Math.min(Math.max(400, lastedMs) * (1 + Math.random() / 2), busyLimitMs - lastedMs);

/**
 * What to do about an attempt that has failed. Without a reason, no answer came.
 * `busyElsewhere` says that the request is an order, and another operator has said that it is overloaded.
 */
export function afterFailure(
  reason: number | undefined,
  waitMs: number,
  unservedMs: number,
  { lastedMs, busyElsewhere }: { lastedMs: number; busyElsewhere: boolean },
): "leave" | "hold" | "pause" | "stop" {
  const waitedEnough = lastedMs >= busyLimitMs; // orders that waited longer would keep an overload going after its cause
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
    case Reason.behind:
      return waitedEnough ? "stop" : "pause";
    case Reason.overloaded:
    case Reason.rateLimited:
      if (busyElsewhere && reason === Reason.overloaded && waitedEnough) return "stop";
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
  if (s.outdone && s.earlier === 0 && s.ageMs >= 2 * noticeableMs) return "leave";
  if (s.kind === "chain" || s.busy) return "wait";
  const stalledMs = Math.max(stallMs, Math.min(6 * s.patienceMs, s.timeoutMs / 4));
  if (s.ageMs >= stalledMs * doubled && s.unservedMs >= stallMs) return "leave";
  return s.kind === "notes" && s.mayHedge && s.ageMs >= s.patienceMs * doubled ? "hedge" : "wait";
}
