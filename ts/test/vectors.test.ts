// Holds this client to the vectors that the Go client passes.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { decode, encode, list, struct, text, toText, u64, type Codec } from "../src/codec.js";
import { tagOf } from "../src/earlier/tags.js";
import { check } from "../src/errors.js";
import * as f from "../src/format.js";
import { formatAddress, Key, verifySignature } from "../src/keys.js";
import { drawnAt, openRecord, Order, recordKey } from "../src/keyed.js";
import { openChange, replay, signTransition } from "../src/ledger.js";
import { decodeMovements, encodeMovements } from "../src/movements.js";
import { hashOf, verifyReceipt, verifyStretch } from "../src/proof.js";
import { applyChange, emptyRegister } from "../src/register.js";
import { isPlain, noRoute, Route } from "../src/route.js";
import { checkNoteID, checkPayment, opener, seal } from "../src/seal.js";
import { checkID, flawOf } from "../src/spelling.js";
import { Replies, Requests } from "../src/wire.js";
import { parseDirectory } from "../src/directory.js";
import { Network } from "../src/network.js";
import { parseRequest } from "../src/till.js";
import { expiryOf, holderOf } from "../src/token.js";
import { walletKey } from "../src/custody.js";
import { recoveryKeyOf } from "../src/words.js";
import { alice, bob, description, home, keyOf } from "./world.js";

type Fields = Record<string, string>;
type Vector = { name: string; input: string; want?: Fields; failure?: string };

const read = <T>(codec: Codec<T>, input: string) => decode(codec, hexToBytes(input));

const Steps = list(struct({ header: f.Header, change: f.Change }), 1024);

function roundTrip<T>(codec: Codec<T>, input: string): void {
  assert.equal(bytesToHex(encode(codec, read(codec, input))), input);
}

