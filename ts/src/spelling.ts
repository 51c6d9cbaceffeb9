// Which idempotency keys may be used for the first time. testdata/vectors/id.json holds both clients to one rule.
import { fromText } from "./codec.js";
import { check } from "./errors.js";

/** Rejects what no release has taken for an id. */
export function checkID(id: string): void {
  check(typeof id === "string" && id !== "" && fromText(id).length <= 256, "bad_payment", "an id is text of 1 to 256 bytes");
}

/** What shows as nothing or as a space, and what stands for bytes that are not UTF-8. */
const unseen = /(?! )[\p{Cc}\p{Cf}\p{Cs}\p{Z}\p{Default_Ignorable_Code_Point}\u2800\ufffd]/u;

const commonNames: Record<string, string> = {
  "\t": "a tab",
  "\n": "a line feed",
  "\r": "a carriage return",
  "\u00a0": "a no-break space",
  "\ufeff": "a byte order mark",
};

/** Says why saving, copying or retyping an id could give another that reads the same, and that would pay again. */
export function flawOf(id: string): string | undefined {
  const [found] = unseen.exec(id) ?? [];
  if (found) {
    const code = (found.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0");
    if (/[\p{Cs}\ufffd]/u.test(found)) return "has bytes that are not UTF-8";
    return `has ${commonNames[found] ?? "an invisible character"} (U+${code})`;
  }
  if (id !== id.trim()) return "has a space at its start or end";
  return id === id.normalize("NFC") ? undefined : "has a letter that is not in its composed form (NFC)";
}
