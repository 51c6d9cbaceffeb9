// The typed notes of docs/internals/slips.md.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bool, bytes, encode, fixed, list, mapped, maxU64, struct, u16, u64, u8, union, where, type Codec, type Of } from "../codec.js";
import { check } from "../errors.js";
import { Address, Hash, NoteID } from "../format.js";
import { Custody, usable, type Key } from "../keys.js";
import { Balances } from "../ledger.js";
import { maxMemo } from "../seal.js";
import { Asset, hasAmount, hasAsset, kindOfGuard, readGuard, Ref, writeGuard, type Guard } from "./fields.js";
import { dealTerms, List, maxOffers, Offer, Take, Trade, type Deal } from "./trades.js";

export const events = {
  stated: 0,
  paid: 1,
  refused: 2,
  credited: 3,
  returned: 4,
  takenBack: 5,
  notRecalled: 6,
  swept: 7,
  traded: 8,
  offered: 9,
  sold: 10,
  released: 11,
  settled: 12,
} as const;

const verdicts: number[] = [events.paid, events.refused, events.traded, events.offered];

const Half = fixed(16);
const Enclosure = bytes(maxMemo + 128);
const Desks = list(Address, 1024);

export const Sum = mapped(
  struct({ low: u64, high: u64 }),
  ({ low, high }) => (high << 64n) | low,
  (sum) => ({ low: sum & maxU64, high: sum >> 64n }),
);

const held = (limit: number) =>
  where(Balances, (all) => all.size <= limit && [...all].every(([asset, amount]) => hasAmount({ asset, amount })));

export const Payment = where(struct({ payer: Address, payee: Address, ref: Ref, asset: Asset, amount: u64 }), hasAsset);
export type Payment = Of<typeof Payment>;
export const maxWords = 200;
export const Why = struct({ reason: u8, words: bytes(maxWords) });
export type Why = Of<typeof Why>;
export const why = (reason: number): Why => ({ reason, words: new Uint8Array() });
const Reasoned = where(Why, (why) => why.reason > 0);

const orderTerms = { payee: Address, asset: Asset, amount: u64, enclosure: Enclosure };
const OrderHead = where(struct({ ref: Ref, deadline: u64, ...orderTerms }), hasAmount);
export type Order = Of<typeof OrderHead> & { answerTo?: Uint8Array | undefined; guard?: Guard | undefined };

const Order: Codec<Order> = {
  write(out, order) {
    OrderHead.write(out, order);
    u8.write(out, (order.answerTo ? 1 : 0) + 2 * kindOfGuard(order.guard));
    if (order.answerTo) Address.write(out, order.answerTo);
    writeGuard(out, order.guard);
  },
  read(input) {
    const [head, flags] = [OrderHead.read(input), u8.read(input)];
    return { ...head, answerTo: flags & 1 ? Address.read(input) : undefined, guard: readGuard(input, flags >> 1) };
  },
};

/** Tells a repeat from another order or deal with its ref. */
export const termsOf = (order: Order | Deal): Uint8Array =>
  sha256("payee" in order ? encode(struct(orderTerms), order) : dealTerms(order)).slice(0, 8);

const AdviceHead = struct({ number: u64, open: bool, balances: held(256), event: u8, entry: u64, repeat: u64, ref: Ref });
const Moved = struct({ partial: bool, party: Address, asset: Asset, amount: Sum, why: Why, enclosure: Enclosure });
const Terms = fixed(8);

/**
 * The answer to an inquiry has `desks`, and any other has `moved`. A verdict has `terms` too, and a fill or a refused deal has its `trade`.
 * A repeat has the time of the `first` verdict, if the teller has a record of that.
 */
export type Advice = Omit<Of<typeof AdviceHead>, "repeat"> & {
  repeat: boolean;
  first?: bigint;
  desks?: Uint8Array[];
  moved?: Of<typeof Moved>;
  terms?: Uint8Array;
  trade?: Trade;
};

/** How `refused` is encoded if a trade follows. */
const refusedDeal = 64;

const Advice: Codec<Advice> = {
  write(out, advice) {
    const event = advice.event === events.refused && advice.trade ? refusedDeal : advice.event;
    AdviceHead.write(out, { ...advice, event, repeat: advice.repeat ? (advice.first ?? 1n) : 0n });
    if (advice.desks) Desks.write(out, advice.desks);
    if (advice.moved) Moved.write(out, advice.moved);
    if (advice.terms) Terms.write(out, advice.terms);
    if (advice.trade) Trade.write(out, advice.trade);
  },
  read(input) {
    const { repeat, ...rest } = AdviceHead.read(input);
    const event = rest.event === refusedDeal ? events.refused : rest.event;
    const head = { ...rest, event, repeat: repeat > 0n, ...(repeat > 1n && { first: repeat }) };
    check(
      head.event <= events.settled && head.entry <= head.number,
      "malformed",
      "an advice has an unknown event, or tells of a later one",
    );
    if (head.event === events.stated) return { ...head, desks: Desks.read(input) };
    const moved = Moved.read(input);
    check(hasAsset(moved) && (moved.amount <= maxU64 || head.event === events.swept), "malformed", "an advice has a bad amount");
    const told = verdicts.includes(head.event) ? { ...head, moved, terms: Terms.read(input) } : { ...head, moved };
    return [events.traded, events.sold, refusedDeal].includes(rest.event) ? { ...told, trade: Trade.read(input) } : told;
  },
};

