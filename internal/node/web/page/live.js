// Asks the node for a view once a second, while the page is visible.
import { $, draw, say, verdict } from "./draw.js";
import { SPAN } from "./plot.js";

const EVERY = 1000, PATIENCE = 5000;
let samples = null; // the first view's rates span the time since anyone last looked, so it is not plotted
let network = null;

// A link's token and pass move to this tab's storage, out of the address bar and any screenshot.
function takeLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!link.has("token")) return;
  for (const name of ["token", "pass"]) sessionStorage[name] = (link.get(name) ?? "").replace(/[^\w.-]/g, "");
  history.replaceState(null, "", location.pathname);
}

function trouble(text) {
  $("#trouble").hidden = !text;
  say($("#trouble"), text);
}

// offerOthers links to the other operators' pages, with the same access.
function offerOthers() {
  for (const { name, web } of network?.operators ?? []) {
    const page = web[0] && new URL("./", web[0].replace(/^ws/, "http"));
    if (!page || page.host === location.host) continue;
    page.hash = new URLSearchParams({ token: sessionStorage.token ?? "", pass: sessionStorage.pass ?? "" });
    $("#trouble").append(Object.assign(document.createElement("a"), { href: page, textContent: name }));
  }
}

function show(view) {
  const at = performance.now();
  samples = samples ? [...samples.filter((sample) => at - sample.at < SPAN), { ...view, at }] : [];
  trouble("");
  draw(view, samples);
}

async function refresh() {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}`, "Noterelay-Pass": sessionStorage.pass ?? "" };
  const response = await fetch("live.json", { headers, signal: AbortSignal.timeout(PATIENCE) });
  const locked = response.status === 401;
  $("#entry").hidden = !locked;
  $("main").className = response.ok ? "" : "stale";
  $("main").hidden = locked || (!response.ok && !samples);
  if (response.ok) return show(await response.json());
  verdict("", locked ? "Needs a token" : "No figures");
  trouble(locked && !sessionStorage.token ? "" : await response.text());
}

function lost() {
  $("main").className = "stale";
  verdict("bad", "This node does not answer");
  if ($("#trouble a")) return;
  trouble("This node does not answer, and the page keeps trying. The network may be fine.");
  offerOthers();
}

$("#entry").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = $("#token").value.replace(/[^\w.-]/g, "");
});
addEventListener("hashchange", takeLink);
takeLink();

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, EVERY));
  try {
    network ??= await (await fetch("network.json", { signal: AbortSignal.timeout(PATIENCE) })).json();
    if (!document.hidden) await refresh();
  } catch (error) {
    console.warn(error);
    lost();
  }
  await pause;
}
