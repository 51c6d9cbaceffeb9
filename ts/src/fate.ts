// Finds where a payment is. docs/wallets.md explains the states.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { toText } from "./codec.js";
import type { Collector } from "./collector.js";
import { Departures, deskLeft } from "./departures.js";
import { isConsumed, search } from "./direct.js";
import { check } from "./errors.js";
import { parseAddress } from "./keys.js";
import type { Incoming } from "./mailbox.js";
import type { Sent } from "./outbox.js";
import type { Part } from "./payer.js";
import type { Pool } from "./pool.js";
import { records } from "./register.js";
import type { Store } from "./store.js";
import type { Writer } from "./writer.js";

/**
 * Waiting: in the mailbox of `via`, which is the recipient or a desk on the way. Arrived: that desk has passed it on to the
 * recipient's mailbox. Consumed: the recipient has taken it, and may still send it back. Returned: it was not credited.
 * Unknown: the operators do not have it, or another store made the payment, and only that one knows its notes.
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

/** Reports whether a note brings back all of a leg, or says of a direct one that it was not credited. Give `sent.direct`. */
export function bringsBack(note: Incoming, { noteID, via, amount }: Part, direct: boolean): boolean {
  if (note.declines !== noteID || note.from !== via) return note.returns === noteID && note.amount === amount;
  // A payee can send such a notice of a payment that it keeps, so no default is safe.
  check(typeof direct === "boolean", "malformed", "give bringsBack `sent.direct` as its third argument");
  return direct;
}

/** Asks whether a note of a payment is consumed. */
export function isTaken(pool: Pool, part: Omit<Part, "amount">): Promise<boolean> {
  return isConsumed(pool, ...placeOf(part));
}

function placeOf({ via, noteID }: Omit<Part, "amount">): [mailbox: Uint8Array, note: Uint8Array] {
  check(typeof noteID === "string" && /^[0-9a-f]{64}$/i.test(noteID), "malformed", "a note's id is 64 hexadecimal digits");
  return [parseAddress(via), hexToBytes(noteID)];
}

/** Returns the notes that a payment names. If it has no parts, one stands for the whole. */
export function partsOf(sent: Pick<Sent, "to" | "noteID" | "parts"> & { amount?: bigint }): Part[] {
  check(
    typeof sent === "object" && sent !== null && Array.isArray(sent.parts ?? []),
    "bad_payment",
    "that is not what `send` or `pay` returned",
  );
  if (!sent.noteID) return [];
  return (sent.parts ?? [{ via: sent.to, amount: sent.amount ?? 0n, noteID: sent.noteID }]).map((part) => ({ ...part }));
}

export class Tracer {
  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly writer: Writer,
    private readonly collector: Collector,
    private readonly store: Store,
  ) {}

  async fateOf(sent: Sent): Promise<Fate> {
    const parts = partsOf(sent);
    if (parts.length === 0 || sent.outcome === "refused") return { state: "unknown", legs: [] };
    // Without its parts, a payment from the balance may be at any desks, so only a return of all of it tells anything.
    const placed = sent.direct || sent.parts !== undefined;
    const departures = new Departures(this.pool);
    const legs = await Promise.all(
      parts.map(async (part): Promise<Leg> => {
        if (!placed) return { ...part, state: "unknown" };
        const { closed } = await departures.standing(parseAddress(part.via)); // first, since such a desk consumes no more
        const found = await search(this.pool, ...placeOf(part), sent.number);
        if (found === "consumed") return { ...part, state: part.via === sent.to ? "consumed" : "arrived" };
        if (!found) return { ...part, state: "unknown" };
        return closed ? { ...part, state: "returned", reason: deskLeft } : { ...part, state: "waiting" };
      }),
    );
    if (legs.some(({ state }) => state !== "waiting")) await this.#markReturns(sent, legs);
    return { state: summarize(legs.map(({ state }) => state)), legs };
  }

  /** A return moves from the mailbox into the chain, so it looks in that order. */
  async #markReturns(sent: Sent, legs: Leg[]): Promise<void> {
    const mark = (note: Incoming) => {
      const leg = legs.find((leg) => bringsBack(note, leg, sent.direct));
      if (leg) Object.assign(leg, { state: "returned", reason: toText(note.memo) });
    };
    for await (const note of this.collector.preview()) mark(note);
    (await this.collector.received()).forEach(mark);
    if (sent.direct) return this.#markDecline(legs);
    // Unless the operators have one of its notes, its number may be another's.
    const committed = legs.some(({ state }) => state !== "unknown");
    if (sent.number === undefined || !committed) return;
    const register = await this.writer.registerAt(await this.chain.head());
    for (const [index, leg] of legs.entries()) if (register.records.has(records.returned(sent.number, index))) leg.state = "returned";
  }

  /** Another device may collect the notice that a direct note was declined. The chain then has no reason, and under an earlier release no record. */
  async #markDecline([leg]: Leg[]): Promise<void> {
    if (!leg) return;
    const name = `declined/${leg.noteID}`;
    const reason = (await this.store.get(name)) as string | undefined;
    if (reason !== undefined) Object.assign(leg, { state: "returned", reason });
    else if (leg.state === "returned") await this.store.put(name, leg.reason);
    else if (leg.state === "consumed") {
      const register = await this.writer.registerAt(await this.chain.head());
      if (register.records.has(records.declined(parseAddress(leg.via), hexToBytes(leg.noteID)))) leg.state = "returned";
    }
  }
}

function summarize(states: LegState[]): Fate["state"] {
  if (states.includes("returned")) return states.every((state) => state === "returned") ? "returned" : "partly_returned";
  return (["unknown", "waiting", "arrived"] as const).find((state) => states.includes(state)) ?? "consumed";
}
