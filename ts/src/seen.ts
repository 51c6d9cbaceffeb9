// Keeps the tellers' advices that wait, so that a wallet which starts again is not sent them again. Each is in another part of a node's disk.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Sealed } from "./mailbox.js";
import type { Network } from "./network.js";
import type { Store } from "./store.js";
import { maxSeen } from "./wire.js";

const record = "seen";
/** Larger ones have long memos, and would make each write slow. */
const mostBytes = 4096;

/** Notes that transition `number` had not consumed. A fetch leaves them out only while the chain is still there. */
export interface Seen {
  number: bigint;
  notes: Sealed[];
}

const nameOf = ({ number, notes }: Seen) => [number, ...notes.map(({ note }) => bytesToHex(note.id))].join();

/** They can be fetched again, so the store's failures are for the wallet's own reads and writes to report. */
export class SeenNotes {
  #seen: Promise<Seen | undefined> | undefined;
  #name = "";

  constructor(
    private readonly network: Network,
    private readonly store: Store,
  ) {}

  get(): Promise<Seen | undefined> {
    return (this.#seen ??= (this.store.get(record) as Promise<Seen | undefined>).then(
      (seen) => ((this.#name ||= seen ? nameOf(seen) : ""), seen),
      () => undefined,
    ));
  }

  keep(number: bigint, waiting: Sealed[]): void {
    const notes = waiting.filter(({ note }) => this.network.isFromTeller(note) && note.sealed.length <= mostBytes).slice(0, maxSeen);
    const seen = { number, notes };
    if (nameOf(seen) === this.#name || (notes.length === 0 && !this.#name)) return;
    [this.#seen, this.#name] = [Promise.resolve(seen), nameOf(seen)];
    this.store.put(record, seen).catch(() => undefined);
  }
}
