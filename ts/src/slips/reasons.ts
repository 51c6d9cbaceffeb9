// Why money did not move, or moved back. A reason's number is its place here.
import { toText } from "../codec.js";

const texts = {
  none: "",
  lowBalance: "the balance is too low",
  expired: "the order's deadline had passed",
  otherTerms: "the id was used for a different payment",
  payeeLeft: "the desk to pay has left its treasury",
  payeeFull: "the mailbox of the address to pay is full",
  payeeIsTeller: "the address to pay is a teller's, and tellers do not trade",
  formerBank: "the address to pay is no longer a bank of the treasury",
  fromBank: "a bank of the treasury cannot spend a wallet's account",
  noTellers: "the treasury has no tellers, so it cannot pay a wallet: propose a change of members that adds them",
  longMemo: "the operators' disks are too full for so long a memo",
  untrusted: "the recipient does not credit this sender",
  turnedDown: "the application turned it down",
  deskDirect: "a direct note from a desk debits nothing, so it is only a message",
  replacedKey: "the sender has replaced the key that signed it",
  manyAssets: "the recipient cannot hold more assets, or more of this one",
  misrouted: "it was sent to a key that has no part in it",
  unreadable: "it cannot be read",
  neverPaid: "it returns more than its sender was paid",
  notOwed: "the desk does not owe the sender that much",
  atHome: "its money is in the payee's account at a teller",
  recalled: "its payer recalled it",
  payeeIsDesk: "the address is a desk's, and was paid as a wallet",
  claimed: "the payment is final: its payee is a desk, a bank, or a wallet that has been used",
  tooSoon: "the treasury's period for claiming has not passed",
  noSuchCredit: "the payee's teller knows of no such unclaimed payment",
  noHeir: "it belongs to a desk that has left with no heir",
  payerUnproved: "it returns a payout that a desk passed on, and only its sender says that it was this wallet's",
  paced: "too many keys that were never paid have sent orders",
  unproved: "it may bring back a payment of an earlier release, and is in suspense until someone settles it",
  unclaimed: "the payee has not claimed the money",
  orderPaid: "the order was paid",
  alreadyPaid: "the request had been paid already",
  noSuchSale: "the payee has paid no such request",
  overRefund: "the refunds would come to more than was paid",
  manyRefunds: "the sale has had too many refunds",
  frozen: "the account is frozen",
  overPaymentLimit: "it is over the limit for one payment",
  overDailyLimit: "it would pass the limit for one day",
  barredAsset: "the payer's limits allow no payment of this asset",
  controlsSet: "the controls are set",
  controlsChanged: "another change of the controls came first",
  removedKey: "it returns a payout, and its sender has been removed since",
  paidSince: "this key has made another payment meanwhile",
};

export const reasons = Object.fromEntries(Object.keys(texts).map((name, number) => [name, number])) as Record<keyof typeof texts, number>;

export const reasonText = (reason: number): string => Object.values(texts)[reason] ?? `reason ${reason}`;

/** Returns an application's own words, or else those of the reason. */
export const wordsOf = ({ reason, words }: { reason: number; words: Uint8Array }): string => toText(words) || reasonText(reason);
