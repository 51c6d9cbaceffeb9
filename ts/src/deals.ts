// A wallet's offers, takes and cancels. Each is stored, as in doubt, before it can leave, and only its teller's answer ends it then.
//
// An id is bound to its terms as a payment's is. The teller keeps one verdict for each ref, so tabs and devices need not take turns.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { clearAt, type Collector } from "./collector.js";
import { encode } from "./codec.js";
import { check, Rejected } from "./errors.js";
import { zeroHash } from "./format.js";
import type { History, Statement } from "./history.js";
import { anyTerms, bindID, drawnAt, isVoid, recordOf, reused, termsMatch, voidID, type IDRecord } from "./keyed.js";
import { formatAddress, parseAddress } from "./keys.js";
import type { Head } from "./ledger.js";
import {
  dealAt,
  describeLink,
  isOffer,
  offerTerms,
  partyTo,
  readLink,
  takeTerms,
  type Offer,
  type OfferLink,
  type Take,
} from "./offers.js";
import type { Orders } from "./orders.js";
import { failed, refusedBefore, saved, unproved, unsent, type Verdict } from "./outcome.js";
import type { Payer } from "./payer.js";
import type { Pool } from "./pool.js";
import type { Flagged } from "./recovery.js";
import type { Guard } from "./slips/fields.js";
import { answers, Slip, type SlipOf } from "./slips/slip.js";
import { claimedSource, idOf, namesSource, newRef, noteIDOf, orderRef, otherTreasury, sourceOf, type Source } from "./slips/source.js";
import { tradeID, withGuard, type Deal as Terms } from "./slips/trades.js";
import { checkID, flawOf } from "./spelling.js";
import type { Store } from "./store.js";
import type { Tellers } from "./teller.js";
import { checkListed, treasuriesOf } from "./unlisted.js";
import { cancelAfter, decisionOn, madeNone } from "./verdicts.js";

interface Made extends Verdict, Flagged {
  /** The idempotency key. One that the call drew is void if nothing could be sent. */
  id: string;
  /** When it was first tried, in Unix milliseconds. */
  time: number;
  treasury: string;
  /** The wallet's name for it, which the statement has too, in hexadecimal. It is known once something may have left. */
  ref?: string;
  /** What it offers or pays. */
  asset: string;
  amount: bigint;
  /** The asset that it gets. */
  for: string;
  /** `settle` has withdrawn it, so this store sends nothing more that could make it. */
  withdrawn?: true;
}

/** An offer, and what is known of its making. A saved one has its `offer`, with the link. */
export type Offered = Made & { kind: "offer"; want: bigint; offer?: OfferLink };

/** A take, and what is known of it. A saved one has what it `paid` and `got`, and the id that both parties' statements have. */
export type Traded = Made & { kind: "take"; maker: string; least: bigint; paid?: bigint; got?: bigint; tradeID?: string };

/** A cancel of the `offer` with that id or link. It has what this call has `released` of the `asset`, which is nothing after a repeat. */
export type Cancelled = Verdict & { kind: "cancel"; offer: string; time: number; asset: string; released: bigint };

export type Deal = Offered | Traded | Cancelled;

interface Letter {
  deal: Offered | Traded;
  terms: Terms;
  /** It is no part of the terms, and each try has it. */
  guard?: Guard | undefined;
}

const placeOf = (deal: Deal) => (deal.kind === "cancel" ? `cancel/${deal.offer}` : `id/${deal.id}`);

/** Where an offer would lie. With `unused`, only a cancel has bound its id. */
type Ordered = Source & { unused?: boolean };

const sourceIn = ({ treasury = zeroHash, note }: IDRecord): Source => ({ treasury, ref: note.slice(0, 16) });

export class Deals {
  constructor(
    private readonly pool: Pool,
    private readonly payer: Payer,
    private readonly orders: Orders,
    private readonly tellers: Tellers,
    private readonly collector: Collector,
    private readonly history: History,
    private readonly store: Store,
  ) {}

