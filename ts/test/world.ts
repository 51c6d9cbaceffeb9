// The network and the keys of docs/internals/encoding.md's worked values.
import { formatAddress, Key, Network } from "../src/index.js";

export function keyOf(first: number): Key {
  const seed = new Uint8Array(32);
  seed[0] = first;
  return new Key(seed);
}

export const alice = keyOf(0x61);
export const bob = keyOf(0x62);

export const description = {
  id: "6fb133172b55d2d1c47e08b2d52ecf45838d5df921397c451788f3ceaf41d8be",
  name: "home",
  shards: 1024,
  operators: [0, 1, 2, 3, 4].map((i) => ({ name: `operator ${i}`, key: formatAddress(keyOf(i).address), web: [String(i)] })),
};
export const home = new Network(description);
