// The choice of where a payment comes from. It shows only for a wallet with money outside its default source.
import type { Holdings } from "../src/index.js";
import { find, make } from "./dom.js";

const choice = () => find<HTMLSelectElement>("#source");

export const sourceName = (source: string) => (source === "own" ? "Own balance" : `Account in the treasury ${source.slice(0, 8)}…`);

/** Returns what one source has of an asset. With no source it is the default's. */
export function heldIn({ own, treasuries, accounts }: Holdings, source = treasuries[0] ?? "own", asset: string): bigint {
  const balances = source === "own" ? own : accounts.find(({ treasury }) => treasury === source)?.balances;
  return balances?.get(asset) ?? 0n;
}

/** Lists the sources that have money, and keeps the user's choice while that is among them. */
export function showSources(holdings: Holdings | undefined): void {
  if (!holdings) return;
  const all = [...holdings.treasuries, "own"];
  const funded = all.filter((source) => [...holdings.balances.keys()].some((asset) => heldIn(holdings, source, asset) > 0n));
  const listed = funded.some((source) => source !== all[0]) ? funded : [];
  if (listed.join() === [...choice().options].map(({ value }) => value).join()) return;
  const chosen = choice().value;
  choice().replaceChildren(...listed.map((value) => Object.assign(make("option", { textContent: sourceName(value) }), { value })));
  if (listed.includes(chosen)) choice().value = chosen;
  find("#source-entry").hidden = listed.length === 0;
}

/** Returns the `from` of a new payment, or nothing for the default. */
export const chosenSource = (): string | undefined => choice().value || undefined;

/** Returns the treasury that trades are made in, or nothing for the default. The key's own balance cannot trade. */
export const chosenTreasury = (): string | undefined => (chosenSource() === "own" ? undefined : chosenSource());
