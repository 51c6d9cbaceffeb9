// What an opened note says to the wallet's owner, and what the chain records of it.
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { maxU64 } from "./codec.js";
import { isOfAccount, zeroHash } from "./format.js";
import { formatAddress } from "./keys.js";
import { present, type Entry } from "./movements.js";
import type { Network } from "./network.js";
import type { Waiting } from "./opening.js";
import { timeOf } from "./seal.js";
import { reasons, reasonText } from "./slips/reasons.js";
import { events } from "./slips/slip.js";
import { noteIDOf } from "./slips/source.js";

/** A note for this wallet. */
export interface Incoming {
  noteID: string;
  /** When the sender says that it made the note, in Unix milliseconds. */
  time: number;
  /** Nothing backs a direct note's amount. Any other was paid by its sender's chain. */
  direct: boolean;
  /** Who signed it. */
  from: string;
  asset: string;
  amount: bigint;
  memo: Uint8Array;
  /** The payer has not signed the memo, so only `from` vouches for it. */
  memoUnproved?: boolean;
  /** It is a teller's advice. Its money is in the wallet's account in this treasury, and in the balance, without being collected. */
  treasury?: string;
  /** The payer's name for the payment, in hexadecimal. */
  ref?: string;
  /** Why its amount is not credited. */
  discarded?: string;
  /** It waits for a desk, whose own program decides whether to credit it. */
  unjudged?: boolean;
  /** It is not credited, and goes back to its sender. */
  returned?: boolean;
  /** The note id of this wallet's own payment, which it brings back. Its memo says why. */
  returns?: string;
  /** The payer has recalled this credit, since the wallet had not claimed it in time. */
  takenBack?: boolean;
  /** Who paid, if the teller or desk `from` only passes it on. */
  payer?: string;
  /** The same, on the word of one that this wallet does not trust. Either way, the memo is not that one's own. */
  claimedPayer?: string;
  /** The note id of a direct note that `from` says it did not credit. Its memo says why. */
  declines?: string;
}

const declined = (note: Uint8Array) => ({
  declines: bytesToHex(note),
  discarded: "it says that a direct note was not credited",
  returned: false,
});

/** Returns what a note says, with a verdict only if no booking could give another. */
export function describe(net: Network, waiting: Waiting): Incoming {
  const { id, stamp, from, memoUnproved, unreadable } = waiting;
  const memo = waiting.slip?.type === "advice" && !net.isFromHome(waiting.note, waiting.wallet) ? new Uint8Array() : waiting.memo;
  const known = { noteID: bytesToHex(id), time: timeOf(id), direct: !stamp, asset: "", amount: 0n, memo };
  if (unreadable) return { ...known, from: "", discarded: unreadable };
  const { payer, ...said } = contentOf(net, waiting);
  const opened = { ...known, from: formatAddress(from), ...said, ...present({ memoUnproved: memoUnproved && memo.length > 0 }) };
  if (!payer || equalBytes(payer, from) || !stamp || !isOfAccount(stamp)) return opened;
  // Anyone can found a treasury, so only a trusted one's member is believed about whose payment it passes on.
  return { ...opened, [net.tellers.has(bytesToHex(stamp.account)) ? "payer" : "claimedPayer"]: formatAddress(payer) };
}

function contentOf(
  net: Network,
  { note, plain, slip, paid, wallet }: Waiting,
): Partial<Omit<Incoming, "payer">> & { payer?: Uint8Array | undefined } {
  if (plain) {
    const { asset, amount, route } = plain;
    if (route.returns?.number === 0n && !paid) return { asset, amount, ...declined(route.returns.note) };
    return { asset, amount, payer: route.returns ? undefined : route.for?.partition };
  }
  if (slip?.type === "declined") return paid ? {} : { asset: slip.asset, amount: slip.amount, ...declined(slip.note) };
  if (slip?.type === "transfer" || slip?.type === "return" || slip?.type === "deposit") {
    const { asset, amount, ref, payer } = slip.payment;
    return { asset, amount, ref: bytesToHex(ref), payer: slip.type === "transfer" && !paid ? payer : undefined };
  }
  if (slip?.type !== "advice" || !slip.moved || !net.isFromHome(note, wallet)) return {};
  const { asset, amount, party } = slip.moved;
  const advised = { asset, amount, ref: bytesToHex(slip.ref), treasury: bytesToHex(note.stamp.account) };
  if (slip.event === events.returned) return { ...advised, returns: noteIDOf(advised.ref) };
  if (slip.event === events.takenBack) return { ...advised, payer: party, takenBack: true, discarded: reasonText(reasons.recalled) };
  return slip.event === events.credited ? { ...advised, payer: party } : {};
}

