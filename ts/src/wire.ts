// The client protocol's messages, as docs/internals/encoding.md lists them.
import { bool, fixed, list, mapped, option, struct, text, u16, u32, u64, u8, union, type Codec, type Of } from "./codec.js";
import { check } from "./errors.js";
import * as f from "./format.js";
import type { Key } from "./keys.js";
import { Handovers } from "./seats.js";
import { Token } from "./token.js";

export const Hello = struct({ version: u8, network: f.Hash, token: option(Token), peer: bool });

/** The version of the clients' protocol that this library speaks. */
export const version = 5;

/** How long an operator may hold the first `await` for an answer. */
export const awaitMs = 1000;

/** How many of those it answers for one mailbox at once. */
export const maxAwaiting = 128;

/** How long it may hold a `fetch` that waits. */
export const fetchWaitMs = 5000;

/** Returns how long an operator may hold a request until something arrives. A late answer is awaited for longer, so that waiting costs little. */
export function heldMs(request: Request): number {
  if (request.type === "await") return Math.min(Math.max(request.waitedMs, awaitMs), fetchWaitMs);
  return request.type === "fetch" && request.wait ? fetchWaitMs : 0;
}

const Cursor = struct({ session: u64, next: u64, end: u64 });

/** The flag of a `send` whose sender waits for the answer of a teller. */
export const awaitedFlag = 2;

/** The flags of an `askStanding`. Those with bit 2 ask about a second address. */
export const standingFlags = { fresh: 1, isBlocked: 6, isBank: 7, isTeller: 32 };
const StandingQuestion: Codec<{ flags: number; about?: Uint8Array }> = {
  write(out, { flags, about }) {
    u8.write(out, flags);
    if (about) f.Address.write(out, about);
  },
  read(input) {
    const flags = u8.read(input);
    return flags & 2 ? { flags, about: f.Address.read(input) } : { flags };
  },
};

const FlaggedPage = struct({ runs: list(f.Run, 4096), cursor: Cursor, flags: u8, number: u64 });

/**
 * `crowded` says that an output has lately waited for room in the mailbox. `recovered` is as in a standing. `mixed` is for tellers.
 * `skipped` has a bit for each of the fetch's marks whose note is in the mailbox, and is left out.
 */
const Page: Codec<
  Omit<Of<typeof FlaggedPage>, "flags"> & { more: boolean; crowded?: boolean; mixed?: boolean; recovered?: bigint; skipped?: bigint }
> = {
  write(out, page) {
    FlaggedPage.write(out, {
      ...page,
      flags: Number(page.more) + (page.crowded ? 2 : 0) + (page.recovered ? 4 : 0) + (page.skipped ? 8 : 0) + (page.mixed ? 16 : 0),
    });
    if (page.recovered) u64.write(out, page.recovered);
    if (page.skipped) u64.write(out, page.skipped);
  },
  read(input) {
    const { flags, ...page } = FlaggedPage.read(input);
    const [recovered, skipped] = [4, 8].map((flag) => (flags & flag ? u64.read(input) : undefined));
    check(flags < 32 && recovered !== 0n && skipped !== 0n, "malformed", "a page has an unknown flag, or a number of 0");
    const more = (flags & 1) > 0;
    return {
      ...page,
      more,
      ...((flags & 2) > 0 && { crowded: true }),
      ...((flags & 16) > 0 && { mixed: true }),
      ...(recovered && { recovered }),
      ...(skipped && { skipped }),
    };
  },
};

/** The most notes that a fetch can name. Each is marked by the last 8 bytes of its id. */
export const maxSeen = 64;
const Seen = struct({ number: u64, marks: list(fixed(8), maxSeen) });
const FlaggedFetch = struct({ cursor: Cursor, maxBytes: u32, flags: u8 });
const Fetch: Codec<Omit<Of<typeof FlaggedFetch>, "flags"> & { wait: boolean; seen?: Of<typeof Seen> }> = {
  write(out, fetch) {
    FlaggedFetch.write(out, { ...fetch, flags: Number(fetch.wait) + (fetch.seen ? 2 : 0) });
    if (fetch.seen) Seen.write(out, fetch.seen);
  },
  read(input) {
    const { flags, ...fetch } = FlaggedFetch.read(input);
    check(flags < 4, "malformed", "a fetch has an unknown flag");
    return { ...fetch, wait: (flags & 1) > 0, ...((flags & 2) > 0 && { seen: Seen.read(input) }) };
  },
};

const Flagged = struct({ account: f.Hash, flags: u16, leaving: option(struct({ heir: option(f.Address) })) });

/** `recovered` is the Unix millisecond of the operators' last recovery from too many old disks. */
const Dated: Codec<Of<typeof Flagged> & { recovered?: bigint }> = {
  write(out, standing) {
    Flagged.write(out, standing);
    if (standing.recovered) u64.write(out, standing.recovered);
  },
  read(input) {
    const standing = Flagged.read(input);
    return standing.flags & 256 ? { ...standing, recovered: u64.read(input) } : standing;
  },
};

