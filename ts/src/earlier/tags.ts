// Before there were tellers, a chain kept a tag of each payment, by which it knows that payment's return.
import { bytesToNumberBE, equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { decode, encode, struct, text, u64, type Of } from "../codec.js";
import { unlessRejected } from "../errors.js";
import { Address, isOfAccount, Note } from "../format.js";
import type { Key } from "../keys.js";
import type { Edit } from "../ledger.js";
import type { Network } from "../network.js";
import type { Waiting } from "../opening.js";
import { recordName, records, type Edits, type Register } from "../register.js";
import { isPlain, noRoute, Route, type Origin } from "../route.js";
import { openOwn, saltBytes } from "../seal.js";
import { isSlip } from "../slips/sealing.js";

const tagBytes = 8;
const Tagged = struct({ to: Address, asset: text(32), amount: u64, route: Route });

/** The record of a transition's tags. It ends with the salt that sealed its outputs. */
export const tagsRecord = (number: bigint): string => recordName("t", numberToBytesBE(number, 8));

/** That of a return or a message is zero, and matches nothing. */
export function tagOf(net: Network, key: Key, id: Uint8Array, output: Of<typeof Tagged>): Uint8Array {
  if (output.route.returns || output.amount === 0n) return new Uint8Array(tagBytes);
  const digest = net.digest("output tag", key.seed(), id, encode(Tagged, output));
  return digest.slice(0, tagBytes).map((byte, i) => (i === 0 ? byte | 1 : byte));
}

/** Reads a chain's tags. */
export class Tags {
  constructor(
    private readonly net: Network,
    private readonly key: Key,
    private readonly register: Register,
    private readonly edits: Edits,
  ) {}

  /**
   * Opens the bounce of an earlier output. If a note brings back an earlier payment for the first time, it marks it `tagged`, and
   * gives the payment's place. The first release wrote no tags, so for its payments the word of a desk that is `named` must do.
   */
  async read(note: Waiting, named: boolean): Promise<Waiting & { place?: Origin }> {
    const opened = note.paid ? await this.#openBounce(note) : this.#findReturn(this.#asPlain(note), named);
    const isFirst = opened.place && this.edits.get(records.returned(opened.place.number, opened.place.index)).length === 0;
    return isFirst ? { ...opened, tagged: true } : opened;
  }

  async #openBounce(bounce: Waiting): Promise<Waiting & { place?: Origin }> {
    const paid = decode(Note, bounce.note.sealed);
    if (!paid.stamp || isSlip(paid)) return bounce;
    const salt = this.edits.get(tagsRecord(paid.stamp.number)).slice(-saltBytes);
    const plain = await unlessRejected(openOwn(this.net, this.key, paid, salt));
    return plain ? { ...bounce, plain, place: { ...paid.stamp, note: paid.id } } : bounce;
  }

  /** A payee that has upgraded returns an earlier payment by a slip, whose ref is the start of that note's id. */
  #asPlain(note: Waiting): Waiting {
    if (note.slip?.type !== "return") return note;
    const { ref, asset, amount } = note.slip.payment;
    const payout = [...this.register.payouts.values()].find((payout) => equalBytes(payout.note.subarray(0, ref.length), ref));
    if (!payout) return note;
    const returns = { partition: note.slip.by, number: payout.number, index: 0, note: payout.note };
    return { ...note, slip: undefined, plain: { from: note.from, asset, amount, memo: note.memo, route: { ...noRoute, returns } } };
  }

  #findReturn(note: Waiting, named: boolean): Waiting & { place?: Origin } {
    const { plain, stamp, from } = note;
    const place = plain?.route.returns;
    if (!place || !stamp || !equalBytes(place.partition, this.key.address)) return note;
    const [tags, route] = [this.edits.get(tagsRecord(place.number)), { ...plain.route, returns: undefined }];
    const recorded = tags.subarray(place.index * tagBytes, (place.index + 1) * tagBytes);
    const isVouched = tags.length === 0 && isPlain(route) && named && isOfAccount(stamp);
    return isVouched || equalBytes(recorded, tagOf(this.net, this.key, place.note, { ...plain, to: from, route }))
      ? { ...note, place }
      : note;
  }
}

/** Reads from a transition's edits how many notes its earlier payment took, and which earlier notes came back. */
export function returnsIn(number: bigint, edits: Edit[]): { notesPaid: number; returned: { number: bigint; index: number }[] } {
  const tags = edits.find(({ key }) => bytesToHex(key) === tagsRecord(number))?.value.subarray(0, -saltBytes) ?? new Uint8Array();
  return {
    notesPaid: tags.filter((byte, i) => i % tagBytes === 0 && byte !== 0).length,
    returned: edits.flatMap(({ key }) => {
      const place = { number: bytesToNumberBE(key.subarray(1, 9)), index: Number(bytesToNumberBE(key.subarray(9, 11))) };
      return bytesToHex(key) === records.returned(place.number, place.index) ? [place] : [];
    }),
  };
}