const ReturnHead = struct({ treasury: Hash, by: Address, payment: where(Payment, hasAmount), why: Why });
const Traded = struct({ why: Reasoned, trade: Trade });

/** Only a desk gets one with a `trade`. An empty reason says that this follows. */
const Return: Codec<Of<typeof ReturnHead> & { trade?: Trade }> = {
  write(out, { trade, ...head }) {
    ReturnHead.write(out, trade ? { ...head, why: why(0) } : head);
    if (trade) Traded.write(out, { why: head.why, trade });
  },
  read(input) {
    const head = ReturnHead.read(input);
    if (head.why.reason > 0) return head;
    check(head.why.words.length === 0, "malformed", "a return has no reason");
    return { ...head, ...Traded.read(input) };
  },
};

const recall = { payer: Address, payee: Address, ref: Ref };
const Holding = where(struct({ owner: Half, asset: Asset, amount: Sum }), hasAmount);

const Controls = { version: u64, frozen: bool, limits: list(struct({ asset: bytes(32), payment: u64, day: u64 }), 64) };
const control = { ref: Ref, wallet: Address, ...Controls, tag: Hash };

/** The slip in a mandate keeps its tag. No mandate holds another. */
const mandated: string[] = ["order", "inquiry", "recall", "question", "offer", "take", "cancel", "look", "check"];
const Mandated: Codec<{ type: string }> = {
  write: (out, slip) => Slip.write(out, slip as Slip),
  read(input) {
    const slip = Slip.read(input);
    check(mandated.includes(slip.type), "malformed", "a mandate holds a slip of the wrong kind");
    return slip;
  },
};

const Transfer = where(
  struct({ payment: Payment, memo: bytes(maxMemo), enclosure: Enclosure }),
  (t) => !t.memo.length || !t.enclosure.length,
);

export const Slip = union({
  order: Order,
  inquiry: struct({ ref: Ref, desks: Desks }),
  transfer: Transfer,
  return: Return,
  advice: Advice,
  recall: struct(recall),
  denial: where(struct({ ...recall, reason: u8 }), (denial) => denial.reason > 0),
  declined: where(struct({ note: NoteID, asset: Asset, amount: u64, why: Reasoned }), hasAmount),
  sweep: struct({ debts: list(Holding, 50), total: u64 }),
  estate: struct({
    balances: held(400),
    debts: list(Holding, 400),
    suspense: list(Holding, 400),
    payouts: list(struct({ key: bytes(127), sum: Sum }), 400),
    keys: list(struct({ desk: Address, key: Hash }), 400),
    records: list(struct({ key: bytes(128), value: bytes(1 << 20) }), 400),
    version: u64,
  }),
  question: struct({ ...recall, asked: Ref }),
  control: struct(control),
  offer: Offer,
  take: Take,
  list: List,
  cancel: struct({ ref: Ref, offer: Ref }),
  look: struct({ ref: Ref, maker: Address }),
  offers: struct({ ref: Ref, offers: list(Offer, maxOffers) }),
  mandate: struct({ wallet: Address, custody: Custody, slip: Mandated }),
  check: struct({ ref: Ref }),
  staffControl: struct({ name: bytes(64), until: u64, ...control }),
  report: struct({ ref: Ref, reason: u8, ...Controls, protected: bool, generation: u16 }),
  deposit: where(Transfer, ({ payment }) => hasAmount(payment)),
  settlement: struct({ payment: where(Payment, hasAmount) }),
  allowance: struct(control),
});
export type Slip = Of<typeof Slip>;
export type SlipOf<T extends Slip["type"]> = Extract<Slip, { type: T }>;

/** Returns a direct slip as a key sends it. A first key names its recovery key only where that costs no payment anything. */
export function slipFrom({ wallet, tie }: Key, slip: Slip): Slip {
  const names = tie && (tie.first !== undefined || slip.type === "inquiry" || slip.type === "check");
  return names ? { type: "mandate", wallet, custody: tie.custody, slip } : slip;
}

/** Reports whether a slip is the verdict on an order. The ref alone does not tell, since another device may have used it for another payment. */
export const answers = (slip: Slip, order: Order | Deal): boolean =>
  slip.type === "advice" && slip.terms !== undefined && equalBytes(slip.ref, order.ref) && equalBytes(slip.terms, termsOf(order));

/** The addresses that a slip's recipient may have to seal a note to. */
function named(slip: Slip): Uint8Array[] {
  switch (slip.type) {
    case "order":
      return [slip.payee];
    case "transfer":
    case "deposit":
      return [slip.payment.payer, slip.payment.payee];
    case "return":
      return [slip.payment.payer];
    case "advice":
      return slip.event === events.credited && !slip.open && slip.moved ? [slip.moved.party] : [];
    case "recall":
    case "question":
      return [slip.payer, slip.payee];
    case "denial":
      return [slip.payer];
    case "mandate":
      return [...named(slip.slip as Slip), slip.wallet];
    default:
      return [];
  }
}

const inEither: Slip["type"][] = ["recall", "offer", "take"];
const onlyDirect: Slip["type"][] = [
  "order",
  "inquiry",
  "question",
  "control",
  "cancel",
  "look",
  "mandate",
  "check",
  "staffControl",
  "allowance",
];

/** Reports whether an output, or else a direct note, may hold a slip. Only an output carries value. */
export const fits = (slip: Slip, output: boolean): boolean =>
  (inEither.includes(slip.type) || output !== onlyDirect.includes(slip.type)) && named(slip).every(usable);
