import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "../src/codec.js";
import { mustWait, openBounce } from "../src/departures.js";
import { Note, zeroHash } from "../src/format.js";
import { alice, bob, home } from "./world.js";

test("a bounce whose payment has no salt goes on waiting, and other unreadable notes do not", async () => {
  const position = { operator: 0, epoch: 1n, entry: 1n };
  const stamp = { account: zeroHash, partition: alice.address, number: 3n, index: 0 };
  const paid = { id: new Uint8Array(32), to: bob.address, stamp, sealed: new Uint8Array(200) };
  const note = { ...paid, to: alice.address, stamp: { ...stamp, partition: bob.address, number: 0n }, sealed: encode(Note, paid) };
  const content = await openBounce(home, alice, note, () => new Uint8Array(8));
  assert.equal(mustWait({ position, note, content }), true);
  assert.equal(mustWait({ position, note: paid, content }), false);

  const inherited = { ...note, stamp: { ...note.stamp, index: 1 } };
  const junk = await openBounce(home, alice, inherited, () => new Uint8Array(8));
  assert(junk instanceof Error);
  assert.equal(mustWait({ position, note: inherited, content: junk }), false);
});
