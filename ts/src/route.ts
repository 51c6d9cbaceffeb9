// How an output relates to other notes, as "Routes" in docs/sealing.md describes.
import { option, struct, u16, u64, type Of } from "./codec.js";
import { Address, NoteID } from "./format.js";

/** Names one output of a committed transition. */
const Origin = struct({ partition: Address, number: u64, index: u16, note: NoteID });
export type Origin = Of<typeof Origin>;

export const Route = struct({ returns: option(Origin), passTo: option(Address), for: option(Origin), whole: u64 });
export type Route = Of<typeof Route>;

/** The route of a plain note. */
export const noRoute: Route = { returns: undefined, passTo: undefined, for: undefined, whole: 0n };

export const isPlain = (route: Route): boolean => !route.returns && !route.passTo && !route.for && route.whole === 0n;
