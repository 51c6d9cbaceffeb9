// What a wallet takes out of its own balance after the fifth release has converted it.
import { hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { test } from "node:test";
import { encode, fromText } from "../src/codec.js";
import { shortfallKey } from "../src/earlier/carry.js";
import { takeOutShares } from "../src/earlier/recount.js";
import { Backing, duesIn } from "../src/earlier/shares.js";
import { encodeMovements, type Entry } from "../src/movements.js";
import { Edits, emptyRegister, recordName } from "../src/register.js";
import { Sum } from "../src/slips/slip.js";
import { desk, none } from "./ledger.js";

/** A desk owes the wallet 500. It has these balances before and after its conversion, and then gets a refund. */
async function recounted(before: bigint, after: bigint, refund: bigint, open: boolean) {
  const key = hexToBytes(recordName("b", fromText("USD")));
  const step = (number: bigint, dollars: bigint, shares?: Uint8Array, entries?: Entry[]) => ({
    header: { number, checkpoint: number },
    change: {
      balances: new Map([["USD", dollars]]),
      payouts: [],
      edits: shares && [{ key, value: shares }],
      movements: entries && encodeMovements({ time: 1, entries }),
    },
  });
  const steps = [
    step(1n, before, encode(Backing, [{ desk: desk.address, amount: 500n }])),
    step(2n, after + 7n, none, [{ kind: "received", party: "", asset: "USD", amount: 7n }]),
    step(3n, after + 7n + refund, undefined, [{ kind: "refunded", party: "", asset: "USD", amount: refund }]),
  ];
  const edits = new Edits({ ...emptyRegister(), records: new Map([[recordName("a", desk.address), Uint8Array.of(1)]]) });
  const balances = new Map([["USD", after + 7n + refund]]);
  const [lineOf, past] = [() => Promise.resolve({ open, heirs: [] }), () => Readable.from(steps)];
  await takeOutShares(edits, balances, lineOf, past);
  await takeOutShares(edits, balances, lineOf, past);
  return [balances.get("USD"), edits.read(shortfallKey("USD"), Sum) ?? 0n, duesIn(edits).length];
}

test("a recount takes out an abandoned desk's share, and shows it apart", async () => {
  assert.deepEqual(await recounted(600n, 600n, 1n, false), [108n, 0n, 1]);
});

test("a recount takes out what the conversion lacked, as far as that has come back", async () => {
  assert.deepEqual(await recounted(50n, 0n, 550n, true), [107n, 0n, 0]);
  assert.deepEqual(await recounted(50n, 0n, 400n, true), [7n, 50n, 0]);
});

test("a recount leaves a whole conversion as it is", async () => {
  assert.deepEqual(await recounted(600n, 100n, 1n, false), [108n, 0n, 0]);
});
