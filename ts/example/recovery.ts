// Gives a wallet its recovery words, and recovers one from them. The words are only ever in this tab's memory.
import { confirmWords, newWords, recoverWallet, recoveryAddressOf, type Network, type Wallet } from "../src/index.js";
import { field, find, InDoubt, make, onSubmit, runInForm, tell } from "./dom.js";
import type { Keyring } from "./keyring.js";
import { counted, why, whyFailed } from "./words.js";

/** Shows a new wallet its words at once, and offers them to any other that is not known to have some. */
export async function wireProtection(network: Network, wallet: Wallet, keyring: Keyring, isNew: boolean): Promise<void> {
  let words: string[] = [];
  const showStep = (step: "offer" | "write" | "confirm" | "done") => {
    for (const part of find("#protection").querySelectorAll<HTMLElement>("[data-step]")) part.hidden = part.dataset.step !== step;
    find("#words").replaceChildren(...(step === "write" ? words.map((textContent) => make("li", { textContent })) : []));
    field("typed-words").value = "";
  };
  const showWords = () => {
    if (words.length === 0) words = newWords();
    showStep("write");
  };
  const finish = async (text: string, recovery?: string) => {
    words = [];
    showStep("done");
    tell("#protection .notice", text, "saved");
    await keyring.noteWords(wallet.address, recovery);
    find("#reminder").hidden = true; // the words are a better copy than the key's file
    await keyring.noteCopy(wallet.address);
  };

  find("#get-words").onclick = () =>
    runInForm("#protection", async () => {
      const has = await wallet.isProtected().catch((error: unknown) => Promise.reject(new Error(whyFailed(error))));
      if (has) await finish("This wallet has recovery words already, and they cannot be changed.");
      else showWords();
    });
  find("#wrote-words").onclick = () => showStep("confirm");
  find("#words-again").onclick = showWords;
  onSubmit("#protection", async () => {
    const typed = field("typed-words").value;
    confirmWords(words, typed);
    const verdict = await wallet.protect(typed);
    if (verdict.outcome === "in_doubt") throw new InDoubt(`${why(verdict)} Keep the words, and press the button again.`);
    if (verdict.outcome === "refused") throw new Error(`These words do not protect the wallet: ${verdict.reason}`);
    await finish("Your words now protect this wallet. Keep the paper away from this device.", recoveryAddressOf(network, typed));
  });

  if (isNew) showWords();
  else showStep("offer");
  find("#protection").hidden = network.tellers.size === 0 || (await keyring.hasWords(wallet.address));
}

export interface RecoveredKey {
  keyFile: string;
  refused: boolean;
}

/** Returns the text of a new key's file, and has the page say what became of the earlier keys. */
export async function recoverKey(network: Network, token: string | undefined, words: string): Promise<RecoveredKey> {
  const address = recoveryAddressOf(network, words);
  if (!token) throw new Error(`Enter an access token too. If yours was for one address, ask for one for ${address}.`);
  const { key, cancelled, ...verdict } = await recoverWallet({ network, token, words });
  const offers = cancelled > 0 ? ` The money of ${counted(cancelled, "open offer")} is back in your balance.` : "";
  const outcomes = {
    saved: `Your wallet is back, with the same address. No earlier key can spend its money.${offers}`,
    in_doubt: `${why(verdict)} Earlier keys can spend until it has. Keep this page open until it shows your balance.`,
    refused: `A treasury has not taken this key: ${verdict.reason}. Ask it to freeze your wallet.`,
  };
  tell("#recovered", outcomes[verdict.outcome], verdict.outcome);
  return { keyFile: key.export(), refused: verdict.outcome === "refused" };
}
