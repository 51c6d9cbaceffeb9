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
  if (!operator.voting) return ["warn", `not voting: ${Math.floor((100 * operator.current_shards) / shards)}% of shards are ready`];
  return operator.disk_full ? ["warn", "voting, disk full"] : ["good", "voting"];
}

const voters = (view) => view.operators.filter((operator) => operator.voting);

function drawVerdict(view) {
  const voting = voters(view).length, all = view.operators.length;
  const full = voters(view).filter((operator) => operator.disk_full).length;
  const tally = `${voting} of ${all} operators vote`;
  if (voting < view.needed) verdict("bad", `No majority: ${tally}, and writes need ${view.needed}`);
  else if (voting - full < view.needed) verdict("bad", `New notes are refused: ${full} of ${all} operators' disks are full`);
  else verdict(voting - full < all ? "warn" : "good", `Majority: ${tally}${full ? `, ${full} with a full disk` : ""}`);
}

function drawOperators(view) {
  list($("#operators"), "#operator", view.operators, (card, operator) => {
    const [tone, state] = standing(operator, view.shards);
    card.className = `card ${tone}`;
    say($("h3", card), operator.name);
    say($(".state", card), state);
    const figures = { lag: count(operator.lag), age: time(operator.root_age_ms), rate: count(operator.saved_per_s), nodes: count(operator.nodes) };
    // An operator cannot tell what it lacks in shards that it has not caught up in.
    if (!operator.voting) figures.lag = figures.age = "unknown";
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

// The last views that could tell. They stay on the page, marked with their time, while newer ones cannot.
const known = { mailboxes: null, root: null };
const clock = (view) => new Date(view.at).toLocaleTimeString();

// uncounted says why a view's mailboxes are not the network's, or returns "" if they are.
function uncounted(view) {
  if (!view.mailboxes_counted) return "This operator is catching up, or one of its nodes does not answer.";
  if (voters(view).length < view.needed) return "There is no majority.";
  return view.root_error && known.root ? "The account cannot be read." : "";
}

function drawMailboxes(view) {
  const why = uncounted(view);
  if (!why) known.mailboxes = view;
  const mailboxes = (known.mailboxes ?? view).deepest_mailboxes;
  const instead = known.mailboxes ? `As of ${clock(known.mailboxes)}.` : mailboxes.length > 0 ? "Only what this operator holds." : "Unknown.";
  say($("#uncounted"), why && `${instead} ${why}`);
  $("#mailboxes").classList.toggle("stale", Boolean(why));
  $("#drained").hidden = Boolean(why) || mailboxes.length > 0;
  list($("#mailboxes"), "#mailbox", mailboxes, (row, box) => {
    say($("span", row), box.desk === undefined ? (box.address ?? "a mailbox") : `desk ${box.desk}`);
    say($("b", row), count(box.notes));
    row.title = box.address ?? "Only its account and the operators see which.";
    row.style.setProperty("--share", box.notes / mailboxes[0].notes);
  });
}

function drawRoot(view, before) {
  if (view.root || !view.root_error) known.root = view.root ? view : null;
  const root = known.root?.root, error = view.root_error;
  $("#locked").hidden = Boolean(root || error);
  $("#fold").hidden = !root;
  $("#fold").classList.toggle("stale", Boolean(error));
  say($("#root-error"), error ? `${root ? `As of ${clock(known.root)}. ` : ""}Cannot read the root: ${error}` : "");
  say($("#account"), root ? `${root.account}: ${root.numbers.length} partitions under one root` : "Account");
  if (!root) return;
  say($("#height"), count(root.height));
  say($("#hash"), root.hash);
  const longest = Math.max(1, ...root.numbers);
  $("#partitions").style.setProperty("--digits", count(longest).length);
  list($("#partitions"), "#partition", root.numbers, (tile, number, desk) => {
    say($("small", tile), String(desk));
    say($("b", tile), count(number));
    tile.title = `Desk ${desk} is at transition ${count(number)}`;
    tile.classList.toggle("moved", number > before?.numbers[desk]);
    tile.style.setProperty("--share", number / longest);
  });
}

// drawAge names the source of the figures, and gives their age in milliseconds unless that is null.
export function drawAge(view, age) {
  say($("#source"), `as seen by ${view.operators[view.operator].name}${age === null ? "" : `, ${count(age / 1000)} s ago`}`);
}

export function draw(view, samples) {
  say($("#network"), view.network);
  drawVerdict(view);
  drawOperators(view);
  drawTraffic(view, samples);
  drawMailboxes(view);
  drawRoot(view, samples.at(-2)?.root);
}