const kinds: Record<string, (input: string) => Fields | void | Promise<Fields>> = {
  address: (to) => ({ key: bytesToHex(checkPayment({ to, asset: "", amount: 0n })) }),
  key: (input) => ({ address: formatAddress(Key.parse(input).address) }),
  words(input) {
    const recovery = recoveryKeyOf(home, input);
    const key = walletKey(home, alice, recovery, 3).export();
    const earlier = Key.parse(key).earlier();
    return { recovery: formatAddress(recovery.address), key, earlier: earlier.map(({ address }) => formatAddress(address)).join(" ") };
  },
  token(input) {
    const token = home.parseToken(input);
    const { operator, rate, limits } = token.grant;
    const fields = { operator: String(operator), rate: String(rate) };
    return limits ? { ...fields, expires: String((expiryOf(token) ?? 0) / 1000), holder: holderOf(token) ?? "" } : fields;
  },
  directory(input) {
    const founders = [alice, bob, keyOf(0), keyOf(1)].map((key) => key.address);
    const members = [encode(text(256), "treasury"), encode(list(f.Address, 4), founders), Uint8Array.of(0)];
    const accounts = [home.digest("account", ...members), home.digest("account", hexToBytes("820203"), ...members)]; // 258, and threshold 3
    accounts.push(home.digest("account", hexToBytes("830201"), keyOf(2).address, Uint8Array.of(0, 0, 0), ...members)); // 259, one bank, no threshold
    accounts.push(home.digest("account", hexToBytes("83020002"), ...founders.slice(2), hexToBytes("901c00"), ...members)); // two tellers, and 3,600 s
    const { names, decimals } = parseDirectory(new Network({ ...description, trusted_accounts: accounts.map(bytesToHex) }), input);
    return Object.fromEntries([...names, ...decimals].map(([key, value]) => [key, String(value)]));
  },
  signature(input) {
    const { address, digest, signature } = read(struct({ address: f.Address, digest: f.Hash, signature: f.Signature }), input);
    check(verifySignature(address, digest, signature), "bad_signature", "the signature does not hold");
  },
  async note(input) {
    const note = read(f.Note, input);
    checkNoteID(home, note);
    const open = await opener(home, bob);
    const { from, asset, amount, memo, route } = await open(note);
    const fields = { from: formatAddress(from), asset, amount: String(amount), memo: bytesToHex(memo) };
    return isPlain(route) ? fields : { ...fields, route: bytesToHex(encode(Route, route)) };
  },
  receipt(input) {
    const { id, receipt } = read(struct({ id: f.NoteID, receipt: f.Receipt }), input);
    verifyReceipt(home, id, receipt);
  },
  stretch: (input) => ({ first: bytesToHex(hashOf(home, verifyStretch(home, alice.address, read(f.Stretch, input)))) }),
  balances(input) {
    const { balances } = replay(home, alice, read(Steps, input));
    return Object.fromEntries([...balances].map(([asset, amount]) => [asset, String(amount)]));
  },
  register(input) {
    const register = emptyRegister();
    for (const step of read(Steps, input)) applyChange(register, step.header.number, openChange(home, alice, step));
    return Object.fromEntries([...register.records].map(([key, value]) => [key, bytesToHex(value)]));
  },
  movements(input) {
    const record = decodeMovements(hexToBytes(input), [alice.address, bob.address]);
    const rows = record.entries.map(({ kind, party, asset, amount, id = "", direct = false, via = "", payee = "" }, i) => [
      String(i),
      [kind, party, asset, amount, id, direct, via, payee].join("|"),
    ]);
    for (const [
      i,
      { ref, treasury, entry, time, reason = 0, memo, memoUnproved = false, memoCut = false, trade },
    ] of record.entries.entries()) {
      if (ref) rows.push([`${i} ref`, ref]);
      if (trade) rows.push([`${i} trade`, [trade.taker, trade.ref, trade.asset, trade.amount].join("|")]);
      if (treasury) rows.push([`${i} advice`, [treasury, entry, time, reason, memo && toText(memo), memoUnproved, memoCut].join("|")]);
    }
    const same = bytesToHex(encodeMovements(record)) === input ? { same: "true" } : {};
    return { time: String(record.time), ...same, ...(Object.fromEntries(rows) as Fields) };
  },
  tag(input) {
    const output = read(struct({ id: f.NoteID, to: f.Address, asset: text(32), amount: u64, route: Route }), input);
    return { tag: bytesToHex(tagOf(home, alice, output.id, output)) };
  },
  async keyed(input) {
    const { id, time, order } = read(struct({ id: text(256), time: u64, order: Order }), input);
    checkPayment({ ...order, to: formatAddress(order.to) });
    const note = await seal(home, alice, { ...order, route: noRoute }, { id, time: drawnAt(id) ?? Number(time) });
    return { note: bytesToHex(encode(f.Note, note)), side: formatAddress(recordKey(home, alice, id).address) };
  },
  id(input) {
    const id = toText(hexToBytes(input));
    checkID(id);
    const flaw = flawOf(id);
    return flaw ? { flaw } : {};
  },
  link(input) {
    const { to, treasury, ref, asset, amount, reference, expires } = parseRequest(home, input);
    return { to, treasury, ref, asset, amount: String(amount), reference, expires: String(expires) };
  },
  async record(input) {
    const { id, transition } = read(struct({ id: text(256), transition: f.Transition }), input);
    const { paid, terms, to, note, saved } = await openRecord(home, recordKey(home, alice, id), transition);
    return { paid: String(paid), terms: bytesToHex(terms), to: formatAddress(to), note: bytesToHex(note), saved: String(saved) };
  },
  transition(input) {
    const { header, signature } = signTransition(home, alice, read(f.Transition, input));
    return { hash: bytesToHex(hashOf(home, header)), signature: bytesToHex(signature) };
  },
  requests: (input) => roundTrip(Requests, input),
  replies: (input) => roundTrip(Replies, input),
};

const folder = new URL("../../testdata/vectors/", import.meta.url);

test("every file of vectors is read", () => {
  const withOwnTests = ["flow.json", "outcomes.json"];
  const files = readdirSync(folder).filter((name) => name.endsWith(".json") && !withOwnTests.includes(name));
  assert.deepEqual(new Set(files), new Set(Object.keys(kinds).map((kind) => `${kind}.json`)));
});

for (const [kind, run] of Object.entries(kinds)) {
  const vectors = JSON.parse(readFileSync(new URL(`${kind}.json`, folder), "utf8")) as Vector[];
  assert(vectors.some((v) => v.failure) && vectors.some((v) => !v.failure), `${kind} needs both good and bad vectors`);
  for (const { name, input, want, failure } of vectors) {
    test(`${kind}: ${name}`, async () => {
      if (failure) await assert.rejects(async () => run(input), { failure });
      else assert.deepEqual((await run(input)) ?? {}, want ?? {});
    });
  }
}
