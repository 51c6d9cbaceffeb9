// Everything that is hashed or signed, as docs/internals/encoding.md lists it.
import { bytes, fixed, list, option, struct, u16, u32, u64, u8, type Codec, type Of } from "./codec.js";

export const Hash = fixed(32);
export const Address = Hash;
export const NoteID = Hash;
export const Signature = fixed(64);
export const zeroHash: Uint8Array = new Uint8Array(32);

export const Stamp = struct({ account: Hash, partition: Address, number: u64, index: u16 });
export type Stamp = Of<typeof Stamp>;
/** Reports whether a stamp, a header or a standing is a treasury's member's. A lone key's has no account. */
export const isOfAccount = ({ account }: { account: Uint8Array }): boolean => account.some((byte) => byte !== 0);
export const Sealed = bytes(266240);
export const Note = struct({ id: NoteID, to: Address, stamp: option(Stamp), sealed: Sealed });
export type Note = Of<typeof Note>;
const Position = struct({ operator: u8, epoch: u64, entry: u64 });
export const Run = struct({ position: Position, notes: list(Note, 256) });
export type Run = Of<typeof Run>;

export const Path = struct({ index: u32, size: u32, siblings: bytes(1024) });
export type Path = Of<typeof Path>;
export const Epochs = list(u64, 31);
export const Proof = list(struct({ operator: u8, epochs: Epochs, path: Path, signature: Signature }), 31);
export type Proof = Of<typeof Proof>;
export const Receipt = struct({ path: Path, proof: Proof });
export type Receipt = Of<typeof Receipt>;

// The name stays bytes: it need not be UTF-8, and the account's id covers it.
const Members = struct({ name: bytes(256), partitions: list(Address, 1024), auditors: list(Address, 64) });
export type Account = Of<typeof Members> & { threshold?: number; banks?: Uint8Array[]; tellers?: Uint8Array[]; claimSeconds?: number };
// An account that was founded with a threshold, banks or tellers begins with one of these, where any other has the length of its name.
const thresholdMark = 258;
const longMark = 259;
const Long = struct({ banks: list(Address, 256), tellers: list(Address, 64), claimSeconds: u32, threshold: u16 });
export const Account: Codec<Account> = {
  write(out, account) {
    const { banks = [], tellers = [], claimSeconds = 0, threshold = 0 } = account;
    if (banks.length + tellers.length + claimSeconds > 0) {
      u16.write(out, longMark);
      Long.write(out, { banks, tellers, claimSeconds, threshold });
    } else if (account.threshold) {
      u16.write(out, thresholdMark);
      u16.write(out, account.threshold);
    }
    Members.write(out, account);
  },
  read(input) {
    const start = input.at;
    const first = u16.read(input);
    if (first === longMark) return { ...Long.read(input), ...Members.read(input) };
    if (first === thresholdMark) return { threshold: u16.read(input), ...Members.read(input) };
    input.at = start;
    return Members.read(input);
  },
};
const Leaf = struct({ partition: Address, number: u64, hash: Hash, subRoot: Hash });
export const Root = struct({ account: Hash, leaves: list(Leaf, 1024), proof: Proof });

export const Header = struct({
  partition: Address,
  number: u64,
  previous: Hash,
  account: Hash,
  subRoot: Hash,
  marks: list(u64, 1024),
  checkpoint: u64,
  changeHash: Hash,
  spentHash: Hash,
  paidHash: Hash,
});
export type Header = Of<typeof Header>;
export const Change = bytes(1048576);
export const NoteIDs = list(NoteID, 8192);
export const Transition = struct({
  header: Header,
  signature: Signature,
  change: Change,
  binding: option(Account),
  consumed: NoteIDs,
  sources: list(struct({ position: Position, count: u16 }), 8192),
  outputs: list(Note, 1024),
});
export type Transition = Of<typeof Transition>;

export const Claim = struct({ counter: u64, nonce: u64 });
export type Claim = Of<typeof Claim>;
const Term = struct({ counter: u64, operator: u8, nonce: u64 });
export const Ballot = struct({ partition: Address, term: Term, number: u64, hash: Hash });
export const Certificate = struct({ ballot: Ballot, proof: Proof });
export type Certificate = Of<typeof Certificate>;
export const Stretch = struct({ headers: list(Header, 1024), certificate: Certificate });
export type Stretch = Of<typeof Stretch>;

export const Challenge = struct({ operator: u8, nonce: Hash });
export type Challenge = Of<typeof Challenge>;
export const Credential = struct({ address: Address, signature: Signature });
export type Credential = Of<typeof Credential>;
