// What a wallet keeps between visits: each door's card, clock and pass, and how long its line is.
import { gcm } from "@noble/ciphers/aes.js";
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { encode } from "./codec.js";
import type { Card, Pass } from "./door.js";
import type { Store } from "./store.js";
import { Token } from "./token.js";
import type { Login } from "./visit.js";

const record = "doors";
const nonceBytes = 12;
/** The round trip is the median of this many, so that one operator that was frozen does not count. */
const tripsKept = 5;

export interface Door {
  /** It is verified. */
  card: Card;
  /** When the door last said that this card is its newest, by the device's clock. */
  heardAt: number;
  /** Added to the device's clock, it gives the door's time when a visit that leaves now arrives. */
  offsetMs: number;
  pass?: (Pass & { until: bigint }) | undefined;
}

interface Stored {
  doors: [string, Door][];
  trips: number[];
}

/** All of it can be asked for again, so the store's failures are for the wallet's own reads and writes to report. */
export class Known {
  readonly loaded: Promise<void>;
  /** How much later a visit arrives for each of its bytes, behind a proxy that first reads all of it. */
  lagMsPerByte = 0;
  #doors = new Map<string, Door>(); // by URL
  #trips: number[] = [];
  #saved = { doors: new Map<string, Door>(), tripMs: 0 };
  /** A pass is of use only with the token and the key that earned it, so no others can open its secret. */
  readonly #wrapper: Uint8Array;

  constructor(
    { network, key, token }: Login,
    private readonly store: Store,
  ) {
    this.#wrapper = network.digest("kept pass", key.seed(), encode(Token, token));
    this.loaded = this.#load().catch(() => undefined);
  }

  doorAt(url: string): Door | undefined {
    return this.#doors.get(url);
  }

  /** It writes to the store only when the next wallet would gain by that, which is not after most visits. */
  keep(url: string, door: Door): void {
    this.#doors.set(url, door);
    const saved = this.#saved.doors.get(url);
    const same = saved && equalBytes(saved.card.terms.key, door.card.terms.key) && Math.abs(saved.offsetMs - door.offsetMs) < 2000;
    const samePass = Math.abs(Number((saved?.pass?.until ?? 0n) - (door.pass?.until ?? 0n))) < 60_000;
    if (!same || !samePass) this.#save();
  }

  /** How long the first byte of an answer takes, or 0 before any has come. */
  get tripMs(): number {
    return this.#trips.toSorted((a, b) => a - b)[this.#trips.length >> 1] ?? 0;
  }

  timed(tripMs: number): void {
    this.#trips = [...this.#trips, Math.max(tripMs, 1)].slice(-tripsKept);
    if (Math.abs(this.tripMs - this.#saved.tripMs) > 25 + this.#saved.tripMs / 2) this.#save();
  }

  async #load(): Promise<void> {
    const { doors = [], trips = [] } = ((await this.store.get(record)) ?? {}) as Partial<Stored>;
    const unwrap = (secret: Uint8Array) => gcm(this.#wrapper, secret.subarray(0, nonceBytes)).decrypt(secret.subarray(nonceBytes));
    for (const [url, { pass, ...door }] of doors) {
      try {
        this.#doors.set(url, { ...door, pass: pass && { ...pass, secret: unwrap(pass.secret) } });
      } catch {
        this.#doors.set(url, door); // the wallet has another token now
      }
    }
    this.#trips = trips;
    this.#saved = { doors: new Map(this.#doors), tripMs: this.tripMs };
  }

  #save(): void {
    this.#saved = { doors: new Map(this.#doors), tripMs: this.tripMs };
    const wrap = (secret: Uint8Array, nonce = randomBytes(nonceBytes)) => concatBytes(nonce, gcm(this.#wrapper, nonce).encrypt(secret));
    const doors = [...this.#doors].map(([url, { pass, ...door }]) => [
      url,
      { ...door, pass: pass && { ...pass, secret: wrap(pass.secret) } },
    ]);
    this.store.put(record, { doors, trips: this.#trips }).catch(() => undefined);
  }
}
