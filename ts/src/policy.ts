// Decides whom a chain credits, from what it has on record and what its wallet is told.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bool, encode, fromText, list, struct, type Of } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Address } from "./format.js";
import { parseAddress } from "./keys.js";
import { maxSenders, Policy, records, type Edits } from "./register.js";

export interface Wishes {
  /** Replaces the senders in the chain. */
  policy?: Policy | undefined;
  /** Adds to them, unless the chain's label shows that it has taken a key file's lines. A browser's copy may be the older one. */
  keyFile?: Policy | undefined;
  /** What the commands were given before the chain began. It stands in while the chain records no policy. */
  early?: Policy | undefined;
}

function sorted(senders: Uint8Array[]): Uint8Array[] {
  const distinct = [...new Set(senders.map(bytesToHex))].sort().map(hexToBytes);
  check(distinct.length <= maxSenders, "malformed", `a wallet credits at most ${maxSenders} senders`);
  return distinct;
}

export function policyOf(creditFrom: string[] | "anyone"): Policy {
  if (creditFrom === "anyone") return { anyone: true, senders: [], label: undefined };
  check(Array.isArray(creditFrom), "malformed", 'creditFrom is "anyone", or a list of addresses');
  return { anyone: false, senders: sorted(creditFrom.map(parseAddress)), label: undefined };
}

/** Reads a key file's `# credit-from:` lines as the commands do, label and all. */
export function policyIn(keyFile: string): Policy | undefined {
  const lines = [...keyFile.toLowerCase().matchAll(/^\s*#[ \t]*credit[ \t_-]*from[ \t]*[:=](.*)/gm)];
  const words = lines.flatMap(([, listed = ""]) => listed.split(/[\s,]+/).filter(Boolean));
  if (words.length === 0) return undefined;
  check(words.length === 1 || !words.includes("none"), "malformed", "in the key's file, the word none contradicts the other senders");
  const listed = words.filter((word) => word !== "anyone" && word !== "none");
  const unclear = "a credit-from line of the key's file names neither an address, nor anyone or none";
  const senders = sorted(rejectAs("malformed", unclear, () => listed.map(parseAddress)));
  return { anyone: words.includes("anyone"), senders, label: bytesToHex(sha256(fromText(words.join(" "))).subarray(0, 8)) };
}

const maxRemoved = 256;
/** What was taken out of a policy on purpose, the latest last. Nothing says which of two key files is newer, so none lists that again. */
const Removed = struct({ anyone: bool, senders: list(Address, maxRemoved) });
export type Removed = Of<typeof Removed>;

const nobody = { anyone: false, senders: [] };
const lacks = (senders: Uint8Array[]) => (sender: Uint8Array) => !senders.some((each) => equalBytes(each, sender));

/** A key file's lines only add senders. internal/cli/session/testdata/key_files.json holds the commands to the same rule. */
export function withKeyFile(recorded: Omit<Policy, "label">, removed: Removed, keyFile: Policy): Policy {
  const wasNarrowed = !recorded.anyone && (removed.anyone || removed.senders.length > 0);
  const senders = sorted([...recorded.senders, ...keyFile.senders.filter(lacks(removed.senders))]);
  return { ...keyFile, anyone: keyFile.anyone && !wasNarrowed, senders };
}

/** Returns whom a transition credits, and records any change. The label stays, or the commands would apply their key file's lines again. */
export function statePolicy(edits: Edits, signer: Uint8Array, { policy, keyFile, early }: Wishes): Policy | undefined {
  const recorded = edits.read(records.policy, Policy) ?? early;
  const removed = edits.read(records.removed(signer), Removed) ?? nobody;
  const unstated = keyFile && !recorded?.label ? withKeyFile(recorded ?? nobody, removed, keyFile) : recorded;
  const chosen = policy ? { ...policy, label: unstated?.label } : unstated;
  if (!chosen || equalBytes(encode(Policy, chosen), edits.get(records.policy))) return chosen;

  edits.set(records.policy, encode(Policy, chosen));
  const dropped = [...removed.senders, ...(recorded?.senders ?? []).filter(lacks(removed.senders))].filter(lacks(chosen.senders));
  const after = encode(Removed, {
    anyone: !chosen.anyone && (removed.anyone || recorded?.anyone === true),
    senders: dropped.slice(-maxRemoved),
  });
  if (!equalBytes(after, encode(Removed, removed))) edits.set(records.removed(signer), after);
  return chosen;
}
