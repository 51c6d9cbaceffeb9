// A wallet's chain that lives in memory, and notes for it.
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { Draft, type Terms } from "../src/draft.js";
import type { Note } from "../src/format.js";
import { fromText, Network, type Incoming, type Key } from "../src/index.js";
import { emptyHead, openChange, replay, type Step } from "../src/ledger.js";
import type { Waiting } from "../src/mailbox.js";
import { applyChange, emptyRegister, type Policy } from "../src/register.js";
import { noRoute } from "../src/route.js";
import { opener, type Content } from "../src/seal.js";
import { alice, description, keyOf } from "./world.js";

export const treasury = new Uint8Array(32).fill(7);
export const secondTreasury = new Uint8Array(32).fill(8);
export const network = new Network({ ...description, trusted_accounts: [treasury, secondTreasury].map(bytesToHex) });
export const [desk, otherDesk] = [keyOf(0x70), keyOf(0x71)];
export const anyone: Policy = { anyone: true, senders: [], label: undefined };
export const position = { operator: 0, epoch: 1n, entry: 1n };
let made = 0;

/** A note for Alice. With an account it is an output. */
export function noteFrom(sender: Key, amount: bigint, account?: Uint8Array, more: Partial<Content> = {}): Waiting {
  const stamp = account && { account, partition: sender.address, number: BigInt(++made), index: 0 };
  const note = { id: crypto.getRandomValues(new Uint8Array(32)), to: alice.address, stamp, sealed: new Uint8Array() };
  return { position, note, content: { from: sender.address, asset: "USD", amount, memo: new Uint8Array(), route: noRoute, ...more } };
}

export class Ledger {
  head = emptyHead();
  outputs: Note[] = [];
  changeBytes = 0;
  readonly #steps: Step[] = [];
  readonly register = emptyRegister();

  /** Commits a draft, and reads it back from its bytes as another device would. */
  async write<T>(book: (draft: Draft) => T | Promise<T>, terms: Partial<Terms> = {}): Promise<T> {
    const draft = new Draft({ network, key: alice, ...terms }, this.head, this.register);
    const result = await book(draft);
    const { transition, next } = await draft.sign();
    this.#steps.push(transition);
    this.changeBytes = transition.change.length;
    this.head = { ...next, ...replay(network, alice, this.#steps.slice(Number(next.checkpoint) - 1)) };
    applyChange(this.register, next.number, openChange(network, alice, transition));
    this.outputs = transition.outputs;
    return result;
  }

  consume(notes: Waiting[], terms: Partial<Terms> = {}): Promise<Incoming[]> {
    return this.write((draft) => notes.map((note) => draft.consume(note)), terms);
  }

  pay(to: Key, amount: bigint): Promise<void> {
    const payout = { key: new Uint8Array(16), terms: new Uint8Array(16) };
    return this.write((draft) => draft.pay({ to: to.address, asset: "USD", amount, memo: new Uint8Array() }, payout));
  }

  async opened(by: Key, index = 0): Promise<Content> {
    const output = this.outputs[index];
    assert(output, "the transition lacks that output");
    return (await opener(network, by))(output);
  }

  /** The return that a recipient would make of an output. */
  async returnBy(recipient: Key, account = treasury, reason = ""): Promise<Waiting> {
    const { amount, route } = await this.opened(recipient);
    const [output] = this.outputs;
    assert(output?.stamp);
    return noteFrom(recipient, amount, account, {
      memo: fromText(reason),
      route: { ...route, returns: { ...output.stamp, note: output.id } },
    });
  }

  get dollars(): bigint {
    return this.head.balances.get("USD") ?? 0n;
  }
}
