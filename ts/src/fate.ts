// Finds where a payment is. docs/wallets.md explains the states.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { toText } from "./codec.js";
import type { Collector } from "./collector.js";
import { isConsumed, search } from "./direct.js";
import { check } from "./errors.js";
import { standingsAt } from "./heirs.js";
import type { History, StatementEntry } from "./history.js";
import type { Incoming } from "./incoming.js";
import { parseAddress } from "./keys.js";
import type { Sent } from "./outbox.js";
import type { Part } from "./payer.js";
import type { Pool } from "./pool.js";
import { undone } from "./recall.js";
import type { Flagged } from "./recovery.js";
import { CameBack, Edits, records } from "./register.js";
import { reasons, reasonText, wordsOf } from "./slips/reasons.js";
import type { Store } from "./store.js";
import type { Tellers } from "./teller.js";
import type { Writer } from "./writer.js";

/**
 * Waiting: in the mailbox of `via`, or on its way from that teller to the payee's. Arrived: `via` has passed it on to the recipient.
 * Unclaimed: it is in the account of a key that has never been used. Consumed: the recipient has taken it, and may still send it back.
 * Settled: a bank has paid this payout outside, and may still return it.
 * Returned: it was not credited, or was recalled. Unknown: the operators do not have it, only another store knows its notes,
 * or it was ordered before the operators last recovered from lost disks.
 */
export type LegState = "unknown" | "waiting" | "unclaimed" | "arrived" | "consumed" | "settled" | "returned" | "partly_returned";

/** One note of a payment, and where it is. */
export interface Leg extends Part, Flagged {
  state: LegState;
  /** Why it was returned, in the words of whoever returned it, if this store has seen them. */
  reason?: string;
  /** It is unclaimed, and the treasury's period for claiming has passed. */
  recallable?: boolean;
}

export interface Fate {
  /** That of the leg which has come least far, unless some were returned. */
  state: LegState;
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
    private readonly tellers: Tellers,
    private readonly history: History,
  ) {}

  async fateOf(sent: Sent): Promise<Fate> {
    const parts = partsOf(sent);
    if (parts.length === 0 || sent.outcome === "refused") return { state: "unknown", legs: [] };
    if (sent.treasury) {
      const found = await this.#ofOrder(sent, sent.treasury);
      return { state: found.state, legs: parts.map((part) => ({ ...part, ...found })) };
    }
    // Without its parts, a payment from the balance may be at any desks, so only a return of all of it tells anything.
    const placed = sent.direct || sent.parts !== undefined;
    const legs = await Promise.all(
      parts.map(async (part): Promise<Leg> => {
        if (!placed) return { ...part, state: "unknown" };
        const { closed } = await standingsAt(this.pool)(parseAddress(part.via)); // first, since such a desk consumes no more
        const found = await search(this.pool, ...placeOf(part), sent.number);
        if (found === "consumed" && part.via === sent.to) return { ...part, state: "consumed" };
        // Only the desk that passed an earlier release's payment on can tell of its return.
        if (found === "consumed") return { ...part, state: closed ? "unknown" : "arrived" };
        if (!found) return { ...part, state: "unknown" };
        return closed ? { ...part, state: "returned", reason: reasonText(reasons.payeeLeft) } : { ...part, state: "waiting" };
      }),
    );
    if (legs.some(({ state }) => state !== "waiting")) await this.#markReturns(sent, legs);
    return { state: summarize(legs.map(({ state }) => state)), legs };
  }

  /** The statement has the verdict and any return. Only the payee's teller knows whether the payee has claimed the money. */
  async #ofOrder({ to, asset, amount, ref = "" }: Sent, treasury: string): Promise<Omit<Leg, keyof Part>> {
    const { network } = this.pool.login;
    const entries = (await this.history.statement()).entries.filter((entry) => entry.treasury === treasury && entry.ref === ref);
    const refunds = entries.filter((entry) => entry.kind === "refunded" && entry.asset === asset && !entry.beforeRecovery);
    const [back] = refunds;
    const state = refunds.reduce((sum, each) => sum + each.amount, 0n) < amount ? "partly_returned" : "returned";
    if (back) return { state, reason: wordsOf({ reason: back.reason ?? reasons.none, words: back.memo ?? new Uint8Array() }) };
    const settles = (entry: StatementEntry) => entry.party === to && entry.asset === asset && entry.amount === amount;
    if (entries.some((entry) => entry.kind === "settled" && settles(entry))) return { state: "settled" };
    if (entries.some(({ beforeRecovery }) => beforeRecovery)) return { state: "unknown", beforeRecovery: true };
    const payee = parseAddress(to);
    const teller = network.homeOf(payee, hexToBytes(treasury));
    const paid = entries.find(({ kind }) => kind === "paid");
    if (!teller || !paid) return { state: "unknown" };

    if (bytesToHex((await standingsAt(this.pool)(payee)).account) === treasury) return { state: "arrived" }; // a desk has no account
    const arrival = `arrived/${treasury}/${ref}`; // only a return undoes that, and the statement has those
    if (await this.store.get(arrival)) return { state: "arrived" };
    const reason = await this.tellers.question(teller, payee, hexToBytes(ref), paid.time);
    if (undone.includes(reason)) return { state: "returned", reason: reasonText(reason) };
    if (reason === reasons.tooSoon || reason === reasons.unclaimed) return { state: "unclaimed", recallable: reason === reasons.unclaimed };
    if (reason !== reasons.claimed) return { state: "waiting" };
    await this.store.put(arrival, true);
    return { state: "arrived" };
  }

  /** A return moves from the mailbox into the chain, so it looks in that order. */
  async #markReturns(sent: Sent, legs: Leg[]): Promise<void> {
    const mark = (note: Incoming) => {
      const leg = legs.find((leg) => bringsBack(note, leg, sent.direct || leg.via !== sent.to)); // a desk that has swept declines to pass on
      if (leg) Object.assign(leg, { state: "returned", reason: toText(note.memo) });
    };
    for await (const note of this.collector.preview()) mark(note);
    (await this.collector.received()).forEach(mark);
    if (sent.direct) return this.#markDecline(legs);
    // Unless the operators have one of its notes, its number may be another's.
    const committed = legs.some(({ state }) => state !== "unknown");
    if (sent.number === undefined || !committed) return;
    const register = await this.writer.registerAt(await this.chain.head());
    for (const [index, leg] of legs.entries()) {
      const cameBack = sent.ref ? records.cameBack(hexToBytes(sent.ref)) : records.returned(sent.number, index);
      const wasDeclined = leg.via !== sent.to && register.records.has(records.declined(...placeOf(leg)));
      const back = sent.ref ? new Edits(register).read(cameBack, CameBack) : undefined;
      if (back && (back.asset !== sent.asset || back.amount < sent.amount)) leg.state = "partly_returned";
      else if (wasDeclined || register.records.has(cameBack)) leg.state = "returned";
    }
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
  return (["partly_returned", "unknown", "waiting", "arrived"] as const).find((state) => states.includes(state)) ?? "consumed";
}
