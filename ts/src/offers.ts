// An offer's link, and the terms of a wallet's offer or take. It does no I/O.
//
// A link has no signature, and its price may be old. The take names both assets and the least that it gets, and the teller holds it to those.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { decode, encode, maxU64, struct, type Of } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Address, Hash } from "./format.js";
import { formatAddress, parseAddress, usable } from "./keys.js";
import { validAsset } from "./seal.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { Offer as OfferSlip, type Deal } from "./slips/trades.js";
import { fragmentOf, maxLink } from "./till.js";

export const maxOfferLifeMs = 7 * 24 * 3600_000;
/** How long after a try a teller still fills a take. */
const takeLifeMs = 60_000;

/** It gives an `amount` of one `asset` for `want` of the asset `for`, or any part of that at the same price. */
export interface Offer {
  asset: string;
  amount: bigint;
  for: string;
  want: bigint;
  /** From when it is sent, up to seven days. */
  lifeMs: number;
  /** The only desk that may take it. */
  taker?: string | undefined;
  /** No part of it can be taken. */
  whole?: boolean | undefined;
  /** The default is the network's first treasury with tellers. */
  treasury?: string | undefined;
}

/** An offer as it was. It sells `give` of `asset` for `want` of `for`, and `amount` is the most that one take could get. */
export interface OfferLink extends Pick<Offer, "asset" | "amount" | "for" | "want" | "taker"> {
  /** The text that `parseOffer` reads. */
  link: string;
  treasury: string;
  maker: string;
  /** The maker's name for it, in hexadecimal. */
  ref: string;
  give: bigint;
  whole: boolean;
  /** When it expires, in Unix milliseconds. */
  until: number;
}

/** It pays at most an `amount` of the asset that an offer wants: only what the whole units that it gets cost. */
export interface Take {
  offer: OfferLink;
  amount: bigint;
  /** The least that it must get. The default is what the offer's price gives, so only a better price can change it. */
  least?: bigint | undefined;
}

export const Link = struct({ treasury: Hash, maker: Address, offer: OfferSlip });
type Link = Of<typeof Link>;

const prefix = "nroffer1.";
const checkBytes = 4;
const noLink = "this is not the link of an offer, or not all of one: copy the whole link again";

function formatLink(link: Link): string {
  const body = encode(Link, link);
  return prefix + base64urlnopad.encode(concatBytes(body, sha256(body).subarray(0, checkBytes)));
}

export function readLink(text: string): Link {
  check(typeof text === "string" && text.length <= maxLink, "malformed", noLink);
  const fragment = fragmentOf(text);
  const link = rejectAs("malformed", noLink, () =>
    decode(Link, base64urlnopad.decode(fragment.slice(prefix.length)).slice(0, -checkBytes)),
  );
  check(formatLink(link) === fragment && usable(link.maker), "malformed", noLink);
  return link;
}

export function describeLink(link: Link): OfferLink {
  const { ref, until, asset, amount, want, give, access } = link.offer;
  const names = { link: formatLink(link), treasury: bytesToHex(link.treasury), maker: formatAddress(link.maker), ref: bytesToHex(ref) };
  const taker = access.taker && formatAddress(access.taker);
  return { ...names, asset, amount, for: link.offer.for, want, give, until: Number(until), whole: access.whole, ...(taker && { taker }) };
}

/** Reports a text that is meant for an offer's link, whole or not. */
export const isOffer = (text: string): boolean => text.includes(prefix);

/** Reads an offer's link, bare or in a page's address. Only the teller knows whether the offer is there. */
export const parseOffer = (text: string): OfferLink => describeLink(readLink(text));

/** Returns what an amount buys at an offer's price, rounded down. */
export const buys = ({ give, want }: Pick<OfferLink, "give" | "want">, paid: bigint): bigint => (paid * give) / want;

const isAmount = (amount: unknown) => typeof amount === "bigint" && amount > 0n && amount <= maxU64;
const isAsset = (asset: unknown) => typeof asset === "string" && asset.length <= 32 && validAsset(asset, 1n);

function checkAssets(deal: { asset: string; for: string }): void {
  check(isAsset(deal.asset) && isAsset(deal.for), "bad_trade", "an asset's name is 1 to 32 printable ASCII characters, with no spaces");
  check(deal.asset !== deal.for, "bad_trade", `an offer gives one asset for another, and both are ${deal.asset}`);
}

/** Returns an offer as a slip with no ref, and with its life in place of its expiry. It rejects one that no teller would take. */
export function offerTerms(offer: Offer): Deal {
  check(typeof offer === "object" && offer !== null, "bad_trade", "an offer is an object");
  const { asset, amount, want, lifeMs, taker, whole = false } = offer;
  checkAssets(offer);
  check(
    isAmount(amount) && isAmount(want),
    "bad_trade",
    "an offer gives an amount above 0, for an amount above 0, each a bigint of 64 bits",
  );
  const lasts = typeof lifeMs === "number" && lifeMs >= 1 && lifeMs <= maxOfferLifeMs;
  check(lasts, "bad_trade", `an offer lasts from a millisecond to 7 days, and its lifeMs is ${lifeMs}`);
  check(typeof whole === "boolean", "bad_trade", "an offer's `whole` is true or false");
  const access = { taker: taker === undefined ? undefined : parseAddress(taker), whole };
  return {
    type: "offer",
    ref: new Uint8Array(16),
    until: BigInt(Math.floor(lifeMs)),
    asset,
    amount,
    for: offer.for,
    want,
    give: amount,
    access,
  };
}

/** Is the same for a take, which has no deadline yet. */
export function takeTerms(take: Take): Deal {
  const { offer, amount, least } = take ?? {};
  check(
    /^[0-9a-f]{32}$/.test(offer?.ref) && isAmount(offer.give) && isAmount(offer.want),
    "bad_trade",
    "a take needs an offer, from `offers` or `parseOffer`",
  );
  checkAssets(offer);
  check(isAmount(amount), "bad_trade", "a take pays an amount above 0, which is a bigint of 64 bits");
  const isAtPrice = least === undefined || least === 0n;
  check(isAtPrice || isAmount(least), "bad_trade", "a take's `least` is a bigint of 64 bits");
  const gets = isAtPrice ? buys(offer, amount) : least;
  check(gets > 0n, "bad_trade", `${amount} ${offer.for} buys less than 1 ${offer.asset} at the offer's price`);
  check(gets <= maxU64, "bad_trade", reasonText(reasons.overOffer));
  const names = { ref: new Uint8Array(16), maker: parseAddress(offer.maker), offer: hexToBytes(offer.ref) };
  return { type: "take", ...names, deadline: 0n, asset: offer.for, amount, for: offer.asset, least: gets, guard: undefined };
}

/** Returns the try of a deal that is sent at some time. One that is sent at 0 has long expired. */
export const dealAt = (terms: Deal, ref: Uint8Array, now: number): Deal =>
  terms.type === "take" ? { ...terms, ref, deadline: BigInt(now + takeLifeMs) } : { ...terms, ref, until: BigInt(now) + terms.until };

/** Returns a deal's other party, if it names one. */
export const partyTo = (deal: Deal): Uint8Array | undefined => (deal.type === "take" ? deal.maker : deal.access.taker);
