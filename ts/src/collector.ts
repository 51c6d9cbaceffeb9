// Consumes a wallet's notes, and keeps what they said, since operators delete what is consumed.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { encode } from "./codec.js";
import { Departures, mustWait } from "./departures.js";
import { isConsumed } from "./direct.js";
import type { Draft } from "./draft.js";
import { check } from "./errors.js";
import { NoteIDs, type Header, type Transition } from "./format.js";
import { Inbox } from "./inbox.js";
import type { Head } from "./ledger.js";
import { describe, pagesFrom, waitingPages, type Incoming, type Waiting } from "./mailbox.js";
import { failed, saved, unproved, unsent, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { hashOf } from "./proof.js";
import { markReplacedKeys } from "./replaced.js";
import type { Unanswered } from "./request.js";
import type { Store } from "./store.js";
import { Reason, type Problem } from "./wire.js";
import { unconfirmed, type Writer } from "./writer.js";

/** The notes that are now consumed. The verdict is on the rest, which wait for the next try. */
export interface Collected extends Verdict {
  notes: Incoming[];
}

/** A note that was collected, with the number of the transition that consumes it. */
export type Received = Incoming & Verdict & { number: bigint };

/** The notes of one transition, stored before it is sent. */
interface Batch {
  header: Header;
  notes: Incoming[];
  /** Of the claim that it was sent under. Earlier releases did not store it. */
  counter?: bigint;
  /** Where it is stored while it is in doubt. Earlier releases had one place for all. */
  name?: string;
}

const doubtful = "collecting";
/** To read more transitions than this could cost more than to fetch the notes again. */
const mostIdleSteps = 16n;

/** What one collection may still do, and what the operators have told it. */
class Limits {
  readonly blocked = new Set<string>();
  lowDisks = false;
  /** It counts up with each thing learned. */
  lessons = 0;

  constructor(public maxReturns: number) {}

  learn({ reason, notes }: Problem, { outputs }: Transition): void {
    const full = reason === Reason.recipientFull ? notes.map(bytesToHex) : [];
    for (const { id, to } of outputs) if (full.includes(bytesToHex(id))) this.blocked.add(bytesToHex(to));
    this.lowDisks ||= reason === Reason.diskFull;
    this.lessons = this.blocked.size + Number(this.lowDisks);
  }
}

export class Collector {
  readonly #inbox = new Inbox({
    pagesFrom: (floor, cursor, seen) => pagesFrom(this.pool, floor, cursor, seen),
    idleUntil: (after) => this.#idleUntil(after),
  });

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly writer: Writer,
    private readonly store: Store,
  ) {}

  /** Yields the waiting notes as a collection would book them. */
  async *preview(): AsyncGenerator<Incoming> {
    let book: ((page: Waiting[]) => AsyncIterable<Incoming> | Iterable<Incoming>) | undefined;
    for await (const page of this.#inbox.pages()) {
      book ??= await this.#booker();
      yield* book(page);
    }
  }

  async #idleUntil(after: bigint): Promise<bigint | undefined> {
    const [last] = await this.chain.read(0n);
    const head = last?.header.number ?? 0n;
    if (head < after || head > after + mostIdleSteps) return undefined;
    const nothing = this.pool.login.network.digest("spent", encode(NoteIDs, []));
    for await (const { header } of this.chain.steps(after + 1n, head)) if (!equalBytes(header.spentHash, nothing)) return undefined;
    return head;
  }

  async #booker(): Promise<(page: Waiting[]) => AsyncIterable<Incoming> | Iterable<Incoming>> {
    const head = await this.chain.head();
    if (head.bound) return (page) => page.map((waiting) => ({ ...describe(waiting), unjudged: true }));
    const [draft, departures] = [await this.writer.draft(head), new Departures(this.pool)];
    const unanswered = new Map<string, Unanswered>();
    const mark = (page: Waiting[]) => this.#meetSenders(page, draft, unanswered);
    return async function* (page) {
      for (const waiting of await mark(page)) yield draft.consume(await draft.open(waiting, departures));
    };
  }

  /** Finds out what the draft must know of a page's senders. */
  async #meetSenders(page: Waiting[], draft: Draft, unanswered: Map<string, Unanswered>): Promise<Waiting[]> {
    if (page.some((waiting) => draft.lacksPolicyFor(waiting))) draft.adopt(await this.writer.earlyPolicy());
    return markReplacedKeys(page, draft.policy, (mailbox, note) => isConsumed(this.pool, mailbox, note), unanswered);
  }

  /** Consumes all that waits, and first settles the collections that were left in doubt. */
  async collect(): Promise<Collected> {
    const notes: Incoming[] = [];
    const limits = new Limits(Math.ceil(this.pool.login.token.grant.rate / 2)); // so the token is never in debt for returns
    const verdict = await this.writer.inRounds(async (first) => {
      try {
        for (;;) {
          const before = limits.lessons;
          const verdict = await this.#consumeAll(notes, limits, first);
          if (limits.lessons === before) return verdict;
        }
      } catch (error) {
        return (await this.#doubtful()).length > 0 ? failed(error, true) : unsent(error);
      }
    });
    return { ...verdict, notes };
  }

  /** Adds what it consumes to `notes`. It stops at the first transition that fails, and goes on past a note that lacks an answer. */
  async #consumeAll(notes: Incoming[], limits: Limits, mayPresume: boolean): Promise<Verdict> {
    const open = await this.#doubtful();
    const presumed = mayPresume && open.length === 0 ? await this.writer.presume() : undefined;
    let head = presumed ?? (await this.#settle(open, notes));
    let draft = await this.writer.draft(head, limits);
    const advice = "name the treasury under trusted_accounts in the network file, or give the wallet creditFrom";
    const trustsAny = this.pool.login.network.trustedAccounts.length > 0;
    if (!draft.policy && !trustsAny) draft.adopt(await this.writer.earlyPolicy());
    const knowsWhom = draft.policy !== undefined || trustsAny;
    if (presumed && !knowsWhom) return unconfirmed;
    check(knowsWhom, "no_policy", `nothing says whose notes this wallet credits, so none was consumed: ${advice}`);

    let booked: Incoming[] = [];
    const commit = async () => {
      const signed = await draft.sign();
      const { header, outputs } = signed.transition;
      const batch = { header, notes: booked, counter: this.chain.counter, name: `${doubtful}/${this.#hashOf(header)}` };
      await this.store.put(batch.name, batch);
      const verdict = await this.writer.submit(signed, (problem) => limits.learn(problem, signed.transition));
      if (verdict.outcome === "refused") await this.store.delete(batch.name);
      if (verdict.outcome !== "saved") return verdict;
      notes.push(...(await this.#file(batch)));
      limits.maxReturns -= outputs.length;
      head = signed.next;
      draft = await this.writer.draft(head, limits);
      booked = [];
      return verdict;
    };

    // Held returns go first, or a forger's new notes could use up every collection's share. They leave half, since it has any number of keys.
    draft.releaseHeld(1 / 2);
    const [departures, unanswered] = [new Departures(this.pool), new Map<string, Unanswered>()];
    let leftFor: Unanswered | undefined;
    for await (const sealed of waitingPages(this.pool, head.number)) {
      const marked = await this.#meetSenders(sealed, draft, unanswered);
      const opened = await Promise.all(marked.map((waiting) => draft.open(waiting, departures)));
      leftFor ??= opened.find(({ waits }) => waits)?.waits;
      const page = opened.filter((waiting) => !mustWait(waiting));
      for (const waiting of page) {
        booked.push(draft.consume(waiting));
        if (draft.hasRoom && waiting !== page.at(-1)) continue;
        const verdict = await commit();
        if (verdict.outcome !== "saved") return verdict;
      }
    }
    for (draft.releaseHeld(); !draft.isEmpty; draft.releaseHeld()) {
      const verdict = await commit();
      if (verdict.outcome !== "saved") return verdict;
    }
    return leftFor ? unsent(leftFor) : saved;
  }

  /** Learns the outcomes of the collections that were left in doubt, and consumes nothing more. */
  async settle(): Promise<void> {
    if ((await this.#doubtful()).length === 0) return;
    await this.writer.inTurn(async () => {
      const open = await this.#doubtful();
      if (open.length > 0) await this.#settle(open, []);
    });
  }

  /** Claims the chain, which decides these batches. It adds the notes of those that committed to `notes`. */
  async #settle(open: Batch[], notes: Incoming[]): Promise<Head> {
    const head = await this.chain.claim(open.reduce((above, { counter = 0n }) => (counter > above ? counter : above), 0n));
    for (const batch of open) {
      if (await this.writer.committed(batch.header, head)) notes.push(...(await this.#file(batch)));
      else await this.store.delete(batch.name ?? doubtful);
    }
    return head;
  }

  /** Returns the notes that were consumed through this store, and the verdict on each. */
  async received(): Promise<Received[]> {
    const open = await this.#doubtful();
    const done = (await this.store.list("collected/")) as Batch[];
    const undecided = open.filter((batch) => !done.some(({ header }) => header.number === batch.header.number));
    const list = (batches: Batch[], verdict: Verdict) =>
      batches.flatMap(({ header, notes }) => notes.map((note) => ({ ...note, ...verdict, number: header.number })));
    return [...list(done, saved), ...list(undecided, unproved)];
  }

  async #doubtful(): Promise<Batch[]> {
    return (await this.store.list(doubtful)) as Batch[];
  }

  async #file(batch: Batch): Promise<Incoming[]> {
    await this.store.put(`collected/${this.#hashOf(batch.header)}`, batch);
    await this.store.delete(batch.name ?? doubtful);
    return batch.notes;
  }

  #hashOf(header: Header): string {
    return bytesToHex(hashOf(this.pool.login.network, header));
  }
}
