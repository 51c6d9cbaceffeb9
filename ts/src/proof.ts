// Verifies receipts and certificates. Each function throws a Rejected, or returns.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { encode } from "./codec.js";
import { check } from "./errors.js";
import { Ballot, Epochs, Header, type Certificate, type Path, type Proof, type Receipt, type Stretch } from "./format.js";
import { verifySignature } from "./keys.js";
import type { Network } from "./network.js";

/** Follows an audit path as RFC 9162, section 2.1.3.2, does. */
export function rootOf(leaf: Uint8Array, { index, size, siblings }: Path): Uint8Array {
  let hash = sha256(concatBytes(Uint8Array.of(0), leaf));
  let used = 0;
  for (let at = index, last = size - 1; last > 0; at >>>= 1, last >>>= 1) {
    if (at === last && at % 2 === 0) continue; // an odd one out moves up unchanged
    const sibling = siblings.subarray(used, (used += 32));
    hash = sha256(concatBytes(Uint8Array.of(1), ...(at % 2 === 0 ? [hash, sibling] : [sibling, hash])));
  }
  check(index < size && used === siblings.length, "bad_path", "a Merkle path is malformed");
  return hash;
}

// A signature costs more than all else in a proof, and the proofs of a burst share their rounds.
const goodRounds = new Set<string>();

function signedRound(key: Uint8Array, round: Uint8Array, signature: Uint8Array): boolean {
  const name = bytesToHex(concatBytes(key, round, signature));
  if (goodRounds.has(name)) return true;
  if (!verifySignature(key, round, signature)) return false;
  if (goodRounds.size >= 4096) goodRounds.clear();
  goodRounds.add(name);
  return true;
}

function verifyProof(net: Network, statement: Uint8Array, proof: Proof): void {
  check(proof.length >= net.majority, "too_few_signers", `a proof needs ${net.majority} operators, and has ${proof.length}`);
  let before = -1;
  let [first, last] = [0, Infinity]; // the generations that had all the keys so far
  for (const { operator, epochs, path, signature } of proof) {
    const tenures = net.seats.tenuresOf(operator);
    check(tenures.length > 0 && operator > before, "bad_signer", "a proof's operators are unknown, repeated or out of order");
    const root = rootOf(net.digest("attestation", statement, encode(Epochs, epochs)), path);
    const signer = tenures.find(({ key }) => signedRound(key, net.digest("round", root), signature));
    check(signer, "bad_signature", `operator ${operator}'s signature does not hold`);
    [before, first, last] = [operator, Math.max(first, signer.first), Math.min(last, signer.last)];
  }
  check(first <= last, "bad_signer", "a proof's keys never held their seats at the same time");
}

/** Checks that a majority of operators saved the note with this id. */
export function verifyReceipt(net: Network, id: Uint8Array, receipt: Receipt): void {
  verifyProof(net, net.digest("held", rootOf(id, receipt.path)), receipt.proof);
}

/** Checks that a majority voted for a ballot, and that none knew another's epoch to be over. */
export function verifyCertificate(net: Network, { ballot, proof }: Certificate): void {
  verifyProof(net, net.digest("vote", encode(Ballot, ballot)), proof);
  const complete = proof.every((vote) => vote.epochs.length === net.operators.length);
  const current = proof.every((a) => proof.every((b) => (a.epochs[b.operator] ?? 0n) <= (b.epochs[b.operator] ?? 0n)));
  check(complete && current, "bad_epochs", "a vote lacks its epochs, or was given in one that is over");
}

export const hashOf = (net: Network, header: Header): Uint8Array => net.digest("transition", encode(Header, header));

/** Checks that all of a stretch's headers are committed transitions of a partition, and returns the first. */
export function verifyStretch(net: Network, partition: Uint8Array, { headers, certificate }: Stretch): Header {
  const [first] = headers;
  check(first && equalBytes(certificate.ballot.partition, partition), "broken_chain", "a stretch is empty, or of another chain");
  let { number, hash } = certificate.ballot;
  for (const header of headers.toReversed()) {
    const linked = equalBytes(header.partition, partition) && header.number === number && equalBytes(hashOf(net, header), hash);
    check(linked, "broken_chain", "headers do not lead to their certificate");
    [number, hash] = [number - 1n, header.previous];
  }
  verifyCertificate(net, certificate);
  return first;
}
