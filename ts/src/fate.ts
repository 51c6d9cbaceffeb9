// Finds where a payment is. docs/wallets.md explains the states.
import { hexToBytes } from "@noble/hashes/utils.js";
import { toText } from "./codec.js";
import { departureFinder, deskLeft } from "./departures.js";
import { parseAddress } from "./keys.js";
import type { Incoming } from "./mailbox.js";
import { isConsumed, type Sent } from "./outbox.js";
import type { Pool } from "./pool.js";
import type { Part, Writer } from "./writer.js";

/**
 * Waiting: in the mailbox of `via`, which is the recipient or a desk on the way. Arrived: that desk has passed it on to the
 * recipient's mailbox. Consumed: the recipient has taken it. Returned: it was not credited. Unknown: it is not known to be saved.
 */
export type LegState = "unknown" | "waiting" | "arrived" | "consumed" | "returned";

/** One note of a payment, and where it is. */
export interface Leg extends Part {
  state: LegState;
  /** Why it was returned, in the words of whoever returned it, if this store has seen them. */
  reason?: string;
}

export interface Fate {
  /** That of the leg which has come least far, unless some were returned. */
  state: LegState | "partly_returned";
  legs: Leg[];
}

export async function fateOf(pool: Pool, writer: Writer, sent: Sent): Promise<Fate> {
  if (!sent.noteID) return { state: "unknown", legs: [] };
  // Without its parts, a payment from the balance may be at any desk, so only its return can be found.
  const placed = sent.direct || sent.parts !== undefined;
  const parts = sent.parts ?? [{ via: sent.to, amount: sent.amount, noteID: sent.noteID }];
  const departed = departureFinder(pool);
  const legs = await Promise.all(
    parts.map(async (part): Promise<Leg> => {
      const left = await departed([parseAddress(part.via)]); // first, since such a desk consumes no more
      const consumed = await isConsumed(pool, parseAddress(part.via), hexToBytes(part.noteID));
      if (consumed) return { ...part, state: part.via === sent.to ? "consumed" : "arrived" };
      if (sent.outcome !== "saved" || !placed) return { ...part, state: "unknown" };
      return left.length > 0 ? { ...part, state: "returned", reason: deskLeft } : { ...part, state: "waiting" };
    }),
  );
  if (legs.some(({ state }) => state !== "waiting")) await markReturns(writer, sent, legs);
  return { state: summarize(legs.map(({ state }) => state)), legs };
}

/** A return moves from the mailbox into the chain, so it looks in that order. */
async function markReturns(writer: Writer, sent: Sent, legs: Leg[]): Promise<void> {
  const mark = (note: Incoming) => {
    const leg = legs.find(({ noteID, via }) => noteID === note.returns || (noteID === note.declines && via === note.from));
    if (leg) Object.assign(leg, { state: "returned", reason: toText(note.memo) });
  };
  for await (const note of writer.preview()) mark(note);
  (await writer.received()).forEach(mark);
  if (sent.number === undefined) return;
  const cameBack = await writer.returnedOutputs(sent.number);
  for (const [index, leg] of legs.entries()) if (cameBack(index)) leg.state = "returned";
}

function summarize(states: LegState[]): Fate["state"] {
  if (states.includes("returned")) return states.every((state) => state === "returned") ? "returned" : "partly_returned";
  return (["unknown", "waiting", "arrived"] as const).find((state) => states.includes(state)) ?? "consumed";
}
