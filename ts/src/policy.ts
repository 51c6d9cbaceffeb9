// Decides whom a chain credits, from what it has on record and what its wallet is told.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { fromText } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { parseAddress } from "./keys.js";
import { maxSenders, type Policy } from "./register.js";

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

/** The label stays, or the commands would apply their key file's lines again. */
export function choosePolicy(inChain: Policy | undefined, { policy, keyFile, early }: Wishes): Policy | undefined {
  const recorded = inChain ?? early;
  let chosen = recorded;
  if (keyFile && !recorded?.label) {
    const isNone = !keyFile.anyone && keyFile.senders.length === 0;
    chosen = { ...keyFile, senders: isNone ? [] : sorted([...(recorded?.senders ?? []), ...keyFile.senders]) };
  }
  return policy ? { ...policy, label: chosen?.label } : chosen;
}
