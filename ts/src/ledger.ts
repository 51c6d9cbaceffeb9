// A partition's balances, and the transitions that change them, as docs/internals/encoding.md describes.
import { gcm } from "@noble/ciphers/aes.js";
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import {
  bool,
  bytes,
  decode,
  encode,
  fixed,
  fromText,
  list,
  mapped,
  maxU64,
  rest,
  struct,
  text,
  trailing,
  u64,
  u8,
  type Of,
} from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Change, NoteID, NoteIDs, zeroHash, type Header, type Transition } from "./format.js";
import type { Key } from "./keys.js";
import type { Network } from "./network.js";
import { hashOf } from "./proof.js";

const maxAssets = 17408;
/** How many assets a wallet that credits anyone lets strangers fill. The rest is for those whom it names. */
export const maxOpenAssets = 16384;
const saltBytes = 16;

/** Amounts by asset, in each one's smallest unit. */
export type Balances = Map<string, bigint>;

export const Balances = mapped(
  list(struct({ asset: text(32), low: u64, high: u64 }), maxAssets),
  (entries): Balances => {
    const ascending = entries.slice(1).every((entry, i) => (entries[i]?.asset ?? "") < entry.asset);
    check(ascending, "malformed", "balances are out of order");
    return new Map(entries.map(({ asset, low, high }) => [asset, (high << 64n) | low]));
  },
  (balances) =>
    [...balances].sort(([a], [b]) => (a < b ? -1 : 1)).map(([asset, amount]) => ({ asset, low: amount & maxU64, high: amount >> 64n })),
);

/** Records that an idempotency key was paid, by the starts of its digest and the payment's. */
const Payout = struct({ key: fixed(16), terms: fixed(16), note: NoteID });
export type Payout = Of<typeof Payout>;
/** A payout with no note records that its id was refused. It has zeros there, but for the reason's number in the last byte. */
export const isPaid = ({ note }: Payout): boolean => note.subarray(0, -1).some((byte) => byte !== 0);
const Payouts = list(Payout, 1024);

/** Sets a record of the register, or with an empty value deletes it. */
const Edit = struct({ key: bytes(128), value: bytes(2 ** 20) });
export type Edit = Of<typeof Edit>;

// Only a desk, or a chain that has its notes kept, lists those that it did not credit.
const Uncredited = struct({ reason: bytes(200), returned: bool, places: list(u64, 8192) });
const RegisterPart = struct({ payouts: Payouts, edits: list(Edit, 2 ** 20), uncredited: list(Uncredited, 8192) });
const RecordPart = struct({ registered: bool, movements: bytes(2 ** 20) });

/** What a transition keeps at the operators for later writers of its chain. */
export interface StateChange {
  /** All of them in a checkpoint, and otherwise those that changed. */
  balances: Balances;
  payouts: Payout[];
  /** Undefined while the chain has no register. */
  edits: Edit[] | undefined;
  /** The encoded record of what it moved. Earlier releases wrote none. */
  movements?: Uint8Array | undefined;
  /** Only written. It needs the register. */
  uncredited?: Of<typeof Uncredited>[];
}

const Plaintext = mapped(
  struct({ balances: Balances, alone: trailing(Payouts), register: trailing(RegisterPart), record: trailing(RecordPart) }),
  ({ balances, alone, register, record }): StateChange => {
    // A list of payouts that ends the change is never empty. So an empty one says that the register's part follows.
    check((alone?.length === 0) === (register !== undefined), "malformed", "a state change has none of its forms");
    check(record?.movements.length !== 0, "malformed", "an empty record of movements must be left out");
    const edits = record?.registered === false ? undefined : register?.edits;
    return { balances, payouts: register?.payouts ?? alone ?? [], edits, movements: record?.movements };
  },
  // A wallet's payout always comes with the register's part.
  ({ balances, payouts, edits, movements, uncredited = [] }) => {
    const register = (edits ?? movements) && { payouts, edits: edits ?? [], uncredited };
    return { balances, alone: register && [], register, record: movements && { registered: edits !== undefined, movements } };
  },
);

// A change may begin with a part that operators can read.
const publicPrefix = fromText("noterelay/public");
const WithPublicPart = struct({ prefix: fixed(16), fields: list(struct({ tag: u8, value: bytes(256) }), 16), encrypted: rest });
const keepTag = 1;
const snapshotTag = 7;

function split(change: Uint8Array): Omit<Of<typeof WithPublicPart>, "prefix"> {
  return equalBytes(change.subarray(0, saltBytes), publicPrefix) ? decode(WithPublicPart, change) : { fields: [], encrypted: change };
}

/** Returns the last snapshot of the register, as a change names it, or 0. */
function snapshotOf(change: Uint8Array): bigint {
  const field = split(change).fields.find(({ tag }) => tag === snapshotTag);
  return field ? decode(u64, field.value) : 0n;
}

function withPublicPart(keep: Uint8Array | undefined, snapshot: bigint, encrypted: Uint8Array): Uint8Array {
  const fields = keep ? [{ tag: keepTag, value: keep }] : [];
  if (snapshot > 0n) fields.push({ tag: snapshotTag, value: encode(u64, snapshot) });
  return fields.length > 0 ? encode(WithPublicPart, { prefix: publicPrefix, fields, encrypted }) : encrypted;
}

/** Adds to a balance in place, and reports whether there was room. */
export function credit(balances: Balances, asset: string, amount: bigint): boolean {
  if (amount === 0n) return true;
  const sum = (balances.get(asset) ?? 0n) + amount;
  const fits = sum < 2n ** 128n && (balances.has(asset) || balances.size < maxAssets);
  if (fits) balances.set(asset, sum);
  return fits;
}

