// A wallet can read and spend its account only in a treasury whose tellers the network file lists.
// It does not guess at others: each balance and each refusal names the treasuries that it is about.
import { check } from "./errors.js";
import type { Network } from "./network.js";

/** Reports a treasury that the network trusts, and lists no tellers for. */
export const lacksTellers = (network: Network, treasury: string): boolean => network.tellers.get(treasury)?.length === 0;

export const isUnlisted = (network: Network, treasury: string): boolean => !network.tellers.get(treasury)?.length;

/** Returns the trusted treasuries that have tellers, in the order of the network file. */
export const treasuriesOf = (network: Network): string[] => network.trustedAccounts.filter((treasury) => !isUnlisted(network, treasury));

export function checkListed(listed: boolean, treasury: string): asserts listed {
  const cause = `the network file does not list the tellers of the treasury ${treasury}`;
  check(listed, "unlisted_treasury", `${cause}: get the new network file from your operator`);
}
