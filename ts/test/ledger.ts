// A wallet's chain that lives in memory, and notes for it.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { encode } from "../src/codec.js";
import { Draft, type Terms } from "../src/draft.js";
import { Note, zeroHash } from "../src/format.js";
import type { AskStanding } from "../src/heirs.js";
import { formatAddress, Network, type Incoming, type Key } from "../src/index.js";
import { emptyHead, openChange, replay, type Step } from "../src/ledger.js";
import { decodeMovements, type Entry } from "../src/movements.js";
import { Opener, type Waiting } from "../src/opening.js";
import { applyChange, emptyRegister, type Policy } from "../src/register.js";
import { noRoute } from "../src/route.js";
import type { Content } from "../src/seal.js";
import { reasons } from "../src/slips/reasons.js";
import { sealSlip, slipOpener } from "../src/slips/sealing.js";
import { why, type Payment, type Slip } from "../src/slips/slip.js";
import { alice, description, keyOf } from "./world.js";

export const treasury = new Uint8Array(32).fill(7);
export const secondTreasury = new Uint8Array(32).fill(8);
export const foreign = new Uint8Array(32).fill(9);
export const [desk, otherDesk, teller, secondTeller] = [keyOf(0x70), keyOf(0x71), keyOf(0x6e), keyOf(0x6f)];
export const network = new Network({
  ...description,
  trusted_accounts: [treasury, secondTreasury].map(bytesToHex),
  tellers: { [bytesToHex(treasury)]: [formatAddress(teller.address)], [bytesToHex(secondTreasury)]: [formatAddress(secondTeller.address)] },
});
export const anyone: Policy = { anyone: true, senders: [], label: undefined };
export const position = { operator: 0, epoch: 1n, entry: 1n };
export const none = new Uint8Array();
let made = 0;

const stampOf = (sender: Key, account: Uint8Array) => ({ account, partition: sender.address, number: BigInt(++made), index: 0 });

function envelope(sender: Key, account?: Uint8Array): Waiting {
  const note = { id: randomBytes(32), to: alice.address, stamp: account && stampOf(sender, account), sealed: none };
  return { position, note, id: note.id, stamp: note.stamp, from: sender.address, memo: none };
}

/** A plain note for Alice. With an account it is an earlier release's output. */
export function plainFrom(sender: Key, amount: bigint, account?: Uint8Array, more: Partial<Content> = {}): Waiting {
  const plain = { from: sender.address, asset: "USD", amount, memo: none, route: noRoute, ...more };
  return { ...envelope(sender, account), from: plain.from, plain, memo: plain.memo };
}

/** A direct note for Alice, or with an account a payment straight to her own balance. */
export function noteFrom(sender: Key, amount: bigint, account?: Uint8Array, more: Partial<Payment> = {}): Waiting {
  if (!account) return plainFrom(sender, amount, undefined, more);
  const payment = { payer: sender.address, payee: alice.address, ref: randomBytes(16), asset: "USD", amount, ...more };
  return { ...envelope(sender, account), slip: { type: "transfer", payment, memo: none, enclosure: none } };
}

async function open(note: Note): Promise<Waiting> {
  const [opened] = await new Opener(network, alice).open([{ position, note }]);
  assert(opened);
  return opened;
}

/** An output for Alice, which is really sealed and opened. */
export const slipFrom = async (sender: Key, account: Uint8Array, slip: Slip): Promise<Waiting> =>
  open(await sealSlip(network, sender, alice.address, slip, stampOf(sender, account)));

export function bounceOf(output: Note | undefined, account: Uint8Array): Promise<Waiting> {
  assert(output);
  const stamp = { account, partition: output.to, number: 0n, index: 0 };
  return open({ id: randomBytes(32), to: alice.address, stamp, sealed: encode(Note, output) });
}

/** The operators' answers, when each of these desks has left, and named the one beside it. */
export function left(account: Uint8Array, ...line: [Key, Key?][]): { standing: AskStanding } {
  const standing = (address: Uint8Array) => {
    const found = line.find(([desk]) => equalBytes(desk.address, address));
    return Promise.resolve({ type: "standing", account, closed: found !== undefined, leaving: { heir: found?.[1]?.address } } as const);
  };
  return { standing };
}

export class Ledger {
  head = emptyHead();
  outputs: Note[] = [];
  consumed = 0;
  entries: Entry[] = [];
  changeBytes = 0;
  readonly #steps: Step[] = [];
  readonly register = emptyRegister();

  /** Commits a draft, and reads it back from its bytes as another device would. */
  async write<T>(book: (draft: Draft) => T | Promise<T>, terms: Partial<Terms> = {}): Promise<T> {
    const draft = await Draft.begin({ network, key: alice, time: Date.now(), ...left(zeroHash), ...terms }, this.head, this.register);
    const result = await book(draft);
    const { transition, next } = await draft.sign();
    this.#steps.push(transition);
    this.changeBytes = transition.change.length;
    this.head = { ...next, ...replay(network, alice, this.#steps.slice(Number(next.checkpoint) - 1)) };
    const change = openChange(network, alice, transition);
    applyChange(this.register, next.number, change);
    [this.outputs, this.consumed] = [transition.outputs, transition.consumed.length];
    this.entries = decodeMovements(change.movements ?? none).entries;
    return result;
  }

  consume(notes: Waiting[], terms: Partial<Terms> = {}): Promise<Incoming[]> {
    return this.write(async (draft) => {
      const shown = [];
      for (const note of notes) shown.push(await draft.consume(note));
      return shown.filter((note) => note !== undefined);
    }, terms);
  }

  pay(to: Key, amount: bigint): Promise<void> {
    const payout = { key: randomBytes(16), terms: new Uint8Array(16) };
    return this.write((draft) => draft.pay({ to: to.address, asset: "USD", amount, memo: none }, payout));
  }

  /** Opens an output as its recipient, and gives its kind and amount too. */
  async opened(by: Key, index = 0): Promise<Slip & { says: string }> {
    const output = this.outputs[index];
    assert(output, "the transition lacks that output");
    const { slip } = await (await slipOpener(network, by)).slip(output);
    return { ...slip, says: `${slip.type} ${"payment" in slip ? slip.payment.amount : "amount" in slip ? slip.amount : ""}` };
  }

  /** The return that a recipient would make of an output. */
  async returnBy(recipient: Key, more: Partial<Payment> = {}, signer = recipient): Promise<Waiting> {
    const slip = await this.opened(recipient);
    assert(slip.type === "transfer");
    const payment = { ...slip.payment, ...more };
    return slipFrom(signer, zeroHash, { type: "return", treasury: zeroHash, by: alice.address, payment, why: why(reasons.untrusted) });
  }

  get dollars(): bigint {
    return this.head.balances.get("USD") ?? 0n;
  }
}
