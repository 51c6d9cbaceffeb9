// A door for the scripted operators. It has an HPKE of its own, which needs no waiting, so that a test's timers cannot overtake it.
import { createPrivateKey, createPublicKey, diffieHellman } from "node:crypto";
import { gcm } from "@noble/ciphers/aes.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { decode, encode, fromText } from "../src/codec.js";
import { Card, cut, framed, Frames, Greeting, Shown, VisitHello, withLength } from "../src/door.js";
import type { Key } from "../src/keys.js";
import { Requests } from "../src/wire.js";
import { home, keyOf } from "./world.js";

const none = new Uint8Array();

/** RFC 9180's LabeledExtract and LabeledExpand, for the KEM or for the whole suite. */
function labeled(suite: Uint8Array) {
  const label = (name: string, data: Uint8Array) => concatBytes(fromText("HPKE-v1"), suite, fromText(name), data);
  return {
    extract: (salt: Uint8Array, name: string, ikm: Uint8Array) => extract(sha256, label(name, ikm), salt),
    expand: (key: Uint8Array, name: string, info: Uint8Array, size: number) =>
      expand(sha256, key, concatBytes(numberToBytesBE(size, 2), label(name, info)), size),
  };
}
const [kem, hpke] = [labeled(hexToBytes("4b454d0020")), labeled(hexToBytes("48504b45002000010001"))];

function sequence(key: Uint8Array, base: Uint8Array) {
  let number = 0;
  return () => {
    const count = numberToBytesBE(number++, 12);
    return gcm(
      key,
      base.map((byte, i) => byte ^ (count[i] ?? 0)),
    );
  };
}

const jwk = (x: Uint8Array) => ({ kty: "OKP", crv: "X25519", x: Buffer.from(x).toString("base64url") });

export class Door {
  readonly card: Card;
  readonly #secret = randomBytes(32);
  readonly passes = new Map<string, Uint8Array>();
  readonly #register = new Set<string>();
  readonly #now = () => BigInt(Math.floor(performance.now())) + 1_000_000n;

  constructor(operator: number, signer: Key = keyOf(operator), since = 0) {
    const terms = { operator, since, key: x25519.getPublicKey(this.#secret), expires: BigInt(Math.floor(Date.now() / 1000) + 86_400) };
    const signed = encode(Card, { terms, signature: new Uint8Array(64) }).slice(0, -64);
    this.card = { terms, signature: signer.sign(home.digest("card", signed)) };
  }

  shown(): Uint8Array {
    return concatBytes(Uint8Array.of(0xf0), withLength(encode(Shown, { card: this.card, now: this.#now() })));
  }

  /** Returns nothing for an ask, and for a visit that a real door would rebuff. */
  letIn(body: Uint8Array) {
    const [enc, pass] = [body.subarray(17, 49), cut(body.subarray(49), 255)];
    if (!pass || !equalBytes(body.subarray(1, 9), this.card.terms.key.subarray(0, 8))) return undefined;
    const psk = pass.piece.length > 0 ? this.passes.get(bytesToHex(pass.piece)) : none;
    const isFresh = Math.abs(Number(bytesToNumberBE(body.subarray(9, 17)) - this.#now())) <= 10_000;
    if (!psk || !isFresh || this.#register.size === this.#register.add(bytesToHex(enc)).size) return undefined;
    const { forward, exported } = this.#context(enc, body.subarray(0, 17), pass.piece, psk);
    const [frames, reader] = [[] as Uint8Array[], new Frames()];
    for (let chunk = cut(pass.rest, 2 ** 15); chunk; chunk = cut(chunk.rest, 2 ** 15))
      frames.push(...reader.add(forward().decrypt(chunk.piece)));
    const { login } = decode(VisitHello, frames[0] ?? none);
    const requests = frames.slice(1).flatMap((frame) => decode(Requests, frame));

    const [nonce, sealed, passed] = [randomBytes(16), randomBytes(32), psk.length > 0];
    const root = extract(sha256, exported("response", 16), concatBytes(enc, nonce));
    const back = sequence(expand(sha256, root, fromText("key"), 16), expand(sha256, root, fromText("nonce"), 12));
    const seal = (frame: Uint8Array) => {
      const [plain, chunks] = [framed(frame), [] as Uint8Array[]];
      for (let at = 0; at < plain.length; at += 2 ** 14) chunks.push(withLength(back().encrypt(plain.subarray(at, at + 2 ** 14))));
      return concatBytes(...chunks);
    };
    this.passes.set(bytesToHex(sealed), exported("pass", 32));
    const greeting = { now: this.#now(), card: undefined, pass: login || passed ? { sealed, until: 2n ** 40n } : undefined };
    return {
      passed,
      login: login !== undefined,
      requests: requests.filter(({ body }) => body.type !== "follow"),
      greeting: concatBytes(Uint8Array.of(0xf1), nonce, seal(encode(Greeting, greeting))),
      seal,
    };
  }

  #context(enc: Uint8Array, head: Uint8Array, pass: Uint8Array, psk: Uint8Array) {
    const { key } = this.card.terms;
    const privateKey = createPrivateKey({ format: "jwk", key: { ...jwk(key), d: Buffer.from(this.#secret).toString("base64url") } });
    const dh = diffieHellman({ privateKey, publicKey: createPublicKey({ format: "jwk", key: jwk(enc) }) });
    const shared = kem.expand(kem.extract(none, "eae_prk", dh), "shared_secret", concatBytes(enc, key), 32);
    const info = concatBytes(fromText("noterelay/1/visit request\0"), head);
    const mode = Uint8Array.of(pass.length > 0 ? 1 : 0);
    const context = concatBytes(mode, hpke.extract(none, "psk_id_hash", pass), hpke.extract(none, "info_hash", info));
    const secret = hpke.extract(shared, "secret", psk);
    const exporter = hpke.expand(secret, "exp", context, 32);
    return {
      forward: sequence(hpke.expand(secret, "key", context, 16), hpke.expand(secret, "base_nonce", context, 12)),
      exported: (purpose: string, size: number) => hpke.expand(exporter, "sec", fromText(`noterelay/1/visit ${purpose}`), size),
    };
  }
}
