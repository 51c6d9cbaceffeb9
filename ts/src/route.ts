// How an output relates to other notes, as "Routes" in docs/internals/encoding.md describes.
import { option, struct, u16, u64, u8, type Codec, type Of } from "./codec.js";
import { check } from "./errors.js";
import { Address, NoteID, Signature } from "./format.js";

/** Names one output of a committed transition. */
const Origin = struct({ partition: Address, number: u64, index: u16, note: NoteID });
export type Origin = Of<typeof Origin>;

const Onward = struct({ passTo: option(Address), for: option(Origin), whole: u64 });

/** A desk's key that came from a recovery adds this to its direct notes. */
const Countersignature = struct({ signer: Address, signature: Signature });

/** A payout is money that has left a treasury, so no desk owes it. */
export type Route = Of<typeof Onward> & { returns: Origin | undefined; payout?: true; countersignature?: Of<typeof Countersignature> };

// The bits of a route's first byte. The bit of 4 marks a note that only a desk can take.
const hasReturns = 1;
const isPayout = 2;
const isCountersigned = 8;

export const Route: Codec<Route> = {
  write(out, route) {
    u8.write(out, (route.returns ? hasReturns : 0) | (route.payout ? isPayout : 0) | (route.countersignature ? isCountersigned : 0));
    if (route.returns) Origin.write(out, route.returns);
    Onward.write(out, route);
    if (route.countersignature) Countersignature.write(out, route.countersignature);
  },
  read(input) {
    const flags = u8.read(input);
    check((flags & ~(hasReturns | isPayout | isCountersigned)) === 0, "malformed", "a route has an unknown flag");
    const returns = flags & hasReturns ? Origin.read(input) : undefined;
    const route: Route = { returns, ...Onward.read(input), ...(flags & isPayout ? { payout: true } : {}) };
    return flags & isCountersigned ? { ...route, countersignature: Countersignature.read(input) } : route;
  },
};

/** The route of a plain note. */
export const noRoute: Route = { returns: undefined, passTo: undefined, for: undefined, whole: 0n };

export const isPlain = (route: Route): boolean => !route.returns && !route.passTo && !route.for && route.whole === 0n && !route.payout;
