// The shop's request, or the offer, that the page was opened with.
import { isOffer, isRequest } from "../src/index.js";

/** Returns the link that has yet to be answered, if any. */
export const linkedRequest = (): string | undefined =>
  isRequest(location.hash) ? location.href : (history.state as string | null) || undefined;

/** Takes the link out of the page's address, so that a new one shows there. The history's state keeps it through a reload. */
export const holdLink = (link: string): void => history.replaceState(link, "", location.pathname + location.search);

/** Call it once the user has had the answer to a link, or given one. */
export function dropLink(): void {
  history.replaceState(null, "");
}

/** Returns the link of an offer that the user has yet to take or to leave, if any. */
export const linkedOffer = (): string | null => (isOffer(location.hash) ? location.hash.slice(1) : sessionStorage.getItem("offer"));

/** Is `holdLink` for an offer. The history's state is the request's, so the tab's storage keeps it. */
export function holdOffer(link: string): void {
  sessionStorage.setItem("offer", link);
  history.replaceState(history.state, "", location.pathname + location.search);
}

export const dropOffer = (): void => sessionStorage.removeItem("offer");
