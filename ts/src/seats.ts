// Handovers, by which a majority of the other operators give one seat to a new key. See docs/internals/encoding.md.
import { equalBytes } from "@noble/curves/utils.js";
import { bytes, encode, list, struct, u32, u8, type Of } from "./codec.js";
import { check } from "./errors.js";
import { Address, Signature } from "./format.js";
import { verifySignature } from "./keys.js";
import type { Network } from "./network.js";

// Texts stay bytes: they need not be UTF-8, and the signatures cover them.
const Text = bytes(3072);
const Terms = struct({ generation: u32, seat: u8, name: Text, key: Address, seeds: list(Text, 3072), web: list(Text, 3072) });
const Handover = struct({ terms: Terms, consents: list(struct({ seat: u8, signature: Signature }), 31) });
export type Handover = Of<typeof Handover>;
export const Handovers = list(Handover, 1024);

/** One key's time in a seat, from its first generation to its last. */
export interface Tenure {
  key: Uint8Array;
  first: number;
  last: number;
}

/** Every key that has held each seat. */
export class Seats {
  readonly #tenures: Tenure[][]; // by seat, newest first
  readonly #adopted: Uint8Array[] = []; // the handovers' ids

  constructor(founders: Uint8Array[]) {
    this.#tenures = founders.map((key) => [{ key, first: 0, last: Infinity }]);
  }

  /** Returns the keys that a seat has had, newest first. There are none if there is no such seat. */
  tenuresOf(seat: number): readonly Tenure[] {
    return this.#tenures[seat] ?? [];
  }

  /** Verifies a handover, which may come from anyone, and reports whether it was new. */
  adopt(network: Network, { terms, consents }: Handover): boolean {
    const id = network.digest("handover", encode(Terms, terms));
    const known = this.#adopted[terms.generation - 1];
    if (known) {
      check(equalBytes(known, id), "wrong_network", "two different handovers have the same number");
      return false;
    }
    const tenures = this.#tenures[terms.seat];
    const fresh = !this.#tenures.flat().some(({ key }) => equalBytes(key, terms.key));
    check(
      terms.generation === this.#adopted.length + 1 && tenures?.[0] && fresh,
      "wrong_network",
      "a handover is not the next, or its seat or key is wrong",
    );
    check(consents.length >= network.majority, "too_few_signers", `a handover needs ${network.majority} other operators`);
    let before = -1;
    for (const { seat, signature } of consents) {
      const [signer] = this.tenuresOf(seat);
      check(signer && seat > before && seat !== terms.seat, "bad_signer", "a handover's signers are unknown, repeated, or its own seat");
      check(verifySignature(signer.key, id, signature), "bad_signature", `operator ${seat}'s signature of a handover does not hold`);
      before = seat;
    }
    tenures[0].last = terms.generation - 1;
    tenures.unshift({ key: terms.key, first: terms.generation, last: Infinity });
    this.#adopted.push(id);
    return true;
  }
}
