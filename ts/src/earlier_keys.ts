// What a recovered wallet's earlier keys were told of its accounts. A thief may have spoiled those chains.
import { Chain } from "./chain.js";
import { Rejected } from "./errors.js";
import { advisedEntries, vetted } from "./incoming.js";
import type { Key } from "./keys.js";
import { openChange, type Step } from "./ledger.js";
import { front, pagesFrom } from "./mailbox.js";
import { decodeMovements, type Entry } from "./movements.js";
import type { Network } from "./network.js";
import { Opener } from "./opening.js";
import type { Pool } from "./pool.js";

/** Returns those changes in order. One may come twice. */
export async function underEarlierKeys(pool: Pool): Promise<Entry[]> {
  const { network, key } = pool.login;
  const all = [];
  for (const earlier of key.earlier()) {
    const entries = vetted(network, key.wallet, await advisedTo(pool, earlier)).filter(({ treasury }) => treasury);
    all.push(entries.sort((a, b) => Number((a.entry ?? 0n) - (b.entry ?? 0n))));
  }
  return all.flat();
}

/** Reads a key's mailbox and then its chain, since advices move that way. */
async function advisedTo(pool: Pool, key: Key): Promise<Entry[]> {
  const { network } = pool.login;
  const [entries, opener, chain] = [[] as Entry[], new Opener(network, key), new Chain(pool, key)];
  for await (const { notes } of pagesFrom(pool, 0n, front, new Set(), undefined, key)) {
    const opened = await opener.open(notes.filter(({ note }) => network.isFromTeller(note)));
    entries.push(...opened.flatMap((note) => advisedEntries(network, note)));
  }
  const [last] = await chain.read(0n);
  for await (const step of chain.steps(1n, last?.header.number ?? 0n)) entries.push(...recordedIn(network, key, step));
  return entries;
}

function recordedIn(net: Network, key: Key, step: Step): Entry[] {
  try {
    const { movements } = openChange(net, key, step);
    return (movements && decodeMovements(movements))?.entries ?? [];
  } catch (error) {
    if (error instanceof Rejected) return [];
    throw error;
  }
}
