import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encode, fromText } from "../src/codec.js";
import type { Note } from "../src/format.js";
import { Network, type Key } from "../src/index.js";
import { verifyReceipt } from "../src/proof.js";
import { Handovers, type Handover } from "../src/seats.js";
import { receiptOf, token } from "./operators.js";
import { description, home, keyOf } from "./world.js";

const founders = [0, 1, 2, 3, 4].map(keyOf);
const [second, third] = [keyOf(10), keyOf(11)];

function handover(generation: number, seat: number, key: Key, signers: [number, Key][]): Handover {
  const terms = { generation, seat, name: fromText("next"), key: key.address, seeds: [], web: [fromText("wss://next.example/relay")] };
  const unsigned = encode(Handovers, [{ terms, consents: [] }]).subarray(1, -1); // without the two lists' counts
  return { terms, consents: signers.map(([seat, key]) => ({ seat, signature: key.sign(home.digest("handover", unsigned)) })) };
}

const founding = (...seats: number[]) => seats.map((seat): [number, Key] => [seat, keyOf(seat)]);
const first = handover(1, 0, second, founding(1, 2, 3));
const next = handover(2, 1, third, [[0, second], ...founding(2, 3)]);

function verify(network: Network, keys: (Key | undefined)[]): void {
  const note = { id: new Uint8Array(32) } as Note;
  const reply = receiptOf(note, [0, 1, 2], (seat) => keys[seat] ?? keyOf(seat));
  assert(reply.type === "receipts" && reply.notes[0]);
  verifyReceipt(network, note.id, { path: reply.notes[0].path, proof: reply.proof });
}

test("a proof holds if its keys were of one generation", () => {
  const network = new Network(description);
  assert.throws(() => verify(network, [second]), { failure: "bad_signature" });
  network.adopt([first, next]);
  network.adopt([first]);
  for (const keys of [founders, [second], [second, third]]) verify(network, keys);
  assert.throws(() => verify(network, [founders[0], third]), { failure: "bad_signer" });
  assert.deepEqual(network.operators[0], { name: "next", key: second.address, web: ["wss://next.example/relay"] });
});

test("a description with handovers has the founders' id, and a replaced key's token lapses", () => {
  const network = new Network({ ...description, handovers: bytesToHex(encode(Handovers, [first])) });
  assert.deepEqual([network.id, network.operators[0]?.key, network.operators[0]?.web], [home.id, second.address, ["0"]]);
  assert.throws(() => network.parseToken(token), { failure: "wrong_network" });
});

test("only a majority of the other present keys hands a seat over", () => {
  const network = new Network(description);
  network.adopt([first]);
  const refused: [string, Handover][] = [
    ["too_few_signers", handover(2, 1, third, founding(2, 3))],
    ["bad_signer", handover(2, 1, third, founding(1, 2, 3))],
    ["bad_signer", handover(2, 1, third, founding(2, 2, 3))],
    ["bad_signature", handover(2, 1, third, founding(0, 2, 3))],
    ["wrong_network", handover(2, 1, keyOf(0), founding(2, 3, 4))],
    ["wrong_network", handover(2, 5, third, founding(2, 3, 4))],
    ["wrong_network", handover(3, 1, third, founding(2, 3, 4))],
    ["wrong_network", handover(1, 1, third, founding(2, 3, 4))],
  ];
  for (const [failure, each] of refused) assert.throws(() => network.adopt([each]), { failure });
});
