// A wallet's recovery words, which are twelve of BIP-39's English list.
import { generateMnemonic, mnemonicToEntropy, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { check } from "./errors.js";
import { Key } from "./keys.js";
import type { Network } from "./network.js";

const count = 12;
/** No two words on the list begin with so many like letters. */
const distinctLetters = 4;

/** Draws words at random. Show them, have the owner type them back, and then call `protect`. Store them on no device. */
export const newWords = (): string[] => generateMnemonic(wordlist).split(" ");

/**
 * Returns the words of a text as people type or paste them: in any case, and with any marks between.
 * If they are numbered from 1 on, the numbers give the order, so that columns can be pasted.
 */
function split(text: string): string[] {
  check(typeof text === "string", "malformed", "recovery words are text");
  const plain = text
    .normalize("NFKC")
    .toLowerCase()
    .replace(/\p{Cf}/gu, "");
  const typed = [...plain.matchAll(/(?:([0-9]+)[^\p{L}\p{M}0-9]*)?([\p{L}\p{M}]+)/gu)].map(([, number, word = ""]) => ({ number, word }));
  const byNumber = new Map(typed.map(({ number, word }) => [Number(number), word]));
  const ordered = typed.flatMap((_, i) => byNumber.get(i + 1) ?? []);
  return ordered.length === typed.length ? ordered : typed.map(({ word }) => word);
}

const quoted = (word: string) => `"${[...word].slice(0, 20).join("")}"`;

/** Reads words that a person has typed. Its Rejected names the first one that is not on the list. */
export function parseWords(text: string): string[] {
  const typed = split(text);
  for (const [i, word] of typed.entries()) {
    const like = word.length >= distinctLetters && wordlist.find((listed) => listed.startsWith(word.slice(0, distinctLetters)));
    const hint = like ? `: is it "${like}"?` : "";
    check(wordlist.includes(word), "malformed", `word ${i + 1}, ${quoted(word)}, is not on the list of recovery words${hint}`);
  }
  check(typed.length === count, "malformed", `a wallet has ${count} recovery words, and not ${typed.length}`);
  const apart = "these words do not belong together: one is wrong, or two have changed places";
  check(validateMnemonic(typed.join(" "), wordlist), "checksum", apart);
  return typed;
}

/** Checks that a text has the words that were shown. Its Rejected names the first that differs. */
export function confirmWords(shown: string[], text: string): void {
  for (const [i, word] of split(text).slice(0, count).entries())
    check(word === shown[i], "malformed", `word ${i + 1} is "${shown[i]}", and not ${quoted(word)}`);
  parseWords(text);
}

/** Returns the recovery key that some words give. */
export const recoveryKeyOf = (net: Network, words: string): Key =>
  new Key(net.digest("recovery words", mnemonicToEntropy(parseWords(words).join(" "), wordlist)));
