// The desks' names and the assets' decimals, as more than half of a trusted account's founding desks signed them.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, fromText, list, struct, text, u8 } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Account, Address } from "./format.js";
import { fetchText } from "./http.js";
import { formatAddress, parseAddress, verifySignature } from "./keys.js";
import type { Network } from "./network.js";

export interface Directory {
  /** By address. */
  names: Map<string, string>;
  /** By asset. */
  decimals: Map<string, number>;
}

interface DirectoryFile {
  desks: { name: string; address: string }[];
  assets: { name: string; decimals: number }[];
  account: {
    name: string;
    threshold?: number;
    partitions: string[];
    auditors: string[];
    banks?: string[];
    tellers?: string[];
    claim_seconds?: number;
  };
  signatures: Record<string, string>;
}

const Entries = struct({
  desks: list(struct({ name: text(64), address: Address }), 1024),
  assets: list(struct({ name: text(64), decimals: u8 }), 1024),
});

function read(json: string) {
  const { account, desks, assets, signatures } = JSON.parse(json) as DirectoryFile;
  const [partitions, tellers] = [account.partitions.map(parseAddress), (account.tellers ?? []).map(parseAddress)];
  const founders = partitions.filter((key) => !tellers.some((teller) => formatAddress(teller) === formatAddress(key)));
  const entries = { desks: desks.map(({ name, address }) => ({ name, address: parseAddress(address) })), assets };
  return {
    founders: founders.map((key) => ({ key, signature: hexToBytes(signatures[formatAddress(key)] ?? "") })),
    account: encode(Account, {
      ...account,
      name: fromText(account.name),
      partitions,
      auditors: account.auditors.map(parseAddress),
      banks: (account.banks ?? []).map(parseAddress),
      tellers,
      claimSeconds: account.claim_seconds ?? 0,
    }),
    signedBytes: encode(Entries, entries),
  };
}

/** Reads a directory's file, and checks its signatures. */
export function parseDirectory(network: Network, json: string): Directory {
  const { founders, account, signedBytes } = rejectAs("malformed", "not a directory of desks", () => read(json));
  const id = network.digest("account", account);
  check(network.trustedAccounts.includes(bytesToHex(id)), "wrong_network", "the directory is of an account that is not trusted");
  const digest = network.digest("directory", id, signedBytes);
  const signers = founders.filter(({ key, signature }) => signature.length === 64 && verifySignature(key, digest, signature));
  check(signers.length > founders.length / 2, "too_few_signers", "too few of the account's desks have signed the directory");

  // Read back from the signed bytes, so that nothing else in the file can have a say.
  const { desks, assets } = decode(Entries, signedBytes);
  return {
    names: new Map(desks.map(({ name, address }) => [formatAddress(address), name])),
    decimals: new Map(assets.map(({ name, decimals }) => [name, decimals])),
  };
}

/** Reads any node's /directory.json. It is empty if the node has none. */
export async function fetchDirectory(network: Network, url: string | URL): Promise<Directory> {
  const { status, text } = await fetchText(url);
  if ([204, 404].includes(status)) return { names: new Map(), decimals: new Map() };
  check(status === 200, "bad_reply", `${String(url)} answered with status ${status}`);
  return parseDirectory(network, text);
}
