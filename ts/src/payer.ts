// Pays an id from the key's own balance once. The chain records its payment or its refusal, and only the first of those stands.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { search } from "./direct.js";
import { check, Rejected } from "./errors.js";
import { zeroHash, type Header, type Transition } from "./format.js";
import { flipped, isPayID, isRefusal, isUseOf, payoutKey, payoutOf, RecordChain, recordKey, reused, termsOf, type Order } from "./keyed.js";
import { formatAddress, parseAddress } from "./keys.js";
import { isPaid, openChange, type Head, type Payout } from "./ledger.js";
import type { Sent } from "./outbox.js";
import { failed, refusedBefore, saved, unsent, type Obstacle, type Verdict } from "./outcome.js";
import { checkLonePayment } from "./payees.js";
import type { Pool } from "./pool.js";
import { isRebooked, lacksRecovery, unreconciled, wasRebookedAs } from "./reconciled.js";
import { reasons, reasonText } from "./slips/reasons.js";
import type { Flagged } from "./recovery.js";
import { namesSource, refOf, type Source } from "./slips/source.js";
import { unconfirmed, type Signed, type Writer } from "./writer.js";

/** One note of a payment. It goes to the recipient, or to a teller or desk that passes it on. */
export interface Part {
  via: string;
  amount: bigint;
  noteID: string;
}

/** One try of a payment. */
export interface Paying {
  id: string;
  order: Order;
  /** The source that the caller named. */
  from: string | undefined;
  /** This call drew the id, so nobody else has it. */
  own: boolean;
  /** This store has tried it before. */
  repeat: boolean;
  /** An earlier release refused it in this store, so it must not be paid from here. */
  barred: boolean;
  /** Of the last transition that an earlier try stored. */
  header: Header | undefined;
  seen: bigint | undefined;
  /** Another store has paid from an account since then. */
  replaced?: boolean;
  /** Returns the refs of this store's payments. */
  madeHere: () => Promise<Set<string | undefined>>;
  /** The account that an earlier try ordered it from. */
  source: Source | undefined;
  /** Stores how it is paid, and each transition, before that is sent. */
  keep: (how: Partial<Sent>, transition?: Transition) => Promise<void>;
  withheld: () => boolean;
}

/** It has the note's id if the operators had that, and is `recorded` if the chain's register had. */
export type Result = Verdict & Flagged & { noteID?: string; recorded?: boolean };

/** These are the payment's own faults. After any other the operators would not take its refusal either. */
const grounds: (Obstacle | undefined)[] = ["overdraft", "bad_payment", "malformed", "recipient_full", "recipient_left"];

export const paidSince = reasonText(reasons.paidSince);

const lostNote: Verdict = { outcome: "in_doubt", reason: "the operators have lost its note, and the chain still has its debit" };

