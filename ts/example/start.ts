// Loads what the page must know before it can open a wallet.
import { fetchDirectory, Network, type Directory } from "../src/index.js";

/** How long the page waits for the other operators' directories. */
const othersMs = 2000;

export async function loadNetwork(): Promise<{ network: Network; directory: Directory }> {
  try {
    const network = await Network.fetch("../network.json");
    const own = await fetchDirectory(network, "../directory.json");
    return { network, directory: isEmpty(own) ? await directoryOfOthers(network).catch(() => own) : own };
  } catch (error) {
    // These two are how `fetch` says that it got no answer.
    if (!(error instanceof TypeError || error instanceof DOMException)) throw error;
    const advice = "Check your connection and reload, or restore your key on another operator's page.";
    throw new Error(`The operator that serves this page does not answer. ${advice}`, { cause: error });
  }
}

const isEmpty = ({ names, decimals }: Directory) => names.size === 0 && decimals.size === 0;

/** A directory is signed, so any operator's will do. Without it, two pages would write one amount in two ways. */
function directoryOfOthers(network: Network): Promise<Directory> {
  const urls = network.operators.flatMap(({ web }) => web.slice(0, 1));
  const fetched = urls.map(async (url) => {
    const directory = await fetchDirectory(network, new URL("directory.json", url.replace(/^ws/, "http")));
    if (isEmpty(directory)) throw new Error("this operator has no directory either");
    return directory;
  });
  const late = new Promise<never>((_, reject) => setTimeout(reject, othersMs));
  return Promise.race([Promise.any(fetched), late]);
}
