// The noterelay client for browsers. docs/wallets.md is its guide.
export { fromText, toText } from "./codec.js";
export { Unanswered } from "./request.js";
export { messageOf, Rejected, type FailureClass } from "./errors.js";
export type { Receipt } from "./format.js";
export { newID } from "./keyed.js";
export { formatAddress, Key, parseAddress } from "./keys.js";
export type { Balances } from "./ledger.js";
export type { Incoming } from "./mailbox.js";
export { Network, type Description } from "./network.js";
export type { Sent } from "./outbox.js";
export { obstacleOf, type Obstacle, type Outcome, type Verdict } from "./outcome.js";
export type { OperatorState } from "./pool.js";
export { verifyReceipt } from "./proof.js";
export type { Payment } from "./seal.js";
export { browserStore, memoryStore, type Store } from "./store.js";
export { expiryOf, holderOf } from "./token.js";
export { Wallet, type WalletOptions } from "./wallet.js";
export type { Collected, Part } from "./writer.js";
