// Writes a wallet's chain, one transition at a time.
//
// Each write begins with a new claim. That lets tabs and devices take turns with one key, and it
// settles every doubt: a transition proposed earlier is by then committed, or never will be unless it is sent again.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import type { Header, Run, Transition } from "./format.js";
import { credit, debit, nextTransition, type Head } from "./ledger.js";
import { openRuns, waitingRuns, type Incoming } from "./mailbox.js";
import { failed, saved, unproved, unsent, type Verdict } from "./outcome.js";
import type { Pool } from "./pool.js";
import { hashOf } from "./proof.js";
import { seal, type Payment } from "./seal.js";
import type { Store } from "./store.js";

const beaten: Verdict = { outcome: "refused", reason: "another device wrote with this key at the same moment", obstacle: "rival" };

/** The notes that are now consumed. The verdict is on the rest, which wait for the next try. */
export interface Collected extends Verdict {
  notes: Incoming[];
}

/** The notes of one transition, stored before it is sent, because operators delete what is consumed. */
interface Batch {
  header: Header;
  notes: Incoming[];
}

export class Writer {
  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly store: Store,
  ) {}

  /** Pays in a new transition, which `keep` must store before it is sent. */
  pay(payment: Payment, keep: (transition: Transition) => Promise<void>): Promise<Verdict> {
    return this.store.exclusive("chain", async () => {
      let transition;
      try {
        transition = await this.#payment(await this.chain.claim(), payment);
      } catch (error) {
        return unsent(error);
      }
      await keep(transition);
      return this.#submit(transition);
    });
  }

  /** Settles a stored transition that is in doubt, by sending the same bytes again if its number is still free. */
  repeat(transition: Transition): Promise<Verdict> {
    return this.store.exclusive("chain", async () => {
      try {
        const head = await this.chain.claim();
        if (head.number >= transition.header.number) return (await this.chain.holds(transition.header)) ? saved : beaten;
      } catch (error) {
        return failed(error, true);
      }
      return this.#submit(transition);
    });
  }

  /** Consumes all that waits, and first settles a collection that was left in doubt. */
  collect(): Promise<Collected> {
    return this.store.exclusive("chain", async () => {
      const notes: Incoming[] = [];
      try {
        let head = await this.chain.claim();
        notes.push(...(await this.#settle(head)));
        for await (const runs of waitingRuns(this.pool, head.number)) {
          const { transition, batch, next } = await this.#consumption(head, runs);
          await this.store.put("collecting", batch);
          const verdict = await this.#submit(transition);
          if (verdict.outcome === "refused") await this.store.delete("collecting");
          if (verdict.outcome !== "saved") return { ...verdict, notes };
          notes.push(...(await this.#file(batch)));
          head = next;
        }
        return { ...saved, notes };
      } catch (error) {
        return { ...((await this.#collecting()) ? failed(error, true) : unsent(error)), notes };
      }
    });
  }

  /** Learns the outcome of a collection that was left in doubt, and consumes nothing more. */
  settle(): Promise<void> {
    return this.store.exclusive("chain", async () => {
      if (await this.#collecting()) await this.#settle(await this.chain.claim());
    });
  }

  /** Returns the notes that were consumed through this store, and the verdict on each. */
  async received(): Promise<(Incoming & Verdict)[]> {
    const open = await this.#collecting();
    const done = (await this.store.list("collected/")) as Batch[];
    const doubtful = open && !done.some(({ header }) => header.number === open.header.number) ? open.notes : [];
    return [
      ...done.flatMap(({ notes }) => notes.map((note) => ({ ...note, ...saved }))),
      ...doubtful.map((note) => ({ ...note, ...unproved })),
    ];
  }

  async #collecting(): Promise<Batch | undefined> {
    return (await this.store.get("collecting")) as Batch | undefined;
  }

  async #settle(head: Head): Promise<Incoming[]> {
    const batch = await this.#collecting();
    if (!batch) return [];
    if (head.number >= batch.header.number && (await this.chain.holds(batch.header))) return this.#file(batch);
    await this.store.delete("collecting");
    return [];
  }

  async #file(batch: Batch): Promise<Incoming[]> {
    await this.store.put(`collected/${bytesToHex(hashOf(this.pool.login.network, batch.header))}`, batch);
    await this.store.delete("collecting");
    return batch.notes;
  }

  async #payment(head: Head, payment: Payment): Promise<Transition> {
    const { network, key } = this.pool.login;
    const balances = new Map(head.balances);
    debit(balances, payment.asset, payment.amount);
    const output = await seal(network, key, payment, {
      account: head.accountID,
      partition: key.address,
      number: head.number + 1n,
      index: 0,
    });
    return nextTransition(network, key, head, { consumed: [], sources: [], outputs: [output], balances });
  }

  async #consumption(head: Head, runs: Run[]): Promise<{ transition: Transition; batch: Batch; next: Head }> {
    const { network, key } = this.pool.login;
    const balances = new Map(head.balances);
    const notes = await openRuns(this.pool, runs);
    for (const note of notes) {
      if (!credit(balances, note.asset, note.amount)) note.discarded = "the balances cannot hold the amount";
    }
    const sources = runs.map(({ position, notes }) => ({ position, count: notes.length }));
    const transition = nextTransition(network, key, head, { consumed: runs.flatMap((run) => run.notes), sources, outputs: [], balances });
    const { header } = transition;
    const next = { ...head, number: header.number, hash: hashOf(network, header), marks: header.marks, balances };
    return { transition, batch: { header, notes }, next };
  }

  #submit(transition: Transition): Promise<Verdict> {
    return this.chain.submit(transition).then(
      (ours) => (ours ? saved : beaten),
      (error: unknown) => failed(error, false),
    );
  }
}
