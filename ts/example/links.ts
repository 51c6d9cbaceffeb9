// The shop's request that the page was opened with.
import { isRequest } from "../src/index.js";

/** Returns the link that has yet to be answered, if any. */
export const linkedRequest = (): string | undefined =>
  isRequest(location.hash) ? location.href : (history.state as string | null) || undefined;

/** Takes the link out of the page's address, so that a new one shows there. The history's state keeps it through a reload. */
export const holdLink = (link: string): void => history.replaceState(link, "", location.pathname + location.search);

/** Call it once the user has had the answer to a link, or given one. */
export function dropLink(): void {
  history.replaceState(null, "");
}
