// The slips of trades, from docs/internals/slips.md.
import { concatBytes } from "@noble/hashes/utils.js";
import { bool, encode, fixed, fromText, list, maxU64, struct, u64, u8, where, type Codec, type Of } from "../codec.js";
import { check } from "../errors.js";
import { Address } from "../format.js";
import { Asset, hasAmount, hasAsset, kindOfGuard, readGuard, Ref, writeGuard, type Guard } from "./fields.js";

/** How many a desk may have open. */
export const maxOffers = 64;

/** Who may take an offer, and how. A wallet's order may have a `guard` there, which is no part of its terms. */
const Access: Codec<{ taker: Uint8Array | undefined; whole: boolean; guard?: Guard | undefined }> = {
  write(out, { taker, whole, guard }) {
    u8.write(out, (taker ? 1 : 0) + (whole ? 2 : 0) + 4 * kindOfGuard(guard));
    if (taker) Address.write(out, taker);
    writeGuard(out, guard);
  },
  read(input) {
    const flags = u8.read(input);
    const taker = flags & 1 ? Address.read(input) : undefined;
    check(taker?.some(Boolean) ?? true, "malformed", "an offer has a taker of zeros");
    const guard = readGuard(input, flags >> 2);
    return { taker, whole: (flags & 2) > 0, ...(guard && { guard }) };
  },
};

const TakesGuard: Codec<Guard | undefined> = {
  write(out, guard) {
    u8.write(out, kindOfGuard(guard));
    writeGuard(out, guard);
  },
  read: (input) => readGuard(input, u8.read(input)),
};

const offerTerms = { asset: Asset, amount: u64, for: Asset, want: u64, give: u64, access: Access };
export const Offer = where(
  struct({ ref: Ref, until: u64, ...offerTerms }),
  (offer) => hasAmount(offer) && hasAmount({ asset: offer.for, amount: offer.want }) && offer.give > 0n && offer.asset !== offer.for,
);

const takeTerms = { maker: Address, offer: Ref, asset: Asset, amount: u64, for: Asset, least: u64 };
export const Take = where(
  struct({ ref: Ref, deadline: u64, ...takeTerms, guard: TakesGuard }),
  (take) => hasAmount(take) && hasAmount({ asset: take.for, amount: take.least }),
);

export type Deal = ({ type: "offer" } & Of<typeof Offer>) | ({ type: "take" } & Of<typeof Take>);

export const withGuard = (deal: Deal, guard: Guard | undefined): Deal =>
  deal.type === "take" ? { ...deal, guard } : { ...deal, access: { ...deal.access, guard } };

/** Returns what a deal's digest covers, which is the same in each try. */
export const dealTerms = (deal: Deal): Uint8Array =>
  concatBytes(
    fromText(`noterelay ${deal.type}`),
    deal.type === "offer"
      ? encode(struct(offerTerms), { ...deal, access: { ...deal.access, guard: undefined } })
      : encode(struct(takeTerms), deal),
  );

/** A desk's prices. Each expiry is so much `later` than the one before it. */
export const List = where(
  struct({ quotes: list(struct({ offer: fixed(4), want: u64, later: u64 }), maxOffers) }),
  ({ quotes }) => quotes.every(({ want }) => want > 0n) && quotes.reduce((until, { later }) => until + later, 0n) <= maxU64,
);

/** The other party's side of a fill. */
export const Trade = where(struct({ taker: bool, ref: Ref, asset: Asset, amount: u64 }), hasAsset);
export type Trade = Of<typeof Trade>;

/** Returns what both parties call a trade. The take's ref is in hexadecimal. */
export const tradeID = (taker: string, take: string): string => `${taker}.${take}`;
