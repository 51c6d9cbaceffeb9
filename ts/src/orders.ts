// Binds a payment's id to one source, and pays from an account by an order to the wallet's teller.
//
// Each source pays an id once, and knows nothing of the others. The caller names a new id's source, or gets the default.
// A recovery can lose an id's record, so the other tellers are then asked first. Only the teller's verdict ends an order that may have left.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Accounts } from "./accounts.js";
import { deskKey, type Chain } from "./chain.js";
import { clearAt, type Collector } from "./collector.js";
import { check, Rejected } from "./errors.js";
import { zeroHash } from "./format.js";
import type { History, Statement } from "./history.js";
import { bindID, isPayID, isRefusal, isUseOf, recordOf, reused, termsOf } from "./keyed.js";
import { formatAddress } from "./keys.js";
import type { Head } from "./ledger.js";
import type { Waiting } from "./opening.js";
import { failed, saved, type Obstacle, type Verdict } from "./outcome.js";
import { checkDefaultSuits } from "./payees.js";
import { paidSince, type Payer, type Paying, type Result } from "./payer.js";
import type { Pool } from "./pool.js";
import { flagOf, type Flagged, type LastRecovery } from "./recovery.js";
import { timeOf } from "./seal.js";
import type { Guard } from "./slips/fields.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { enclose } from "./slips/sealing.js";
import { answers, events, type Slip } from "./slips/slip.js";
import { idOf, namesSource, noteIDOf, orderRef, otherTreasury, sourceOf, type Source } from "./slips/source.js";
import type { Store } from "./store.js";
import type { Tellers } from "./teller.js";
import { expiryIn } from "./till.js";
import { checkListed, isUnlisted, treasuriesOf } from "./unlisted.js";
import { decisionIn } from "./verdicts.js";

/** A teller refuses an order that is older, so that nobody is charged long after leaving the till. */
const lifeMs = 5 * 60_000;

/** The deadline of an order that fetches an earlier verdict. Otherwise it gets a denial, and decides nothing. */
const onlyAsks = 1n;

const obstacles: Record<number, Obstacle> = {
  [reasons.lowBalance]: "overdraft",
  [reasons.expired]: "expired",
  [reasons.otherTerms]: "id_reused",
  [reasons.payeeLeft]: "recipient_left",
  [reasons.payeeFull]: "recipient_full",
  [reasons.longMemo]: "disks_full",
  [reasons.paidSince]: "paid_since",
  [reasons.frozen]: "frozen",
  [reasons.overPaymentLimit]: "over_limit",
  [reasons.overDailyLimit]: "over_limit",
  [reasons.barredAsset]: "over_limit",
  [reasons.noSuchOffer]: "no_offer",
  [reasons.otherAssets]: "other_assets",
  [reasons.otherTaker]: "other_taker",
  [reasons.belowLeast]: "below_least",
  [reasons.overOffer]: "over_offer",
  [reasons.onlyWhole]: "only_whole",
  [reasons.cancelled]: "cancelled",
  [reasons.offerExpired]: "offer_over",
  [reasons.manyOffers]: "many_offers",
};

export const refusalFor = (reason: number): Verdict => ({
  outcome: "refused",
  reason: reasonText(reason),
  obstacle: obstacles[reason] ?? "bad_payment",
});

/** A refusal says which source it is about, since another may have the money. */
const namingSource = (verdict: Verdict, source: string): Verdict => ({ ...verdict, reason: `${verdict.reason} (paying from ${source})` });

export class Orders {
  #clearing: "never" | "now" | "before" = "never";

  constructor(
    private readonly pool: Pool,
    private readonly chain: Chain,
    private readonly payer: Payer,
    private readonly tellers: Tellers,
    private readonly accounts: Accounts,
    private readonly collector: Collector,
    private readonly history: History,
    private readonly store: Store,
    private readonly recovery: LastRecovery,
  ) {}