const Standing = mapped(
  Dated,
  ({ flags, ...standing }) => ({
    ...standing,
    closed: (flags & 1) > 0,
    ...((flags & 16) > 0 && { bank: true }),
    ...((flags & 128) > 0 && { wasBank: true }),
    ...((flags & 32) > 0 && { blocked: true }),
    ...((flags & 512) > 0 && { teller: true }),
    ...((flags & 1024) > 0 && { begun: true }),
    ...((flags & 2048) > 0 && { fences: true }),
  }),
  ({ closed, bank, wasBank, blocked, teller, begun, fences, ...standing }) => ({
    ...standing,
    flags:
      Number(closed) +
      (bank ? 16 : 0) +
      (wasBank ? 128 : 0) +
      (blocked ? 32 : 0) +
      (standing.recovered ? 256 : 0) +
      (teller ? 512 : 0) +
      (begun ? 1024 : 0) +
      (fences ? 2048 : 0),
  }),
);

const Request = union({
  ping: struct({}),
  send: struct({ notes: list(f.Note, 4096), flags: u8 }),
  fetch: Fetch,
  claim: struct({ claim: f.Claim, control: bool }),
  submit: struct({ claim: f.Claim, transition: f.Transition, control: bool, heeds: bool, recovered: u64 }),
  readChain: struct({ partition: f.Address, from: u64, changes: bool }),
  readRoot: struct({ account: f.Account }),
  lookup: struct({ mailbox: f.Address, note: f.NoteID }),
  status: struct({}),
  readKept: struct({}), // A wallet never asks for this. It keeps the tags in step.
  follow: struct({ redirects: bool }),
  askStanding: struct({ mailbox: f.Address, question: StandingQuestion }),
  search: struct({ address: f.Address, note: f.NoteID, number: u64 }),
  await: struct({ mailbox: f.Address, ticket: fixed(4), waitedMs: u16 }),
  askStamp: struct({ mailbox: f.Address, cursor: Cursor }),
});
/** One that needs a key is made with the wallet's own, unless it names a `signer`. */
export type Request = Of<typeof Request> & { signer?: Key };
export const Requests = list(struct({ id: u64, key: option(f.Credential), body: Request }), 4096);

const AnyProblem = struct({ reason: u8, detail: text(4096), notes: f.NoteIDs, claim: f.Claim });

/** Only an overloaded operator names a wait. */
const ProblemReply: Codec<Of<typeof AnyProblem> & { waitMs: number }> = {
  write(out, problem) {
    AnyProblem.write(out, problem);
    if (problem.reason === Reason.overloaded) u32.write(out, problem.waitMs);
  },
  read(input) {
    const problem = AnyProblem.read(input);
    return { ...problem, waitMs: problem.reason === Reason.overloaded ? u32.read(input) : 0 };
  },
};

/** The id of a `follow` that asks for grants too. */
export const followGrants = 2n ** 64n - 1n;

const Reply = union({
  welcome: struct({ challenge: f.Challenge, time: u64 }),
  problem: ProblemReply,
  pong: struct({ voting: bool, time: u64 }),
  receipts: struct({ proof: f.Proof, notes: list(struct({ id: f.NoteID, path: f.Path }), 4096) }),
  page: Page,
  claimed: struct({ head: f.Stretch, account: option(f.Account), recovered: u64 }),
  stretch: f.Stretch,
  history: struct({ stretch: f.Stretch, changes: list(f.Change, 1024), head: u64, account: option(f.Account) }),
  root: f.Root,
  fate: struct({ consumed: bool }),
  health: struct({ nodes: u32, shards: u32, lag: u64, deepest: u64, rootAge: u64, diskFull: bool }),
  // A wallet asks for neither of the next two. They keep the tags in step.
  redirect: struct({}),
  keptPage: struct({}),
  handovers: struct({ handovers: Handovers }),
  standing: Standing,
  grant: struct({
    windows: struct({ notes: u32, read: u32 }),
    queuedMs: struct({ notes: u16, read: u16, chain: u16 }),
    diskMs: u16,
    peersMs: u16,
    gatherMs: u16,
  }),
  found: struct({ consumed: bool, held: bool }),
  unused: struct({}),
  stamped: struct({ paid: list(struct({ number: u64, time: u64 }), 4096), cursor: Cursor, more: bool }),
  clock: struct({ time: u64 }),
});
export type Reply = Of<typeof Reply>;
export type ReplyOf<T extends Reply["type"]> = Extract<Reply, { type: T }>;
export const Replies = list(struct({ id: u64, body: Reply }), 4096);

/** The reasons of a problem that a client treats specially. */
export const Reason = {
  inDoubt: 1,
  overloaded: 4,
  rateLimited: 5,
  mailboxFull: 6,
  diskFull: 7,
  invalid: 8,
  denied: 9,
  fenced: 10,
  gap: 11,
  spent: 12,
  unknownNote: 13,
  recipientFull: 14,
  closed: 15,
  behind: 17,
} as const;

/** An operator's answer that a request failed. */
export class Problem extends Error {
  override name = "Problem";
  readonly reason: number;
  readonly claim: f.Claim;
  readonly notes: Uint8Array[];
  /** How long an overloaded operator asks to be left alone, or 0 if it does not say. */
  readonly retryAfterMs: number;

  constructor(reply: ReplyOf<"problem">) {
    super(reply.detail);
    this.reason = reply.reason;
    this.claim = reply.claim;
    this.notes = reply.notes;
    this.retryAfterMs = reply.waitMs;
  }

  /** The operator is up, and asks for time. */
  get busy(): boolean {
    return this.reason === Reason.overloaded || this.reason === Reason.rateLimited;
  }
}
