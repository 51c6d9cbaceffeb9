// Asks the node for a view once a second, while the page is visible.
import { drawClose, noticeChains, readClose } from "./close.js";
import { $, draw, drawAge, forget, mayBeCutOff, say, verdict } from "./draw.js";
import { SPAN } from "./plot.js";

const EVERY = 1000, PATIENCE = 5000, NAMES_EVERY = 10_000;
const OLD = 2500; // a view of this age is no longer shown as current
// Only these are ever sent. Anything else could be a secret key that was pasted by mistake.
const TOKEN = /^nr(token|view)1\.[\w-]+$/, PASS = /^[\w-]+$/, CLOSES = /^([\w-]{43}\.[\w-]{43}(\.\w+)?,?)+$/;

let samples = []; // the last minute's views, each with its time
let viewer = null; // the access that they were read with
let network = null;
let names = null; // of the desks, by address
let namesAt = 0; // when they were read
let failure = null; // why the last request brought no view

// A link's ticket and pass move to this tab's storage, out of the address bar and any screenshot.
function takeLink(address) {
  const link = new URLSearchParams(address.split("#")[1]?.replace(/[^\w-]+$/, "")); // less any end of a sentence
  if (!link.has("token")) return false;
  sessionStorage.token = link.get("token").match(TOKEN)?.[0] ?? "";
  sessionStorage.pass = link.get("pass")?.match(PASS)?.[0] ?? "";
  sessionStorage.closes = link.get("closes")?.match(CLOSES)?.[0] ?? "";
  history.replaceState(null, "", location.pathname);
  return Boolean(sessionStorage.token);
}

function takeToken(event) {
  event.preventDefault();
  const text = $("#token").value.trim();
  $("#token").value = "";
  if (takeLink(text)) return say($("#mistake"), "");
  const mistake = text.includes("nrsecret") ? "That is a secret key. It was not sent anywhere." : "That is not an access token.";
  say($("#mistake"), TOKEN.test(text) ? "" : `${mistake} A token starts with "nrtoken1."`);
  sessionStorage.token = TOKEN.test(text) ? text : "";
  sessionStorage.pass = sessionStorage.closes = ""; // they came with the link, and end with it
}

function trouble(text) {
  $("#trouble").hidden = !text;
  say($("#trouble"), text);
}

// offerOthers links to the other operators' pages, with the same access. Those that last answered come first.
function offerOthers(place) {
  const links = [];
  const last = samples.at(-1);
  const others = (network?.operators ?? []).map((operator, i) => ({ ...last?.operators[i], ...operator }));
  const rank = ({ answers, voting }) => (voting ? 0 : answers ? 1 : 2);
  for (const { name, web, answers } of others.sort((a, b) => rank(a) - rank(b))) {
    const page = web.map((url) => new URL("./", url.replace(/^ws/, "http"))).find(({ host }) => host !== location.host);
    if (!page) continue;
    page.hash = new URLSearchParams({ token: sessionStorage.token ?? "", pass: sessionStorage.pass ?? "", closes: sessionStorage.closes ?? "" });
    const textContent = answers === false ? `${name} (${failure ? "was down" : "no answer"})` : name;
    links.push(Object.assign(document.createElement("a"), { href: page, textContent }));
  }
  // Links that are replaced lose the focus, and any click that has begun.
  if (links.map((link) => link.outerHTML).join("") !== place.innerHTML) place.replaceChildren(...links);
}

// showAge runs between views too, so that figures grow old while the node is silent or the tab hidden.
function showAge() {
  const last = samples.at(-1);
  const age = last ? Date.now() - last.at : 0;
  const old = Boolean(failure) || age > OLD;
  $("main").classList.toggle("stale", old);
  if (last) drawAge(last, old ? age : null);
  if (old) verdict(failure?.tone ?? "", failure?.text ?? "Waiting for new figures");
}

// The node has checked its directory's signatures, and this page shows only that node's word.
async function fetchNames() {
  const response = await fetch("directory.json", { signal: AbortSignal.timeout(PATIENCE) });
  if (!response.ok && response.status !== 404) throw new Error(`directory.json: ${response.status}`);
  const { desks } = response.status === 200 ? await response.json() : { desks: [] };
  return new Map(desks.map(({ address, name }) => [address, name]));
}

async function refresh() {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}`, "Noterelay-Pass": sessionStorage.pass ?? "", "Noterelay-Closes": noticeChains() };
  const response = await fetch("live.json", { headers, signal: AbortSignal.timeout(PATIENCE) });
  if (!response.ok && !response.headers.has("Noterelay-Node")) throw new Error(`a proxy answered ${response.status}`);
  const locked = response.status === 401;
  if (locked || viewer !== JSON.stringify(headers)) {
    viewer = JSON.stringify(headers);
    samples = [];
    forget();
  }
  $("#entry").hidden = !locked;
  $("main").hidden = locked || (!response.ok && samples.length === 0);
  if (!response.ok) {
    failure = { tone: "", text: locked ? "Needs a token" : "No figures" };
    return trouble(locked && !sessionStorage.token ? "" : await response.text());
  }
  // Unlike performance.now, this clock goes on while the device sleeps.
  const view = { ...(await response.json()), at: Date.now() };
  const close = await readClose(view);
  view.notes_per_s = view.saved_per_s + view.paid_per_s;
  // An operator that has just fallen silent took its last second's count with it.
  view.incomplete = view.operators.some(({ answers }, i) => !answers && samples.at(-1)?.operators[i].answers);
  samples = [...samples.filter((sample) => view.at - sample.at < SPAN), view];
  failure = null;
  trouble("");
  draw(view, samples, names);
  drawClose(close, names);
  $("#others").hidden = !mayBeCutOff(view);
  if (mayBeCutOff(view)) offerOthers($("#others span"));
}

function lost() {
  failure = { tone: "bad", text: "This node does not answer" };
  if ($("#trouble a")) return;
  trouble("This node does not answer, and the page keeps trying. The network may be fine.");
  offerOthers($("#trouble").appendChild(document.createElement("span")));
}

$("#entry").addEventListener("submit", takeToken);
addEventListener("hashchange", () => takeLink(location.href));
document.addEventListener("visibilitychange", showAge);
setInterval(showAge, 250);
takeLink(location.href);

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, EVERY));
  try {
    // It is read each time, so that no link takes the viewer's access to a seat's old holder.
    if (!document.hidden || !network) network = await (await fetch("network.json", { signal: AbortSignal.timeout(PATIENCE) })).json();
    if (!names || (!document.hidden && Date.now() - namesAt > NAMES_EVERY)) [names, namesAt] = [await fetchNames(), Date.now()];
    if (!document.hidden) await refresh();
  } catch (error) {
    console.warn(error);
    lost();
  }
  showAge();
  await pause;
}
