// How an output relates to other notes, as "Routes" in docs/encoding.md describes.
import { option, struct, u16, u64, u8, type Codec, type Of } from "./codec.js";
import { check } from "./errors.js";
import { Address, NoteID } from "./format.js";

/** Names one output of a committed transition. */
const Origin = struct({ partition: Address, number: u64, index: u16, note: NoteID });
export type Origin = Of<typeof Origin>;

const Onward = struct({ passTo: option(Address), for: option(Origin), whole: u64 });

/** A payout is money that has left a treasury, so no desk owes it. */
export type Route = Of<typeof Onward> & { returns: Origin | undefined; payout?: true };

// The bits of a route's first byte. The next marks a note that only a desk can take.
const hasReturns = 1;
const isPayout = 2;

export const Route: Codec<Route> = {
  write(out, route) {
    u8.write(out, (route.returns ? hasReturns : 0) | (route.payout ? isPayout : 0));
    if (route.returns) Origin.write(out, route.returns);
    Onward.write(out, route);
  },
  read(input) {
    const flags = u8.read(input);
    check(flags <= (hasReturns | isPayout), "malformed", "a route has an unknown flag");
    const returns = flags & hasReturns ? Origin.read(input) : undefined;
    return { returns, ...Onward.read(input), ...(flags & isPayout ? { payout: true } : {}) };
  },
};

/** The route of a plain note. */
export const noRoute: Route = { returns: undefined, passTo: undefined, for: undefined, whole: 0n };

export const isPlain = (route: Route): boolean => !route.returns && !route.passTo && !route.for && route.whole === 0n && !route.payout;
