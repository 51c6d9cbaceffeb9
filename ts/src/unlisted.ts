// A network file from before a treasury was trusted, or had tellers, cannot read a wallet's account there. It must not call that
// wallet empty, close a payment's id as an overdraft, or consume a trusted treasury's advice as a forgery. So the wallet stops.
import { check } from "./errors.js";
import type { Network } from "./network.js";

export const lacksTellers = (network: Network, treasury: string): boolean => network.tellers.get(treasury)?.length === 0;

export const isUnlisted = (network: Network, treasury: string): boolean => !network.tellers.get(treasury)?.length;

export const hasTellers = (network: Network): boolean => [...network.tellers.values()].some((tellers) => tellers.length > 0);

/** Reports whether the network file seems older than a treasury's tellers. One that trusts only others may have made its choice, so that stops only a wallet which has nothing else. */
export const predates = (network: Network, treasury: string): boolean => network.tellers.size === 0 || lacksTellers(network, treasury);

/** Anyone can found a treasury and send advices, so a file that trusts none stops only a key whose own balance falls short. */
export const mayMissAccounts = (network: Network, fallsShort: boolean): boolean =>
  network.tellers.size === 0 ? fallsShort : network.trustedAccounts.some((treasury) => lacksTellers(network, treasury));

export function checkListed(listed: boolean): void {
  const cause = "a treasury keeps this wallet's money at tellers, which the network file does not list";
  check(listed, "unlisted_treasury", `${cause}: get the new network file from your operator`);
}