  async pay(paying: Paying): Promise<Result> {
    let head, source, replaced, guard;
    try {
      head = await this.walletsHead();
      if (!namesSource(paying.id)) {
        // An earlier release signed for a drawn id with no record, and only a claim decides that transition.
        const known = await this.payer.lookUp(paying, paying.header || (isPayID(paying.id) && head.number > 0n) ? undefined : head);
        if (known) return known;
      }
      source = await this.#bind(paying, head);
      ({ replaced, guard } = await this.#lookForOthers(paying, source));
      if (replaced && !paying.repeat) return await this.#tellOfOthers(paying);
    } catch (error) {
      return { ...failed(error, true), outcome: paying.own ? "refused" : "in_doubt" };
    }
    if (equalBytes(source.treasury, zeroHash)) {
      const result = await this.payer.pay({ ...paying, replaced });
      return result.obstacle === "overdraft" ? namingSource(result, "the key's own balance") : result;
    }
    const verdict = await this.#order(paying, source, head, paying.barred || replaced, guard);
    return replaced && verdict.obstacle === "expired" ? { ...verdict, reason: paidSince, obstacle: "paid_since" } : verdict;
  }

  /** Reads the chain's head, and rejects a desk's key. */
  async walletsHead(): Promise<Head> {
    const head = await this.chain.head();
    check(!head.bound && !(head.number === 0n && this.pool.login.key.forDesk), "desk_key", deskKey);
    return head;
  }

  /** Reports whether the chain or the mailbox has the verdict that a store remembers. Operators that resume from old disks can lose one. */
  async isOnRecord({ treasury, ref, outcome }: Pick<Result, "outcome"> & { treasury?: string; ref?: string }): Promise<boolean> {
    const { some } = await this.history.skim(); // if this misses it, the teller is asked
    const verdicts = some.filter(
      (entry) => entry.treasury === treasury && entry.ref === ref && entry.kind === (outcome === "saved" ? "paid" : "refused"),
    );
    // A teller that has no record of a verdict's time dates each repeat anew, so the first word counts.
    return verdicts.length > 0 && !verdicts.some(({ beforeRecovery }) => beforeRecovery);
  }

  /** Returns the treasury whose account a new payment comes from, or zero for the key's own balance. It rejects one that is not listed. */
  async #treasuryFor({ from, order }: Paying, head: Head): Promise<Uint8Array> {
    const { network } = this.pool.login;
    if (from === "own" || order.amount === 0n) return zeroHash; // only its own chain sends a message
    const [treasury = treasuriesOf(network)[0], [trusted]] = [from, network.trustedAccounts];
    if (treasury) checkListed(!isUnlisted(network, treasury), treasury);
    // A newer file has another default, so an id that the own balance would refuse must stay free.
    else if (trusted) checkListed(((await this.accounts.ownAt(head)).get(order.asset) ?? 0n) >= order.amount, trusted);
    if (!from) await checkDefaultSuits(this.pool, order.to);
    return treasury ? hexToBytes(treasury) : zeroHash;
  }

