// The bytes of a sealed visit, against the vectors that the Go code writes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decode } from "../src/codec.js";
import { Greeting, Guest, isSignedBy, readShown } from "../src/door.js";
import { home, keyOf } from "./world.js";
import { Door } from "./door.js";

type Vector = Record<"name" | "answer" | "door_public" | "ikm" | "pass" | "pass_secret" | "request" | "response", string> &
  Record<"challenge" | "next_pass_secret" | "frame", string> &
  Record<"date" | "door_time" | "until", number> &
  Record<"request_chunks" | "response_chunks", string[]>;
const file = new URL("../../internal/format/door/testdata/visits.json", import.meta.url);
const vectors = JSON.parse(readFileSync(file, "utf8")) as Vector[];
const named = (name: string) => vectors.filter((vector) => vector.name === name);

function guestOf(v: Vector): Promise<Guest> {
  const pass = v.pass ? { sealed: hexToBytes(v.pass), secret: hexToBytes(v.pass_secret) } : undefined;
  return Guest.begin(hexToBytes(v.door_public), BigInt(v.date), pass, hexToBytes(v.ikm));
}

async function openByteByByte(guest: Guest, response: Uint8Array): Promise<string[]> {
  const chunks = [];
  for (const byte of response) for await (const plain of guest.open(Uint8Array.of(byte))) chunks.push(bytesToHex(plain));
  return chunks;
}

for (const v of named("visit")) {
  test(`a visit ${v.pass ? "with" : "without"} a pass has Go's bytes`, async () => {
    const guest = await guestOf(v);
    let request = guest.knock;
    for (const chunk of v.request_chunks) request = concatBytes(request, await guest.seal(hexToBytes(chunk)));
    const made = [request, await guest.secret("login"), await guest.secret("pass")];
    assert.deepEqual(made.map(bytesToHex), [v.request, v.challenge, v.next_pass_secret]);
    assert.deepEqual(await openByteByByte(guest, hexToBytes(v.response)), v.response_chunks);
  });

  test(`no altered answer to a visit ${v.pass ? "with" : "without"} a pass is believed`, async () => {
    for (const [at, byte] of hexToBytes(v.response).entries()) {
      const opened = await openByteByByte(await guestOf(v), hexToBytes(v.response).with(at, byte ^ 1)).catch(() => []);
      assert(opened.length < v.response_chunks.length && opened.every((chunk, i) => chunk === v.response_chunks[i]), `byte ${at}`);
    }
  });
}

test("a card and a greeting are read as Go writes them", () => {
  const [[card], [greeting]] = [named("card"), named("greeting")];
  assert(card && greeting);
  const [shown, greeted] = [readShown(hexToBytes(card.answer)), decode(Greeting, hexToBytes(greeting.frame))];
  assert.deepEqual([shown.now, bytesToHex(shown.card.terms.key)], [BigInt(card.door_time), named("visit")[0]?.door_public]);
  assert.deepEqual(greeted, { ...shown, pass: { sealed: hexToBytes(greeting.pass), until: BigInt(greeting.until) } });
});

test("a card holds only for the seat whose present key has signed it", () => {
  const cards = [new Door(1), new Door(2), new Door(1, keyOf(2)), new Door(1, keyOf(1), 1)].map(({ card }) => card);
  assert.deepEqual(
    cards.map((card) => isSignedBy(home, 1, card)),
    [true, false, false, false],
  );
});
