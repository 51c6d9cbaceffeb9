// Loads what the page must know before it can open a wallet.
import { fetchDirectory, Network, type Directory } from "../src/index.js";

/** How long the page waits for the other operators' directories before it opens. */
const othersMs = 2000;
/** The longest wait between two tries of a silent operator. */
const longestMs = 60_000;

/** Calls `onDirectory` at most once, which is after it has returned if the operators that have one are slow. */
export async function loadNetwork(onDirectory: (directory: Directory) => void): Promise<Network> {
  try {
    const network = await Network.fetch("../network.json");
    const own = await fetchDirectory(network, "../directory.json");
    const found = isEmpty(own) ? directoryOfOthers(network) : Promise.resolve(own);
    await Promise.race([found.then(onDirectory, () => {}), pause(othersMs)]);
    return network;
  } catch (error) {
    // These two are how `fetch` says that it got no answer.
    if (!(error instanceof TypeError || error instanceof DOMException)) throw error;
    const advice = "Check your connection and reload, or restore your key on another operator's page.";
    throw new Error(`The operator that serves this page does not answer. ${advice}`, { cause: error });
  }
}

const isEmpty = ({ names, decimals }: Directory) => names.size === 0 && decimals.size === 0;

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A directory is signed, so any operator's will do. Without it, two pages would write one amount in two ways. */
function directoryOfOthers(network: Network): Promise<Directory> {
  let found = false;
  async function ask(url: string): Promise<Directory> {
    for (let wait = othersMs / 2; !found; wait = Math.min(2 * wait, longestMs)) {
      const directory = await fetchDirectory(network, new URL("directory.json", url.replace(/^ws/, "http"))).catch(() => undefined);
      if (directory && isEmpty(directory)) break;
      if (directory) return directory;
      await pause(wait);
    }
    throw new Error("this operator gave no directory");
  }
  return Promise.any(network.operators.flatMap(({ web }) => web.slice(0, 1)).map(ask)).finally(() => (found = true));
}
