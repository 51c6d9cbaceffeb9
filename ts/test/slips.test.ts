// Holds the slips and a wallet's bookings to the vectors that the Go code passes.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytes, decode, encode, fromText, struct, text, u64, u8, type Codec } from "../src/codec.js";
import { convert } from "../src/earlier/shares.js";
import { Address, Hash, Note, Stamp, zeroHash } from "../src/format.js";
import { IDRecord } from "../src/keyed.js";
import { formatAddress, parseAddress } from "../src/keys.js";
import { Balances } from "../src/ledger.js";
import { Link, readLink } from "../src/offers.js";
import { Edits, emptyRegister } from "../src/register.js";
import { Route } from "../src/route.js";
import { checkNoteID } from "../src/seal.js";
import { Books, Output, type Arrival } from "../src/slips/book.js";
import { reasonText } from "../src/slips/reasons.js";
import { enclose, openOwnEnclosure, openOwnSlip, sealSlip, slipOpener } from "../src/slips/sealing.js";
import { Payment, Slip, termsOf, Why } from "../src/slips/slip.js";
import { idOf, newRef, sourceOf } from "../src/slips/source.js";
import { alice, bob, home } from "./world.js";

type Fields = Record<string, string>;

const read = <T>(codec: Codec<T>, input: string) => decode(codec, hexToBytes(input));
const optional = <T>(codec: Codec<T>, input?: string) => (input === undefined ? undefined : read(codec, input));
const hex = <T>(codec: Codec<T>, value: T) => bytesToHex(encode(codec, value));

function vectors<T>(name: string): T[] {
  const all = JSON.parse(readFileSync(new URL(`../../testdata/vectors/slips/${name}.json`, import.meta.url), "utf8")) as T[];
  assert(all.length > 0, `${name} has no vectors`);
  return all;
}

const kinds: Record<string, (input: string) => Fields | Promise<Fields>> = {
  async slip(input) {
    const [note, opener] = [read(Note, input), await slipOpener(home, bob)];
    const { from, slip } = await opener.slip(note);
    const again = await sealSlip(home, alice, bob.address, slip, note.stamp);
    checkNoteID(home, again);
    assert.deepEqual(await opener.slip(again), { from, slip });
    for (const output of note.stamp ? [note, again] : []) assert.deepEqual(await openOwnSlip(home, alice, output), slip);
    return {
      from: formatAddress(from),
      slip: hex(Slip, slip),
      ...(slip.type === "order" || slip.type === "offer" || slip.type === "take" ? { terms: bytesToHex(termsOf(slip)) } : {}),
    };
  },
  async enclosure(input) {
    const { payment, enclosure } = read(struct({ payment: Payment, enclosure: bytes(1000) }), input);
    const memo = await (await slipOpener(home, bob)).enclosure(payment, enclosure);
    assert.deepEqual(await openOwnEnclosure(home, alice, payment, enclosure), memo);
    assert.deepEqual(await enclose(home, alice, payment, memo), enclosure);
    return { memo: bytesToHex(memo) };
  },
  link: (input) => ({ link: hex(Link, readLink(read(text(8192), input))) }),
  reason: (input) => ({ words: reasonText(read(u8, input)) }),
  binding(input) {
    const { treasury = zeroHash, note } = read(IDRecord, input);
    return { treasury: bytesToHex(treasury), ref: bytesToHex(note.subarray(0, 16)) };
  },
  source(input) {
    const { id, terms, trusted } = read(struct({ id: text(256), terms: Hash, trusted: Hash }), input);
    const { treasury, ref } = sourceOf(home, alice, id, terms, [trusted]);
    return { treasury: bytesToHex(treasury), ref: bytesToHex(ref) };
  },
};

for (const [kind, run] of Object.entries(kinds)) {
  for (const { name, input, want, failure } of vectors<{ name: string; input: string; want?: Fields; failure?: string }>(kind)) {
    test(`${kind}: ${name}`, async () => {
      if (failure) await assert.rejects(async () => run(input), { failure });
      else assert.deepEqual(await run(input), want);
    });
  }
}

test("a new id begins with its time, and names its source", () => {
  const [source, terms] = [{ treasury: zeroHash, ref: newRef(0x0123456789ab) }, fromText("t".repeat(32))];
  const id = idOf(home, alice, source, terms);
  assert(id.startsWith("nrpay2.0123456789ab"));
  assert.deepEqual(sourceOf(home, alice, id, terms, []), source);
});

interface Booking {
  name: string;
  self: string;
  anyone?: boolean;
  listed?: string[];
  trusted: Record<string, string[] | null>;
  heirs?: Record<string, { heirs: string[]; open: boolean }>;
  hold?: boolean;
  balances: string;
  register: Fields;
  note?: { id: string; from: string; stamp?: string; paid?: string; slip?: string; plain?: string; tagged?: boolean; refusal?: string };
  pay?: string;
  convert?: string;
  want: unknown;
}

const Plain = struct({ from: Address, asset: text(32), amount: u64, memo: bytes(1000), route: Route });

const arrivalOf = (note: NonNullable<Booking["note"]>): Arrival => ({
  id: hexToBytes(note.id),
  from: parseAddress(note.from),
  stamp: optional(Stamp, note.stamp),
  paid: optional(Stamp, note.paid),
  slip: optional(Slip, note.slip),
  plain: optional(Plain, note.plain),
  tagged: note.tagged,
  refusal: optional(Why, note.refusal),
});

for (const b of [...vectors<Booking>("booking"), ...vectors<Booking>("conversion")]) {
  test(`booking: ${b.name}`, async () => {
    const lines = Object.entries(b.heirs ?? {});
    const facts = {
      self: parseAddress(b.self),
      policy: () => ({ anyone: b.anyone ?? false, senders: (b.listed ?? []).map(parseAddress) }),
      trusted: new Map(Object.entries(b.trusted).map(([id, tellers]) => [id, (tellers ?? []).map(parseAddress)])),
      heirs: new Map(lines.map(([desk, { heirs, open }]) => [bytesToHex(parseAddress(desk)), { heirs: heirs.map(parseAddress), open }])),
      holds: () => b.hold ?? false,
    };
    const records = new Map(Object.entries(b.register).map(([key, value]) => [key, hexToBytes(value)]));
    const changes = new Edits({ ...emptyRegister(), records });
    const draft = new Books(facts, changes, read(Balances, b.balances));
    const pay = optional(struct({ payment: Payment, memo: bytes(1000), enclosure: bytes(0) }), b.pay);
    if (b.convert) await convert(changes, draft.balances, (desk) => Promise.resolve(facts.heirs.get(bytesToHex(desk))!));
    const { outcome = "read", reason = 0 } = (b.note ? draft.book(arrivalOf(b.note)) : pay && draft.pay(pay.payment, pay.memo)) ?? {};
    const edits = Object.fromEntries(changes.list().map(({ key, value }) => [bytesToHex(key), bytesToHex(value)]));
    const outputs = draft.outputs.map((output) => hex(Output, output));
    assert.deepEqual({ outcome, reason, balances: hex(Balances, draft.balances), edits, outputs }, b.want);
  });
}