  /** Returns the id's source. Of an id that names none, the first record on its side chain decides. */
  async #bind(paying: Paying, head: Head): Promise<Source> {
    const [{ id, order, own, source }, { network, key }] = [paying, this.pool.login];
    const terms = termsOf(network, order);
    if (namesSource(id)) {
      const named = sourceOf(network, key, id, terms, network.trustedAccounts.map(hexToBytes));
      return own ? { ...named, treasury: await this.#treasuryFor(paying, head) } : named;
    }
    const unlessBound = async (error: unknown) => {
      if (error instanceof Rejected && (await recordOf(this.pool, id))) return zeroHash; // a repeat has its source
      throw error;
    };
    const ref = source?.ref ?? orderRef(network, key, id);
    const treasury = source?.treasury ?? (await this.#unlessOrdered(paying, ref, await this.#treasuryFor(paying, head).catch(unlessBound)));
    const bound = equalBytes(treasury, zeroHash) ? { note: zeroHash } : { note: hexToBytes(noteIDOf(bytesToHex(ref))), treasury };
    const wanted = { paid: true, terms, to: order.to, saved: false, ...bound };
    const record = await bindID(this.pool, id, wanted);
    check(isUseOf(record, wanted), "id_reused", reused);
    const isOpen = !record.saved && !isRefusal(record, wanted);
    return { treasury: (isOpen && record.treasury) || zeroHash, ref: record.note.slice(0, 16) };
  }

  /** Returns the treasury that was named, unless a recovery has lost the id's record and another's teller has a verdict on it. */
  async #unlessOrdered({ id, order }: Paying, ref: Uint8Array, named: Uint8Array): Promise<Uint8Array> {
    const { network, key } = this.pool.login;
    const others = treasuriesOf(network).filter((treasury) => treasury !== bytesToHex(named));
    if (order.amount === 0n || others.length === 0) return named;
    const recovered = await this.recovery.read();
    if (recovered === 0n || (await recordOf(this.pool, id))) return named;
    const slip = { type: "order", ...(await this.#termsOf(order, ref)), deadline: onlyAsks, guard: undefined } as const;
    const isAnswer = (answer: Slip, time: number) =>
      (answer.type === "advice" || (answer.type === "denial" && time >= recovered)) && equalBytes(answer.ref, ref);
    for (const treasury of others.map(hexToBytes)) {
      const teller = network.homeOf(key.wallet, treasury);
      if (teller && (await this.tellers.ask({ teller, slip, ref, isAnswer })).slip?.type === "advice") return treasury;
    }
    return named;
  }

  async #termsOf(order: Paying["order"], ref: Uint8Array) {
    const { network, key } = this.pool.login;
    const terms = { payee: order.to, ref, asset: order.asset, amount: order.amount };
    return { ...terms, enclosure: await enclose(network, key, { ...terms, payer: key.wallet }, order.memo) };
  }

  /**
   * Reports whether another payment was made since the caller last looked, unless this one has its verdict.
   * An order that still waits for the teller shows nowhere, so the guard has the teller look again.
   */
  async #lookForOthers({ seen, madeHere }: Paying, source: Source): Promise<{ replaced: boolean; guard?: Guard }> {
    if (seen === undefined) return { replaced: false };
    const statement = await this.history.statement();
    const verdicts = statement.entries.filter(({ kind }) => kind === "paid" || kind === "refused");
    const guard = await this.guardAfter(statement, bytesToHex(source.treasury));
    if (verdicts.some(({ treasury, ref }) => treasury && ref === bytesToHex(source.ref))) return { replaced: false, guard };
    const here = await madeHere();
    const since = verdicts.filter(({ kind, number }) => kind === "paid" && (number === undefined || number > seen));
    // A payment from the key's own balance looks for others from there by itself, under its claim.
    const replaced = since.some(({ treasury, ref = "" }) => (treasury ? !here.has(ref) : !equalBytes(source.treasury, zeroHash)));
    return { replaced, guard };
  }

  /** Returns the guard of an order whose user knows of all that a statement has. */
  async guardAfter({ entries }: Statement, treasury: string): Promise<Guard> {
    const verdicts = entries.filter((entry) => entry.treasury === treasury && decisionIn(entry));
    const since = verdicts.filter((entry) => !entry.beforeRecovery); // a teller uses the numbers again that a recovery has lost
    let [seen, dated] = [0n, 0];
    for (const { entry = 0n, time = 0 } of since.length > 0 ? since : verdicts) {
      [seen, dated] = [entry > seen ? entry : seen, Math.max(dated, time)];
    }
    return { device: await this.#device(), seen, dated: dated > 0 ? BigInt(dated) : undefined };
  }

  /** Returns this store's name in guards. A store that is cleared forgets its orders, so it must get a new name too. */
  async #device(): Promise<Uint8Array> {
    const stored = (await this.store.get("device")) as Uint8Array | undefined;
    const device = stored ?? randomBytes(8);
    if (!stored) await this.store.put("device", device);
    return device;
  }