/** Reports whether a note is only a teller's answer to this wallet, or tells of money that the wallet had already. Nobody is shown those. */
export function isBookkeeping(net: Network, { note, slip, wallet }: Waiting): boolean {
  const news: number[] = [events.credited, events.returned, events.takenBack];
  if (slip?.type === "denial" || slip?.type === "offers") return net.isFromTeller(note);
  return slip?.type === "advice" && net.isFromHome(note, wallet) && !news.includes(slip.event);
}

const advisedKinds = [
  undefined,
  "paid",
  "refused",
  "received",
  "refunded",
  "taken_back",
  undefined,
  "swept",
  "gave",
  "offered",
  "got",
  "released",
  "settled",
] as const;

/** Returns the changes to the wallet's account that a note tells of, if it is such an advice. One that only another device can vet names its signer. */
export function advisedEntries(net: Network, { note, from, slip, paid, memo, memoUnproved, wallet }: Waiting): Entry[] {
  if (slip?.type !== "advice" || paid || !slip.moved || slip.entry === 0n || !net.mayBeFromHome(note, wallet)) return [];
  const via = net.tellers.has(bytesToHex(note.stamp.account)) ? "" : formatAddress(from);
  const [kind = "uncredited", { party, asset, amount, why }] = [advisedKinds[slip.event], slip.moved];
  const said = ["paid", "refused", "received"].includes(kind) ? { memo, memoUnproved } : { memo: why.words, memoUnproved: true };
  const time = Number(slip.first ?? timeOf(note.id)); // or a repeat could date a verdict after a recovery that came between them
  const place = { ref: bytesToHex(slip.ref), treasury: bytesToHex(note.stamp.account), entry: slip.entry, time };
  const moved = { party: equalBytes(party, zeroHash) ? "" : formatAddress(party), asset, amount: amount < maxU64 ? amount : maxU64 };
  const trade = slip.trade && { ...slip.trade, ref: bytesToHex(slip.trade.ref) };
  const told: Entry = { kind, ...moved, ...place, ...present({ via, trade, reason: why.reason, ...(said.memo.length > 0 ? said : {}) }) };
  if (kind !== "gave" || !trade) return [told];
  // One verdict tells of both legs.
  return [
    told,
    { ...told, kind: "got", asset: trade.asset, amount: trade.amount, entry: slip.entry + 1n, trade: { ...trade, asset, amount } },
  ];
}

/** Keeps such an entry only if its signer is the wallet's home, in a treasury that this device trusts. */
export function vetted(net: Network, wallet: Uint8Array, entries: Entry[]): Entry[] {
  return entries.flatMap((entry) => {
    const { via, ...told } = entry;
    if (!via || !entry.treasury) return entry;
    const home = net.homeOf(wallet, hexToBytes(entry.treasury));
    return home && formatAddress(home) === via ? told : [];
  });
}

/** Returns what the chain records of any other booked note with an amount. */
export function entryOf({ from, payer, claimedPayer, asset, amount, direct, discarded, returned, returns, ref }: Incoming): Entry {
  const kind = returned ? "sent_back" : discarded ? "uncredited" : returns ? "refunded" : "received";
  const parties = (payer ?? claimedPayer) ? { party: payer ?? "", via: from } : { party: from };
  return { kind, ...parties, asset, amount, direct, ...present({ ref: direct ? undefined : ref }) };
}
