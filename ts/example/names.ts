// What the treasury's signed directory calls its desks.
import { field, find } from "./dom.js";
import { short } from "./words.js";

let names = new Map<string, string>();

/** Returns a desk's name, and for any other address its two ends. */
export const nameOf = (address: string): string => names.get(address) ?? short(address);

/** Says who an address is, for someone who is about to pay it. Without a directory there is nothing to say. */
export function whoIs(address: string): string {
  const name = names.get(address);
  if (name) return `${name}, a desk in the treasury's signed directory`;
  return names.size > 0 ? "This address is not in the treasury's directory of desks." : "";
}

/** Takes the directory's names, and offers those desks in the forms that pay and buy. */
export function useNames(signed: Map<string, string>): void {
  names = signed;
  const menu = find<HTMLSelectElement>("#desks");
  for (const each of [menu, find("#dealer")]) each.append(...[...names].map(([address, name]) => new Option(name, address)));
  find("#dealer-entry").hidden = names.size === 0;
  menu.onchange = () => (field("to").value = menu.value);
  field("to").addEventListener("input", () => (menu.value = ""));
  find("#desks-entry").hidden = names.size === 0;
}

/** Fills in the form's recipient. The menu then names no desk. */
export function setRecipient(text: string): void {
  field("to").value = text;
  field("desks").value = "";
}