export class Payer {
  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly writer: Writer,
  ) {}

  async pay(paying: Paying): Promise<Result> {
    let held = false; // an operator may hold a transition that this call has signed
    const result = await this.writer.inRounds(async (first): Promise<Result> => {
      let signed, head, presumed;
      try {
        presumed = first && !paying.header ? await this.writer.presume() : undefined;
        // Another device may refuse the id on an empty chain, trusting that its claim has fenced this one.
        if (presumed?.number === 0n) presumed = undefined;
        head = presumed ?? (await this.chain.claim());
        const known = await this.#inChain(paying, head);
        if (known) return known;
        held &&= presumed !== undefined;
        if (lacksRecovery(head, await this.writer.registerAt(head), this.chain.recovered)) {
          if (presumed) return unconfirmed;
          return paying.own ? { ...unreconciled, outcome: "refused" } : unreconciled;
        }
        const recorded = await this.#reserve(paying);
        if (recorded?.outcome === "saved") return recorded;
        if (recorded ?? paying.barred) return await this.#refuse(paying, head, refusedBefore);
        signed = await this.#sign(paying, head);
      } catch (error) {
        if (presumed && error instanceof Rejected) return unconfirmed;
        return this.#giveUp(paying, head, held ? failed(error, true) : unsent(error));
      }
      const { network, key } = this.pool.login;
      const { header, outputs } = signed.transition;
      const parts = outputs.map((note) => ({ via: formatAddress(note.to), amount: paying.order.amount, noteID: bytesToHex(note.id) }));
      const ref = bytesToHex(refOf(network, key, payoutOf(network, paying.id, paying.order).key));
      await paying.keep({ parts, ref, number: header.number, noteID: parts[0]?.noteID ?? "" }, signed.transition);
      const verdict = await this.writer.submit(signed, undefined, paying.withheld);
      held ||= verdict.outcome === "in_doubt";
      if (verdict.outcome !== "refused" || verdict.obstacle === "rival") return verdict;
      return presumed && !paying.own && grounds.includes(verdict.obstacle) ? unconfirmed : this.#giveUp(paying, head, verdict);
    });
    return result.obstacle === "rival" && (held || !paying.own) ? { ...result, outcome: "in_doubt" } : result;
  }

  /** Returns the id's outcome if the chain has it. With no head it claims the chain, which decides every transition that is in doubt. */
  lookUp(paying: Paying, head: Head | undefined): Promise<Result | undefined> {
    return head ? this.#inChain(paying, head) : this.writer.inTurn(async () => this.#inChain(paying, await this.chain.claim()));
  }

  /** Reports whether the chain has a payment, or a refusal, that a store remembers. Operators that resume from old disks can lose one. */
  async isOnRecord({ id, outcome, number, noteID, ...payment }: Sent): Promise<boolean> {
    const { network, key } = this.pool.login;
    const isIt = (payout: Payout) => (outcome === "saved" ? bytesToHex(payout.note) === noteID : !isPaid(payout));
    const stands = async (payout: Payout, number: bigint) =>
      !isPaid(payout) || !(await this.#isLost(parseAddress(payment.to), payout, number));
    if (number !== undefined) {
      const [last] = await this.chain.read(0n);
      if (!last || last.header.number < number) return false;
      const [step = last] = last.header.number > number ? await this.chain.read(number) : [];
      const payout = openChange(network, key, step).payouts.find(isIt);
      if (payout) return stands(payout, number);
    }
    const head = await this.chain.head();
    if (head.bound) return true; // the key has since become a desk's, whose own program answers for its ids
    const wanted = payoutOf(network, id, { ...payment, to: parseAddress(payment.to) });
    const payout = (await this.writer.registerAt(head)).payouts.get(bytesToHex(wanted.key));
    if (payout && isRebooked(payout)) return outcome === "saved";
    return number === undefined && payout !== undefined && isIt(payout) && stands(payout, payout.number);
  }

  /** A recovery can keep a transition, and lose a note that this had delivered. Such a payment is in doubt for good. */
  async #isLost(payee: Uint8Array, { note }: Payout, number: bigint): Promise<boolean> {
    if (await search(this.pool, payee, note, number)) return false;
    const [{ network, key }, [step]] = [this.pool.login, await this.chain.read(number)];
    return !step || openChange(network, key, step).movements !== undefined; // an earlier release paid through desks, and did not record which
  }

  /** Reports whether any device has begun a payment or a direct note under an id. It writes nothing. */
  async wasUsed(id: string): Promise<boolean> {
    const { network, key } = this.pool.login;
    if (await new RecordChain(this.pool, recordKey(network, key, id)).read()) return true;
    return this.chainHas(id, await this.chain.head());
  }

  /** Reports whether the key's own balance has paid or refused an id, up to this head. */
  async chainHas(id: string, head: Head): Promise<boolean> {
    return !head.bound && (await this.writer.registerAt(head)).payouts.has(bytesToHex(payoutKey(this.pool.login.network, id)));
  }

  /** Returns the id's outcome, if any device has paid or refused it up to this head. */
  async #inChain({ id, order, header }: Paying, head: Head): Promise<Result | undefined> {
    const { key, terms } = payoutOf(this.pool.login.network, id, order);
    const register = await this.writer.registerAt(head);
    const payout = register.payouts.get(bytesToHex(key));
    // A transition from before chains recorded their ids is known only by its header.
    if (!payout) return header && (await this.writer.committed(header, head)) ? saved : undefined;
    if (isRebooked(payout)) {
      check(wasRebookedAs(register, refOf(this.pool.login.network, this.pool.login.key, key), order), "id_reused", reused);
      return { ...saved, noteID: bytesToHex(payout.note), recorded: true };
    }
    check(equalBytes(payout.terms, isPaid(payout) ? terms : flipped(terms)), "id_reused", reused);
    if (!isPaid(payout)) return refusedBefore;
    const found = { ...saved, noteID: bytesToHex(payout.note), recorded: true };
    return this.#isLost(order.to, payout, payout.number).then(
      (lost) => (lost ? lostNote : found),
      (error: unknown) => failed(error, true),
    );
  }

  /** Records that a named id is for this payment, and for no direct note. It returns an outcome that the record has. */
  async #reserve({ id, order }: Paying): Promise<Result | undefined> {
    if (isPayID(id) || namesSource(id)) return undefined;
    const { network, key } = this.pool.login;
    const wanted = { paid: true, terms: termsOf(network, order), to: order.to, note: zeroHash, saved: false };
    // A device whose chain has not begun refuses an id here, and then claims. So each round reads this after its own claim.
    const { record } = await new RecordChain(this.pool, recordKey(network, key, id)).begin(wanted);
    check(isUseOf(record, wanted), "id_reused", reused);
    if (isRefusal(record, wanted)) return refusedBefore;
    return record.saved ? { ...saved, noteID: bytesToHex(record.note) } : undefined;
  }

  async #sign({ id, order, seen, replaced }: Paying, head: Head): Promise<Signed> {
    check(!replaced, "paid_since", paidSince);
    if (seen !== undefined) await this.#checkNonePaid(seen, head);
    const draft = await this.writer.draft(head);
    draft.pay(order, payoutOf(this.pool.login.network, id, order), id);
    if (order.amount > 0n && !equalBytes(order.to, this.pool.login.key.address)) await checkLonePayment(this.pool, order.to);
    return draft.sign();
  }

  /** If another device pays after this check, the transition that follows the head cannot commit. */
  async #checkNonePaid(after: bigint, head: Head): Promise<void> {
    const { network, key } = this.pool.login;
    for await (const step of this.chain.steps(after + 1n, head.number)) {
      check(!openChange(network, key, step).payouts.some(isPaid), "paid_since", paidSince);
    }
  }

  /** Ends a try that has failed. Another device may have an id that the caller gave, so only the chain can refuse that. */
  async #giveUp(paying: Paying, head: Head | undefined, verdict: Verdict): Promise<Verdict> {
    if (paying.own) return verdict;
    const lasting = grounds.includes(verdict.obstacle) || (verdict.obstacle === "paid_since" && paying.repeat);
    return head && lasting ? this.#refuse(paying, head, verdict) : { ...verdict, outcome: "in_doubt" };
  }

  async #refuse({ id, order }: Paying, head: Head, cause: Verdict): Promise<Verdict> {
    const draft = await this.writer.draft(head);
    draft.refuse(payoutOf(this.pool.login.network, id, order));
    const verdict = await this.writer.submit(await draft.sign());
    return verdict.outcome === "saved" ? { ...cause, outcome: "refused" } : { ...verdict, outcome: "in_doubt" };
  }
}