// Each salt gives a key of its own, so the nonce can be zero.
const cipher = (net: Network, key: Key, salt: Uint8Array) => gcm(net.digest("change key", key.seed(), salt), new Uint8Array(12));

export const changeHash = (net: Network, change: Uint8Array) => net.digest("change", encode(Change, change));

function subRoot(net: Network, key: Key, header: Pick<Header, "number" | "changeHash">, balances: Balances): Uint8Array {
  const salt = net.digest("sub-root salt", key.seed(), header.changeHash);
  return net.digest("sub-root", key.address, encode(u64, header.number), salt, encode(Balances, balances));
}

/** A committed header, and its encrypted change. */
export interface Step {
  header: Header;
  change: Uint8Array;
}

/** Checks a change against its header, and decrypts it. */
export function openChange(net: Network, key: Key, { header, change }: Step): StateChange {
  const unreadable = `the state change of transition ${header.number} cannot be read`;
  check(equalBytes(changeHash(net, change), header.changeHash), "bad_change", unreadable);
  return rejectAs("bad_change", unreadable, () => {
    const { encrypted } = split(change);
    return decode(Plaintext, cipher(net, key, encrypted.subarray(0, saltBytes)).decrypt(encrypted.subarray(saltBytes)));
  });
}

/** Takes balances past one transition, in place. */
export function advance(balances: Balances, header: Header, change: StateChange): void {
  if (header.checkpoint === header.number) balances.clear();
  for (const [asset, amount] of change.balances) balances.set(asset, amount);
}

/** Returns the state after steps that start at a checkpoint, checked against the last one's sub-root. */
export function replay(net: Network, key: Key, steps: Step[]): Pick<Head, "balances" | "registered"> {
  const balances: Balances = new Map();
  let registered = false;
  for (const step of steps) {
    const change = openChange(net, key, step);
    advance(balances, step.header, change);
    registered = change.edits !== undefined;
  }
  const last = steps.at(-1)?.header;
  check(!last || equalBytes(subRoot(net, key, last, balances), last.subRoot), "wrong_sub_root", "the balances do not match their sub-root");
  return { balances, registered };
}

/** Returns the head that the last of some steps makes. They must start at its checkpoint. */
export function headOf(net: Network, key: Key, steps: Step[]): Head {
  const last = steps.at(-1);
  if (!last) return emptyHead();
  const { header, change } = last;
  const state = replay(net, key, steps);
  const keep = split(change).fields.find(({ tag }) => tag === keepTag);
  return {
    number: header.number,
    hash: hashOf(net, header),
    bound: !equalBytes(header.account, zeroHash),
    snapshot: snapshotOf(change),
    checkpoint: header.checkpoint,
    ...(keep && { keep: keep.value }),
    ...state,
  };
}

/** A chain's last committed transition, and the state after it. An empty chain has number 0. */
export interface Head {
  number: bigint;
  hash: Uint8Array;
  balances: Balances;
  /** The chain has a register. Until it has, its earlier changes need not be read. */
  registered: boolean;
  /** It is a desk's chain, in an account. */
  bound: boolean;
  /** The last transition that repeats the whole register, or 0. */
  snapshot: bigint;
  /** The last transition that has all the balances. */
  checkpoint: bigint;
  /** Which consumed notes a bank has operators keep. The next transition repeats it, or they would delete its unhandled payouts. */
  keep?: Uint8Array;
}

export const emptyHead = (): Head => ({
  number: 0n,
  hash: zeroHash,
  balances: new Map(),
  registered: false,
  bound: false,
  snapshot: 0n,
  checkpoint: 0n,
});

type Unsigned = Omit<Transition, "header" | "signature"> & { header: Omit<Header, "changeHash" | "spentHash" | "paidHash"> };

/** Fills in the header's hashes of the body, and signs it. */
export function signTransition(net: Network, key: Key, body: Unsigned): Transition {
  const paid = body.outputs.map((note) => note.id);
  const header = {
    ...body.header,
    changeHash: changeHash(net, body.change),
    spentHash: net.digest("spent", encode(NoteIDs, body.consumed)),
    paidHash: net.digest("paid", encode(NoteIDs, paid)),
  };
  return { ...body, header, signature: key.sign(hashOf(net, header)) };
}

/** Makes the transition that follows a head, and the head after it. It is a checkpoint, unless it must be small. */
export function nextTransition(
  net: Network,
  key: Key,
  head: Head,
  state: StateChange,
  notes: Pick<Transition, "consumed" | "sources" | "outputs">,
  snapshot = 0n,
  small = false,
): { transition: Transition; next: Head } {
  const whole = !small || head.number === 0n;
  const stated = whole ? state.balances : new Map([...state.balances].filter(([asset, amount]) => head.balances.get(asset) !== amount));
  const salt = randomBytes(saltBytes);
  const change = withPublicPart(
    head.keep,
    snapshot,
    concatBytes(salt, cipher(net, key, salt).encrypt(encode(Plaintext, { ...state, balances: stated }))),
  );
  const number = head.number + 1n;
  const header = {
    partition: key.address,
    number,
    previous: head.hash,
    account: zeroHash,
    subRoot: subRoot(net, key, { number, changeHash: changeHash(net, change) }, state.balances),
    marks: [],
    checkpoint: whole ? number : head.checkpoint,
  };
  const transition = signTransition(net, key, { header, change, binding: undefined, ...notes });
  return {
    transition,
    next: {
      number,
      hash: hashOf(net, transition.header),
      balances: state.balances,
      registered: state.edits !== undefined,
      bound: false,
      snapshot,
      checkpoint: header.checkpoint,
      ...(head.keep && { keep: head.keep }),
    },
  };
}