  async offer(id: string | undefined, offer: Offer, seen?: Statement): Promise<Offered> {
    return (await this.#post(id, offerTerms(offer), offer.treasury, seen)) as Offered;
  }

  async take(id: string | undefined, take: Take, seen?: Statement): Promise<Traded> {
    return (await this.#post(id, takeTerms(take), take.offer.treasury, seen)) as Traded;
  }

  async cancel(offer: string): Promise<Cancelled> {
    check(typeof offer === "string" && offer !== "", "bad_trade", "name the offer by its id, or by its link");
    const named = this.#namedBy(offer);
    const deal: Cancelled = { kind: "cancel", offer, time: this.pool.now(), asset: "", released: 0n, ...unproved };
    await this.store.put(placeOf(deal), { deal });
    let ended: Partial<Cancelled>;
    try {
      ended = await this.#cancel(offer, named);
    } catch (error) {
      if (!(error instanceof Rejected) || error.failure === "bad_reply") return { ...deal, ...failed(error, true) };
      await this.store.delete(placeOf(deal));
      throw error;
    }
    await this.store.delete(placeOf(deal));
    return { ...deal, ...ended };
  }

  async offersOf(address: string, named: string | undefined): Promise<OfferLink[]> {
    const [maker, treasury] = [parseAddress(address), this.#treasury(named)];
    const offers = await this.#askForOffers(treasury, (ref) => ({ type: "look", ref, maker }));
    return offers.map((offer) => describeLink({ treasury, maker, offer }));
  }

  async list(): Promise<Deal[]> {
    return (await this.#stored()).map(({ deal }) => deal);
  }

  /** Repeats those in doubt, oldest first. Cancels go before all, since one may be meant to stop an offer that is in doubt. */
  async settle(withdraw: (deal: Deal) => boolean): Promise<void> {
    const doubtful = (await this.#stored()).filter(({ deal }) => deal.outcome === "in_doubt");
    for (const stored of doubtful.sort((a, b) => Number("terms" in a) - Number("terms" in b) || a.deal.time - b.deal.time)) {
      try {
        if (!("terms" in stored)) await this.cancel(stored.deal.offer);
        else await this.#attempt(withdraw(stored.deal) ? { ...stored, deal: { ...stored.deal, withdrawn: true } } : stored);
      } catch (error) {
        if (!(error instanceof Rejected)) throw error;
      }
    }
  }

  async #stored(): Promise<(Letter | { deal: Cancelled })[]> {
    const all = (await this.store.list("")) as (Letter | { deal: Cancelled })[];
    return all.sort((a, b) => a.deal.time - b.deal.time);
  }

  /** Returns a treasury whose tellers the network lists. */
  #treasury(named: string | undefined): Uint8Array {
    const listed = treasuriesOf(this.pool.login.network);
    const treasury = named ?? listed[0];
    check(treasury !== undefined, "bad_trade", "trades are made at tellers, and this key has no treasury with any");
    checkListed(listed.includes(treasury), treasury);
    return hexToBytes(treasury);
  }

  #home(treasury: Uint8Array): Uint8Array {
    const { network, key } = this.pool.login;
    const teller = network.homeOf(key.wallet, treasury);
    checkListed(teller !== undefined, bytesToHex(treasury));
    return teller;
  }

  #fingerprint(treasury: string, terms: Terms): Uint8Array {
    return this.pool.login.network.digest("deal", hexToBytes(treasury), encode(Slip, terms));
  }

  async #post(given: string | undefined, terms: Terms, named: string | undefined, seen?: Statement): Promise<Offered | Traded> {
    const { network, key } = this.pool.login;
    const treasury = bytesToHex(this.#treasury(named));
    check(!equalBytes(partyTo(terms) ?? zeroHash, key.wallet), "bad_trade", "a key cannot trade with itself");
    const fingerprint = this.#fingerprint(treasury, terms);
    const guard = seen && (await this.orders.guardAfter(seen, treasury));
    const draft = (id: string): Offered | Traded => {
      const made = { id, time: this.pool.now(), treasury, asset: terms.asset, amount: terms.amount, for: terms.for, ...unproved };
      return terms.type === "offer"
        ? { kind: "offer", ...made, want: terms.want }
        : { kind: "take", ...made, maker: formatAddress(terms.maker), least: terms.least };
    };
    if (given === undefined) {
      const draw = () => idOf(network, key, { treasury: hexToBytes(treasury), ref: newRef(this.pool.now()) }, fingerprint);
      // Nobody else has a drawn id, so it can be refused until it is stored.
      const head = await this.orders.walletsHead().catch((error: unknown) => {
        if (error instanceof Rejected) throw error;
        return unsent(error);
      });
      return "outcome" in head ? { ...draft(voidID(draw())), ...head } : this.#attempt({ deal: draft(draw()), terms, guard }, head);
    }
    checkID(given);
    const deal = draft(given);
    if (isVoid(given)) return { ...deal, ...refusedBefore };
    check(drawnAt(given) === undefined, "id_reused", "an id from newID is for send");
    const stored = (await this.store.get(placeOf(deal))) as Letter | undefined;
    check(!stored || equalBytes(this.#fingerprint(stored.deal.treasury, stored.terms), fingerprint), "id_reused", reused);
    return this.#attempt(stored ?? { deal, terms, guard });
  }

  /** Takes a letter as far as it will go. The store is a cache, so the teller is asked about one that has ended too. */
  async #attempt({ deal, terms, guard }: Letter, known?: Head): Promise<Offered | Traded> {
    const keep = (deal: Letter["deal"]) => this.store.put(placeOf(deal), { deal, terms, guard } satisfies Letter);
    const isOpen = deal.outcome === "in_doubt";
    if (isOpen) await keep(deal);
    // Only this try's verdict may say what it came to, since a recovery may have lost the last one.
    for (const result of ["offer", "paid", "got", "tradeID", "beforeRecovery"]) Reflect.deleteProperty(deal, result);
    let ended;
    try {
      const head = known ?? (await this.orders.walletsHead());
      const source = await this.#bind(deal, terms, head);
      deal = { ...deal, ref: bytesToHex(source.ref) };
      if (isOpen) await keep(deal);
      ended = { ...deal, ...(await this.#order(terms, guard, source, head, deal.withdrawn ?? deal.outcome === "refused")) };
    } catch (error) {
      if (!(error instanceof Rejected) || !turnedDown.includes(error.failure) || deal.ref) return { ...deal, ...failed(error, true) };
      await this.store.delete(placeOf(deal)); // so that the id's first use can still be repeated here
      throw error.failure === "other_payment" ? new Rejected("id_reused", reused) : error;
    }
    if (ended.outcome !== "in_doubt") await keep(ended);
    return ended;
  }

  /** Returns the id's source. Of an id that names none, the first record on its side chain decides. */
  async #bind({ id, treasury }: Letter["deal"], deal: Terms, head: Head): Promise<Source> {
    const { network, key } = this.pool.login;
    const terms = this.#fingerprint(treasury, deal);
    if (namesSource(id)) return sourceOf(network, key, id, terms, network.trustedAccounts.map(hexToBytes));
    const flaw = flawOf(id);
    check(
      !flaw || (await this.payer.wasUsed(id)),
      "bad_trade",
      `the id ${flaw}, so it could trade again what an id that reads the same has traded`,
    );
    check(!(await this.payer.chainHas(id, head)), "id_reused", reused);
    const record = await this.#record(id, hexToBytes(treasury), terms, partyTo(deal) ?? zeroHash);
    const source = sourceIn(record);
    check(bytesToHex(source.treasury) === treasury && termsMatch(record.terms, terms), "id_reused", reused);
    return source;
  }

  /** Binds an id to an account unless it has a record, and returns the one that stands. */
  #record(id: string, treasury: Uint8Array, terms: Uint8Array, to: Uint8Array): Promise<IDRecord> {
    const { network, key } = this.pool.login;
    const note = hexToBytes(noteIDOf(bytesToHex(orderRef(network, key, id))));
    return bindID(this.pool, id, { paid: true, terms, to, note, saved: false, treasury });
  }

  /** A deal that is `spent` has long expired. It can only fetch the first verdict, or have its ref refused for good. */
  async #order(terms: Terms, guard: Guard | undefined, { treasury, ref }: Source, head: Head, spent: boolean) {
    const [self, began] = [this.pool.login.key.wallet, await this.pool.time()];
    const slip = withGuard(dealAt(terms, ref, spent ? 0 : began), guard);
    const answer = await this.tellers.ask({ teller: this.#home(treasury), slip, ref, isAnswer: (advice) => answers(advice, slip) });
    const verdict = await this.orders.verdictIn(answer, treasury, head, began);
    if (verdict.outcome !== "saved") return verdict;
    const { moved, trade, first = began } = answer.slip as SlipOf<"advice">;
    const offer = dealAt(terms, ref, Number(first));
    if (offer.type === "offer") return { ...verdict, offer: describeLink({ treasury, maker: self, offer }) };
    return { ...verdict, paid: moved?.amount ?? 0n, got: trade?.amount ?? 0n, tradeID: tradeID(formatAddress(self), bytesToHex(ref)) };
  }

  /** Returns where an offer lies, if its link or its drawn id says. */
  #namedBy(name: string): Source | undefined {
    const { network, key } = this.pool.login;
    if (isOffer(name)) {
      const { treasury, maker, offer } = readLink(name);
      check(equalBytes(maker, key.wallet), "bad_trade", `the offer is ${formatAddress(maker)}'s, and only its maker can change it`);
      return { treasury: this.#treasury(bytesToHex(treasury)), ref: offer.ref };
    }
    checkID(name);
    if (!namesSource(name)) return undefined;
    const source = claimedSource(name, [bytesToHex(zeroHash), ...treasuriesOf(network)]);
    check(source, "other_treasury", otherTreasury);
    return source;
  }

  async #cancel(id: string, named: Source | undefined): Promise<Partial<Cancelled>> {
    const source: Ordered | undefined = named ?? (await this.#bindToCancel(id));
    if (!source || equalBytes(source.treasury, zeroHash)) return madeNone;
    const [ended] = await this.#askForOffers(source.treasury, (ref) => ({ type: "cancel", ref, offer: source.ref }));
    if (ended || isOffer(id)) return { ...saved, asset: ended?.asset ?? "", released: ended?.amount ?? 0n };
    const { entries } = await this.history.statement();
    return cancelAfter(decisionOn(entries, bytesToHex(source.treasury), bytesToHex(source.ref)), source.unused);
  }

  /**
   * Returns where an id's offer would lie, or nothing if the id can never be ordered. An offer that is in doubt on another
   * device may have no record yet. So a free id is bound for any terms, and whoever uses it later gets that teller's verdict.
   */
  async #bindToCancel(id: string): Promise<Ordered | undefined> {
    if (isVoid(id) || drawnAt(id) !== undefined) return undefined;
    let record = await recordOf(this.pool, id);
    const letter = (await this.store.get(`id/${id}`)) as Letter | undefined;
    if (!record && letter?.deal.kind === "offer") return this.#bind(letter.deal, letter.terms, await this.orders.walletsHead());
    if (!record && !flawOf(id) && !(await this.payer.chainHas(id, await this.orders.walletsHead()))) {
      record = await this.#record(id, this.#treasury(undefined), anyTerms, zeroHash);
    }
    return record?.treasury && { ...sourceIn(record), unused: equalBytes(record.terms, anyTerms) };
  }

  /** Sends a look or a cancel, and returns what its answer lists. */
  async #askForOffers(treasury: Uint8Array, question: (ref: Uint8Array) => Slip): Promise<SlipOf<"offers">["offers"]> {
    await this.orders.walletsHead();
    const ref = newRef(this.pool.now());
    const isAnswer = (slip: Slip) => slip.type === "offers" && equalBytes(slip.ref, ref);
    const { slip } = await this.tellers.ask({ teller: this.#home(treasury), slip: question(ref), ref, isAnswer });
    // A wallet that only looks would fill its mailbox. The answer stands, whatever becomes of this.
    await Promise.allSettled([this.collector.hasToClear(clearAt).then((isDue) => (isDue ? this.collector.clear(clearAt) : saved))]);
    return (slip as SlipOf<"offers">).offers;
  }
}

/** These say that the deal can never be made under its id. */
const turnedDown: Rejected["failure"][] = ["id_reused", "other_payment", "other_treasury", "desk_key", "bad_trade"];
