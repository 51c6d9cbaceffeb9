// Writes a wallet's chain, one transition at a time.
//
// Each write has a new claim, which lets tabs and devices take turns with one key. At first the writer presumes that one
// operator shows the head, and the claim rides on the transition. That head justifies no refusal, so if anything
// goes wrong, the write begins again with a claim of its own. That also settles the doubts about this store's earlier transitions.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { askAccount } from "./choose.js";
import { departureFinder, mustWait } from "./departures.js";
import { Draft, type Terms } from "./draft.js";
import { check, Rejected } from "./errors.js";
import type { Header, Transition } from "./format.js";
import { payoutOf, type Order } from "./keyed.js";
import { formatAddress } from "./keys.js";
import { openChange, type Head, type Step } from "./ledger.js";
import { describe, waitingPages, type Incoming, type Waiting } from "./mailbox.js";
import { failed, saved, unproved, unsent, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { hashOf } from "./proof.js";
import { applyChange, emptyRegister, records, usable, type Policy, type Register } from "./register.js";
import { Unanswered } from "./request.js";
import type { Store } from "./store.js";
import { Reason } from "./wire.js";

/** How often a write begins again after another device's has come between. */
const maxRounds = 6;
/** The register is stored again once it has advanced by this many transitions. */
const storeEvery = 32n;

const beaten: Verdict = { outcome: "refused", reason: "another device wrote with this key at the same moment", obstacle: "rival" };

const unconfirmed: Verdict = { ...beaten, reason: "one operator's word is not enough to refuse it" };

/** The notes that are now consumed. The verdict is on the rest, which wait for the next try. */
export interface Collected extends Verdict {
  notes: Incoming[];
}

/** A note that was collected, with the number of the transition that consumes it. */
export type Received = Incoming & Verdict & { number: bigint };

/** One note of a payment. It goes to the recipient, or to a desk that passes it on. */
export interface Part {
  via: string;
  amount: bigint;
  noteID: string;
}

/** The notes of one transition, stored before it is sent, because operators delete what is consumed. */
interface Batch {
  header: Header;
  notes: Incoming[];
  /** Of the claim that it was sent under. Earlier releases did not store it. */
  counter?: bigint;
}

type Signed = Awaited<ReturnType<Draft["sign"]>>;

type Booker = (waiting: Waiting) => Incoming | Promise<Incoming>;

export class Writer {
  #register: Register | undefined;
  #stored = 0n;

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly store: Store,
    private readonly policy: Policy | undefined,
  ) {}

  /**
   * Pays, unless the chain shows that the id is paid. `keep` must store each transition before it is sent,
   * and `earlier.header` is of the last that it stored. The verdict has the note's id if the chain had it.
   */
  pay(
    id: string,
    order: Order,
    earlier: { tried: boolean; header: Header | undefined; seen: bigint | undefined },
    keep: (transition: Transition, parts: Part[]) => Promise<void>,
  ): Promise<Verdict & { noteID?: string }> {
    let doubt = earlier.tried;
    return this.#inRounds(async (first) => {
      let signed, head, presumed;
      try {
        presumed = first && !earlier.header ? await this.#presume() : undefined;
        // Another device may refuse the id on an empty chain, trusting that its claim has fenced this one.
        if (presumed?.number === 0n) presumed = undefined;
        head = presumed ?? (await this.chain.claim());
        const noteID = await this.paidAs(id, order, head);
        if (noteID) return { ...saved, noteID };
        // A transition from before chains recorded their ids is known only by its header.
        if (earlier.header && (await this.#committed(earlier.header, head))) return saved;
        doubt &&= presumed !== undefined;
        if (earlier.seen !== undefined) await this.#checkNonePaid(earlier.seen, head);
        const draft = await this.#draft(head);
        await draft.meetDebtors(order.asset, (desk) => askAccount(this.pool, desk));
        await draft.meetPayee(order, (payee) => askAccount(this.pool, payee));
        await draft.followHeirs(order, departureFinder(this.pool));
        draft.pay(order, payoutOf(this.pool.login.network, id, order));
        signed = await draft.sign();
      } catch (error) {
        if (presumed && error instanceof Rejected) return unconfirmed;
        if (doubt) return failed(error, true);
        const verdict = unsent(error);
        return head && earlier.tried && verdict.obstacle === "overdraft" ? this.#refuseAfter(head, verdict) : verdict;
      }
      const { transition, amounts } = signed;
      const parts = transition.outputs.map((note, i) => ({
        via: formatAddress(note.to),
        amount: amounts[i] ?? 0n,
        noteID: bytesToHex(note.id),
      }));
      await keep(transition, parts);
      const verdict = await this.#submit(signed);
      doubt ||= verdict.outcome === "in_doubt";
      if (verdict.outcome !== "refused" || verdict.obstacle === "rival" || !earlier.tried) return verdict;
      return presumed ? unconfirmed : this.#refuseAfter(head, verdict);
    });
  }

  /** Another device's transition for the id may be on its way, with a higher claim riding on it. Only one in its place rules that out. */
  async #refuseAfter(head: Head, refusal: Verdict): Promise<Verdict> {
    if (head.number === 0n) return refusal;
    const verdict = await this.#submit(await (await this.#draft(head)).sign());
    return verdict.outcome === "saved" ? refusal : { ...verdict, outcome: "in_doubt" };
  }

  /** Returns one operator's head, with the register brought up to it. */
  async #presume(): Promise<Head | undefined> {
    const found = await this.chain.presume();
    if (found) await this.#registerAt(found.head, found.steps);
    return found?.head;
  }

  /** If another device pays after this check, the transition that follows the head cannot commit. */
  async #checkNonePaid(after: bigint, head: Head): Promise<void> {
    const { network, key } = this.pool.login;
    for await (const step of this.chain.steps(after + 1n, head.number)) {
      check(openChange(network, key, step).payouts.length === 0, "paid_since", "this key has made another payment meanwhile");
    }
  }

  /** Returns the id of the note that paid an id, if any device has paid it up to this head. */
  async paidAs(id: string, order: Order, head: Head): Promise<string | undefined> {
    if (head.bound) return undefined;
    const { key, terms } = payoutOf(this.pool.login.network, id, order);
    const payout = (await this.#registerAt(head)).payouts.get(bytesToHex(key));
    check(!payout || equalBytes(payout.terms, terms), "id_reused", "the id was already used for a different payment");
    return payout && bytesToHex(payout.note);
  }

  /** Returns a test of whether an output of a transition has come back, and was collected on any device. */
  async returnedOutputs(number: bigint): Promise<(index: number) => boolean> {
    const register = await this.#registerAt(await this.chain.head());
    return (index) => register.records.has(records.returned(number, index));
  }

  /** Yields the waiting notes as a collection would book them. */
  async *preview(): AsyncGenerator<Incoming> {
    let book: Booker | undefined;
    for await (const page of waitingPages(this.pool, 0n)) {
      book ??= await this.#booker();
      for (const waiting of page) yield await book(waiting);
    }
  }

  async #booker(): Promise<Booker> {
    const head = await this.chain.head();
    if (head.bound) return (waiting) => ({ ...describe(waiting), unjudged: true });
    const draft = await this.#draft(head);
    return async (waiting) => draft.consume(await draft.open(waiting));
  }

  /** Consumes all that waits, and first settles a collection that was left in doubt. */
  async collect(): Promise<Collected> {
    const notes: Incoming[] = [];
    const blocked = new Set<string>();
    const returns = { left: Math.ceil(this.pool.login.token.grant.rate / 2) }; // so the token is never in debt for them
    const verdict = await this.#inRounds(async (first) => {
      try {
        for (;;) {
          const before = blocked.size;
          const verdict = await this.#consumeAll(notes, blocked, returns, first);
          if (blocked.size === before) return verdict;
        }
      } catch (error) {
        return (await this.#collecting()) ? failed(error, true) : unsent(error);
      }
    });
    return { ...verdict, notes };
  }

  /** Adds what it consumes to `notes`. It stops early if it finds a payer's mailbox full, and adds that to `blocked`. */
  async #consumeAll(notes: Incoming[], blocked: Set<string>, returns: Terms["returns"], mayPresume: boolean): Promise<Verdict> {
    const open = await this.#collecting();
    const presumed = mayPresume && !open ? await this.#presume() : undefined;
    let head = presumed ?? (await this.chain.claim(open?.counter));
    notes.push(...(await this.#settle(head)));
    let draft = await this.#draft(head, blocked, returns);
    const advice = "name the treasury under trusted_accounts in the network file, or give the wallet creditFrom";
    const knowsWhom = draft.policy !== undefined || this.pool.login.network.trustedAccounts.length > 0;
    if (presumed && !knowsWhom) return unconfirmed;
    check(knowsWhom, "no_policy", `nothing says whose notes this wallet credits, so none was consumed: ${advice}`);

    let booked: Incoming[] = [];
    const commit = async () => {
      const signed = await draft.sign();
      const batch = { header: signed.transition.header, notes: booked, counter: this.chain.counter };
      await this.store.put("collecting", batch);
      const verdict = await this.#submit(signed, blocked);
      if (verdict.outcome === "refused") await this.store.delete("collecting");
      if (verdict.outcome !== "saved") return verdict;
      notes.push(...(await this.#file(batch)));
      head = signed.next;
      draft = await this.#draft(head, blocked, returns);
      booked = [];
      return verdict;
    };

    for await (const sealed of waitingPages(this.pool, head.number)) {
      const page = (await Promise.all(sealed.map((waiting) => draft.open(waiting)))).filter((waiting) => !mustWait(waiting));
      for (const waiting of page) {
        booked.push(draft.consume(waiting));
        if (draft.hasRoom && waiting !== page.at(-1)) continue;
        const verdict = await commit();
        if (verdict.outcome !== "saved") return verdict;
      }
    }
    draft.releaseHeld();
    return draft.isEmpty ? saved : commit();
  }

  /** Learns the outcome of a collection that was left in doubt, and consumes nothing more. */
  settle(): Promise<void> {
    return this.store.exclusive("chain", async () => {
      const open = await this.#collecting();
      if (open) await this.#settle(await this.chain.claim(open.counter));
    });
  }

  /** Returns the notes that were consumed through this store, and the verdict on each. */
  async received(): Promise<Received[]> {
    const open = await this.#collecting();
    const done = (await this.store.list("collected/")) as Batch[];
    const doubtful = open && !done.some(({ header }) => header.number === open.header.number) ? [open] : [];
    const list = (batches: Batch[], verdict: Verdict) =>
      batches.flatMap(({ header, notes }) => notes.map((note) => ({ ...note, ...verdict, number: header.number })));
    return [...list(done, saved), ...list(doubtful, unproved)];
  }

  /** Runs a write alone among this store's tabs, and again whenever another device overtakes it. The first round may only have been stale. */
  #inRounds<T extends Verdict>(write: (first: boolean) => Promise<T>): Promise<T> {
    return this.store.exclusive("chain", async () => {
      for (let round = 0; ; round++) {
        const verdict = await write(round === 0);
        if (verdict.obstacle !== "rival" || round === maxRounds) return verdict;
        if (round > 0) await new Promise((resume) => setTimeout(resume, 50 * 2 ** round * Math.random()));
      }
    });
  }

  async #draft(head: Head, blocked = new Set<string>(), returns = { left: Infinity }): Promise<Draft> {
    const { network, key } = this.pool.login;
    const terms: Terms = { network, key, policy: this.policy, blocked, returns };
    return new Draft(terms, head, await this.#registerAt(head));
  }

  /**
   * Reads the changes that the register lacks, unless they are at hand. It may end up past the head, if a reader has seen further,
   * but then the head's next number is taken, and nothing that is drafted on it can commit.
   */
  #registerAt(head: Head, atHand: Step[] = []): Promise<Register> {
    const { network, key } = this.pool.login;
    return this.store.exclusive("register", async () => {
      if (!this.#register) {
        this.#register = usable((await this.store.get("register")) as Register | undefined);
        this.#stored = this.#register.number;
      }
      if (head.snapshot > this.#register.number + 1n) this.#register = { ...emptyRegister(), number: head.snapshot - 1n };
      const register = this.#register;
      for (const step of atHand.filter(({ header }) => header.number > register.number)) {
        applyChange(register, step.header.number, openChange(network, key, step));
      }
      if (!head.registered && register.number < head.number) register.number = head.number;
      for await (const step of this.chain.steps(register.number + 1n, head.number)) {
        applyChange(register, step.header.number, openChange(network, key, step));
      }
      if (register.number - this.#stored >= storeEvery) {
        this.#stored = register.number;
        await this.store.put("register", register);
      }
      return register;
    });
  }

  async #collecting(): Promise<Batch | undefined> {
    return (await this.store.get("collecting")) as Batch | undefined;
  }

  async #committed(header: Header, head: Head): Promise<boolean> {
    return head.number >= header.number && this.chain.holds(header);
  }

  async #settle(head: Head): Promise<Incoming[]> {
    const batch = await this.#collecting();
    if (!batch) return [];
    if (await this.#committed(batch.header, head)) return this.#file(batch);
    await this.store.delete("collecting");
    return [];
  }

  async #file(batch: Batch): Promise<Incoming[]> {
    await this.store.put(`collected/${bytesToHex(hashOf(this.pool.login.network, batch.header))}`, batch);
    await this.store.delete("collecting");
    return batch.notes;
  }

  /** Submits a transition. If it is refused for outputs to full mailboxes, it adds those to `blocked`. */
  async #submit({ transition, change }: Signed, blocked?: Set<string>): Promise<Verdict> {
    try {
      if (!(await this.chain.submit(transition))) return beaten;
    } catch (error) {
      const problem = error instanceof Unanswered ? error.problem : undefined;
      const full = problem?.reason === Reason.recipientFull ? problem.notes.map(bytesToHex) : [];
      for (const { id, to } of transition.outputs) if (full.includes(bytesToHex(id))) blocked?.add(bytesToHex(to));
      return failed(error, false);
    }
    if (this.#register) applyChange(this.#register, transition.header.number, change);
    return saved;
  }
}
