// A wallet is stored under one operator's page, and a shop's link may name another's.
import type { Network } from "../src/index.js";
import { make } from "./dom.js";

/** Links to the other operators' pages, each with this page's request or offer. */
export function linksToOtherPages(network: Network, link: string): HTMLElement[] {
  const { hash } = new URL(link, location.href);
  return network.operators.flatMap(({ name, web }) => {
    const pages = web.flatMap((url) => (/^wss?:\/\//.test(url) ? [new URL(`wallet/${hash}`, url.replace(/^ws/, "http"))] : []));
    const others = pages.filter(({ origin }) => origin !== location.origin);
    return others.map(({ href, host }) => {
      const item = make("li", {});
      item.append(Object.assign(make("a", { textContent: `${name} (${host})` }), { href }));
      return item;
    });
  });
}