  /** Puts the other payments into the chain. Until then no transition's number could say that the caller has seen them. */
  async #tellOfOthers({ own }: Paying): Promise<Verdict> {
    const cleared = await this.collector.clear();
    if (cleared.outcome === "saved") return { outcome: "refused", reason: paidSince, obstacle: "paid_since" };
    return { ...cleared, outcome: own ? "refused" : "in_doubt" };
  }

  /** An order that is `spent` has a deadline long past. It can only fetch the first verdict, or have the id refused for good. */
  async #order({ id, order, own, keep, withheld }: Paying, source: Source, head: Head, spent: boolean, guard?: Guard): Promise<Result> {
    const { network, key } = this.pool.login;
    const { treasury, ref } = source;
    const teller = network.homeOf(key.wallet, treasury);
    if (!teller) return { outcome: "in_doubt", reason: otherTreasury, obstacle: "other_treasury" };
    const terms = await this.#termsOf(order, ref);
    let now: number;
    try {
      now = await this.pool.time();
    } catch (error) {
      return failed(error, !own);
    }
    const deadline = BigInt(Math.min(now + lifeMs, expiryIn(ref)));
    const slip = { type: "order", ...terms, deadline: spent ? 0n : deadline, guard } as const;

    const noteID = noteIDOf(bytesToHex(ref));
    const parts = [{ via: formatAddress(teller), amount: order.amount, noteID }];
    const named = own ? idOf(network, key, source, termsOf(network, order)) : id;
    const life = spent ? {} : { deadline: Number(deadline) };
    await keep({ id: named, treasury: bytesToHex(treasury), ref: bytesToHex(ref), noteID, parts, ...life });
    const began = this.pool.now();
    let answer;
    try {
      answer = await this.tellers.ask({
        teller,
        slip,
        ref,
        isAnswer: (advice) => answers(advice, slip),
        ...(!spent && { withheld }),
      });
    } catch (error) {
      return failed(error, !own);
    }
    return this.verdictIn(answer, treasury, head, began);
  }

  /** Reads the teller's verdict on an order or a deal, whose try `began` at that time. */
  async verdictIn(answer: Waiting, treasury: Uint8Array, head: Head, began: number): Promise<Verdict & Flagged> {
    const advice = answer.slip;
    check(advice?.type === "advice", "bad_reply", "a verdict is an advice");
    await this.#clearIfDue(advice.number, treasury, head);
    const account = `the account in the treasury ${bytesToHex(treasury)}`;
    if (advice.event === events.refused) return namingSource(refusalFor(advice.moved?.why.reason ?? reasons.none), account);
    const decided = advice.repeat ? (advice.first ?? 0) : timeOf(answer.id);
    if (decided >= began) return saved; // so no recovery has come since
    return this.recovery.read().then(
      (recovered) => ({ ...saved, ...flagOf(decided, recovered) }),
      (error: unknown) => failed(error, true),
    );
  }

  /** Clears behind the caller's back. A program that closes its wallet right after each payment would never get to it, so at last it waits. */
  async #clearIfDue(advised: bigint, treasury: Uint8Array, head: Head): Promise<void> {
    // The verdict stands, whatever becomes of this. The next payment tries again.
    const waiting = advised - (await this.accounts.cleared(treasury, head).catch(() => advised));
    if (waiting < clearAt || this.#clearing === "now") return;
    const isOverdue = this.#clearing === "never" && waiting >= 4 * clearAt;
    this.#clearing = "now";
    const clearing = Promise.allSettled([this.collector.clear(clearAt)]).then(() => (this.#clearing = "before"));
    if (!isOverdue) return;
    await new Promise((resume) => {
      const timer = setTimeout(resume, this.pool.timeoutMs); // a backlog is cleared a page at a time, so the next payment gets further
      void clearing.then(resume).finally(() => clearTimeout(timer));
    });
  }
}
