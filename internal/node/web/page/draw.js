// Puts a view on the page. All that comes from the node is set as text.
import { plot } from "./plot.js";

export const $ = (selector, within = document) => within.querySelector(selector);

const count = (n) => Math.round(n).toLocaleString("en");
const time = (ms) => (ms === null ? "–" : ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms > 0 && ms < 10 ? ms.toFixed(1) : count(ms)} ms`);

// say leaves unchanged text alone, so that it can be selected, and is not read out again.
export function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// list keeps one copy of a template for each item.
function list(parent, template, items, fill) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append($(template).content.firstElementChild.cloneNode(true));
  items.forEach((item, i) => fill(parent.children[i], item, i));
}

export function verdict(tone, text) {
  $("#verdict").className = `pill ${tone}`;
  say($("#verdict"), text);
}

function standing(operator, shards) {
  if (!operator.answers) return ["bad", "no answer"];
  if (!operator.voting) return ["warn", `catching up, ${Math.floor((100 * operator.current_shards) / shards)}% of shards`];
  return operator.disk_full ? ["warn", "voting, disk full"] : ["good", "voting"];
}

function drawOperators(view) {
  const voting = view.operators.filter((operator) => operator.voting).length;
  const tally = `${voting} of ${view.operators.length} operators vote`;
  if (voting < view.needed) verdict("bad", `No majority: ${tally}, and writes need ${view.needed}`);
  else verdict(voting < view.operators.length ? "warn" : "good", `Majority: ${tally}`);
  list($("#operators"), "#operator", view.operators, (card, operator) => {
    const [tone, state] = standing(operator, view.shards);
    card.className = `card ${tone}`;
    say($("h3", card), operator.name);
    say($(".state", card), state);
    const figures = { lag: count(operator.lag), age: time(operator.root_age_ms), rate: count(operator.saved_per_s), nodes: count(operator.nodes) };
    for (const [name, text] of Object.entries(figures)) say($(`.${name}`, card), operator.answers ? text : "–");
  });
}

function drawTraffic(view, samples) {
  say($("#saved"), count(view.saved_per_s));
  say($("#committed"), count(view.committed_per_s));
  say($("#p50"), time(view.ack_p50_ms));
  say($("#p99"), time(view.ack_p99_ms));
  plot($("#throughput"), samples, { first: "saved_per_s", second: "committed_per_s" });
  plot($("#latency"), samples, { first: "ack_p50_ms", second: "ack_p99_ms" });
}

function drawMailboxes(mailboxes) {
  $("#drained").hidden = mailboxes.length > 0;
  list($("#mailboxes"), "#mailbox", mailboxes, (row, box) => {
    say($("span", row), box.desk === undefined ? (box.address ?? "a mailbox") : `desk ${box.desk}`);
    say($("b", row), count(box.notes));
    row.title = box.address ?? "Only its account and the operators see which.";
    row.style.setProperty("--share", box.notes / mailboxes[0].notes);
  });
}

function drawRoot({ root, root_error: error }, before) {
  $("#locked").hidden = Boolean(root || error);
  $("#fold").hidden = !root;
  say($("#root-error"), error ? `Cannot read the root: ${error}` : "");
  say($("#account"), root ? `${root.account}: ${root.numbers.length} partitions under one root` : "Account");
  if (!root) return;
  say($("#height"), count(root.height));
  say($("#hash"), root.hash);
  const longest = Math.max(1, ...root.numbers);
  list($("#partitions"), "#partition", root.numbers, (tile, number, desk) => {
    say($("small", tile), String(desk));
    say($("b", tile), count(number));
    tile.title = `Desk ${desk} is at transition ${count(number)}`;
    tile.classList.toggle("moved", number > before?.numbers[desk]);
    tile.style.setProperty("--share", number / longest);
  });
}

export function draw(view, samples) {
  say($("#network"), view.network);
  say($("#source"), `as seen by ${view.operators[view.operator].name}`);
  drawOperators(view);
  drawTraffic(view, samples);
  drawMailboxes(view.deepest_mailboxes);
  drawRoot(view, samples.at(-2)?.root);
}
