// A second verifier of the close's range proof, written from docs/internals/closing.md on another library. It holds the vectors to that page.
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

type Vector = Record<"name" | "value" | "blind" | "context" | "commitment" | "proof", string> & { holds: boolean };

const { Point } = ristretto255;
const G = Point.BASE;
const V = ristretto255_hasher.deriveToCurve?.(sha512(utf8ToBytes("noterelay/1/value"))) ?? Point.ZERO;

// No part here has 128 bytes, so each length is one byte.
const hash = (...parts: Uint8Array[]) =>
  Point.Fn.create(bytesToNumberLE(sha512(concatBytes(...parts.flatMap((part) => [Uint8Array.of(part.length), part])))));

function verify(context: Uint8Array, whole: Uint8Array, proof: Uint8Array) {
  const bits = proof[0] ?? 0;
  const start = bits === 128 ? 2 : 1;
  assert.ok((bits === 64 || bits === 128) && proof.length === start + 128 * bits);
  const statement = numberToBytesLE(hash(utf8ToBytes("noterelay/1/range"), context, whole, Uint8Array.of(bits)), 32);
  let sum = Point.ZERO;
  for (let place = 0; place < bits; place++) {
    const field = (i: number) => proof.subarray(start + 128 * place + 32 * i).subarray(0, 32);
    const scalar = (i: number) => Point.Fn.fromBytes(field(i));
    const C = Point.fromBytes(field(0));
    const next = (side: number, e: bigint) => {
      const R = (side === 0 ? C : C.subtract(V)).multiplyUnsafe(e).add(G.multiplyUnsafe(scalar(2 + side)));
      return hash(utf8ToBytes("noterelay/1/bit"), statement, Uint8Array.of(place, side), field(0), R.toBytes());
    };
    assert.equal(next(1, next(0, scalar(1))), scalar(1));
    sum = sum.add(C.multiplyUnsafe(1n << BigInt(place)));
  }
  assert.deepEqual(sum.toBytes(), whole);
}

const vectors = JSON.parse(readFileSync(new URL("../../testdata/vectors/closing/range.json", import.meta.url), "utf8")) as Vector[];
assert.ok(vectors.length > 0);

for (const v of vectors) {
  void test(`range proof: ${v.name}`, () => {
    const whole = V.multiplyUnsafe(Point.Fn.create(BigInt(v.value))).add(G.multiplyUnsafe(bytesToNumberLE(hexToBytes(v.blind))));
    assert.equal(bytesToHex(whole.toBytes()), v.commitment);
    (v.holds ? assert.doesNotThrow : assert.throws)(() => {
      verify(hexToBytes(v.context), hexToBytes(v.commitment), hexToBytes(v.proof));
    });
  });
}
