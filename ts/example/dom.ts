// Small helpers for the document. What others wrote reaches it only through textContent.
import { messageOf, type Outcome } from "../src/index.js";

export function find<T extends HTMLElement = HTMLElement>(selector: string, within: ParentNode = document): T {
  const found = within.querySelector<T>(selector);
  if (!found) throw new Error(`the page lacks ${selector}`);
  return found;
}

export const field = (id: string) => find<HTMLInputElement>(`#${id}`);

export const make = (tag: string, properties: Partial<HTMLElement>) => Object.assign(document.createElement(tag), properties);

/** Leaves unchanged text alone, so that it can be selected, and is not read out again. */
export function say(selector: string, text: string): void {
  const element = find(selector);
  if (element.textContent !== text) element.textContent = text;
}

/** Puts a message in one of the page's notices. An empty one hides it. */
export function tell(selector: string, text: string, tone: Outcome | "" = ""): void {
  say(selector, text);
  find(selector).className = `notice ${tone}`;
}

const drawn = new Map<string, string>();

/** Leaves an unchanged list alone, so that a refresh takes away no focus or selection, and closes no row. */
export function show(selector: string, children: HTMLElement[]): void {
  const markup = children.map((child) => child.outerHTML).join("");
  if (drawn.get(selector) !== markup) find(selector).replaceChildren(...children);
  drawn.set(selector, markup);
}

/** An error after which a write may have taken effect. */
export class InDoubt extends Error {}

/** Runs a form's task, and locks the form meanwhile. What the task throws goes to the form's notice. */
export async function runInForm(selector: string, task: () => Promise<void>): Promise<void> {
  const [fields, notice] = [find<HTMLFieldSetElement>(`${selector} fieldset`), `${selector} .notice`];
  tell(notice, "");
  fields.disabled = true;
  const shown = find(notice); // the task may take the form off the page
  await task().catch((error: unknown) => tell(notice, sentence(messageOf(error)), error instanceof InDoubt ? "in_doubt" : "refused"));
  fields.disabled = false;
  shown.scrollIntoView({ block: "nearest" });
}

/** Has a form run a task when it is submitted, and then `after`. Its notice stays until the next edit. */
export function onSubmit(selector: string, task: (button: string | undefined) => Promise<void>, after?: () => void): void {
  const form = find(selector);
  form.oninput = () => tell(`${selector} .notice`, "");
  form.onsubmit = (event) => {
    event.preventDefault();
    void runInForm(selector, () => task(event.submitter?.id)).then(after);
  };
}

/** The client's messages are clauses. */
export const sentence = (clause: string): string => clause.charAt(0).toUpperCase() + clause.slice(1) + (clause.endsWith(".") ? "" : ".");

/** Drops the second click of a double click, which would land on whatever the first had brought up. */
export function ignoreDoubleClicks(): void {
  const ignore = (event: MouseEvent) => {
    if (event.detail < 2 || !(event.target instanceof HTMLButtonElement)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener("click", ignore, { capture: true });
}

export function copyOnClick(button: HTMLElement, text: string): void {
  const label = button.textContent;
  button.onclick = async () => {
    const [copied] = await Promise.allSettled([navigator.clipboard.writeText(text)]);
    button.textContent = copied.status === "fulfilled" ? "Copied" : "Not allowed";
    setTimeout(() => (button.textContent = label), 2000);
  };
}

export function download(name: string, text: string): void {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
