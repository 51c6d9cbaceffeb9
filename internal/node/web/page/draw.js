// Puts a view on the page. All that comes from the node is set as text.
import { plot } from "./plot.js";

export const $ = (selector, within = document) => within.querySelector(selector);

const LITTLE_ROOM = 2 ** 30, FEW_DAYS = 7;

const count = (n) => Math.round(n).toLocaleString("en");
const time = (ms) => (ms === null ? "–" : ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms > 0 && ms < 10 ? ms.toFixed(1) : count(ms)} ms`);

const size = (bytes) => {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
};

const share = (part, all) => `${Math.ceil((100 * part) / all)}%`;

// say leaves unchanged text alone, so that it can be selected, and is not read out again.
export function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// list keeps one copy of a template for each item.
export function list(parent, template, items, fill) {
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
  if (operator.disk_hung) return ["bad", "a disk does not answer"];
  if (operator.waits_for && operator.current_shards === 0) return ["warn", "not voting: it waits for others"];
  if (operator.current_shards === 0) return ["warn", "not voting: it is catching up"];
  if (!operator.voting) return ["warn", `not voting in ${share(shards - operator.current_shards, shards)} of shards: a node is down or catching up`];
  if (operator.writable_shards < shards) return ["warn", "voting, but cut off from a majority"];
  if (operator.unsteady) return ["warn", "voting, but catching up or stopping"];
  if (operator.disk_full) return ["warn", "voting, disk full"];
  if (operator.shards_without_room > 0) return ["warn", "voting, but too few others have room"];
  if ((operator.disk_spare_bytes ?? Infinity) < LITTLE_ROOM) return ["warn", "voting, but its disk is nearly full"];
  if ((operator.disk_days_left ?? Infinity) < FEW_DAYS) return ["warn", "voting, but its disk fills within a week"];
  if (operator.owed_chains > 0) return ["warn", `voting, but its archive lacks history of ${count(operator.owed_chains)} of its chains`];
  return operator.archive_failing ? ["warn", "voting, but its archive fails"] : ["good", "voting"];
}

const voters = (view) => view.operators.filter((operator) => operator.voting);

const silent = (view) => view.operators.filter((operator) => !operator.answers).length;

// mayBeCutOff reports whether a majority that this operator cannot hear may be taking the writes that it cannot.
export const mayBeCutOff = (view) => view.shards_without_majority > 0 && silent(view) >= view.needed;

function drawVerdict(view) {
  const voting = voters(view).length, all = view.operators.length;
  const full = view.operators.filter((operator) => operator.disk_full).length;
  const stalled = view.shards_without_majority, cramped = view.shards_without_room;
  const slow = view.tellers.filter((teller) => teller.slow).length;
  const tally = `${voting} of ${all} operators vote`;
  const where = (shards) => (shards < view.shards ? ` in ${share(shards, view.shards)} of shards` : "");
  if (mayBeCutOff(view) && silent(view) === all - 1) verdict("bad", "This operator reaches nobody");
  else if (mayBeCutOff(view)) verdict("bad", `No majority: ${tally} within this one's reach, and writes need ${view.needed}`);
  else if (stalled > 0 && voting >= view.needed) verdict("bad", `No majority${where(stalled)}: ${tally}, but too few reach each other`);
  else if (stalled > 0) verdict("bad", `No majority${where(stalled)}: ${tally}, and writes need ${view.needed}`);
  else if (cramped > 0) verdict("bad", `New notes are refused${where(cramped)}: ${full} of ${all} operators' disks are full`);
  else if (slow > 0) verdict("bad", `Wallets' payments wait: ${slow} of ${view.tellers.length} tellers are stopped or behind. Majority: ${tally}`);
  else if (voting < view.needed) verdict("warn", `Majority in every shard, so writes go on: ${tally} in all of them`);
  else verdict(view.operators.some((operator) => standing(operator, view.shards)[0] !== "good") || view.resumed_from_unproven_disks ? "warn" : "good", `Majority: ${tally}${full ? `, ${full} with a full disk` : ""}`);
}

function drawNotices(view) {
  const resumed = view.resumed_from_unproven_disks;
  say($("#unproven"), resumed ? `${new Date(resumed.at).toLocaleString()}: ${resumed.why} ${resumed.what_to_do}` : "");
  const waiting = view.operators.filter((operator) => operator.waits_for);
  $("#waits").hidden = waiting.length === 0;
  list($("#waits ol"), "#wait", [...new Set(waiting.map((operator) => operator.waits_for))], (row, why) => {
    say($("strong", row), `${waiting.filter((operator) => operator.waits_for === why).map(({ name }) => name).join(", ")}:`);
    say($("span", row), why);
  });
}

function drawOperators(view) {
  list($("#operators"), "#operator", view.operators, (card, operator) => {
    const [tone, state] = standing(operator, view.shards);
    card.className = `card ${tone}`;
    say($("h3", card), operator.name);
    say($(".state", card), state);
    const figures = { lag: count(operator.lag), age: time(operator.root_age_ms), rate: count(operator.saved_per_s + operator.paid_per_s), nodes: count(operator.nodes) };
    const days = operator.disk_days_left ?? null, noDays = operator.disk_too_early_to_tell ? "too early" : "not filling";
    Object.assign(figures, { store: size(operator.store_bytes ?? 0), archive: size(operator.archive_bytes ?? 0), days: days === null ? noDays : count(days) });
    figures.room = (operator.disk_spare_bytes ?? null) === null ? "–" : size(operator.disk_spare_bytes);
    // An operator cannot tell what it lacks in shards that it has not caught up in.
    if (!operator.voting) figures.lag = figures.age = "unknown";
    for (const [name, text] of Object.entries(figures)) say($(`.${name}`, card), operator.answers ? text : "–");
  });
}

function drawTellers(view, names) {
  $("#tellers").hidden = view.tellers.length === 0;
  list($("#tellers ol"), "#teller", view.tellers, (row, { address, number, oldest_order_ms: waited, slow }) => {
    say($("span", row), names.get(address) ?? `teller ${number}`);
    say($("b", row), waited === null ? "unknown" : time(waited));
    row.title = address;
    row.classList.toggle("slow", slow);
  });
}

function drawTraffic(view, samples) {
  const rate = (n) => (view.incomplete ? "–" : count(n));
  say($("#notes"), rate(view.notes_per_s));
  say($("#kinds"), `${rate(view.paid_per_s)} paid from balances, ${rate(view.saved_per_s)} direct`);
  say($("#committed"), rate(view.committed_per_s));
  say($("#p50"), time(view.ack_p50_ms));
  say($("#p99"), time(view.ack_p99_ms));
  plot($("#throughput"), samples.filter((sample) => !sample.incomplete), { first: "notes_per_s", second: "committed_per_s" });
  plot($("#latency"), samples, { first: "ack_p50_ms", second: "ack_p99_ms" });
}

// The last views that could tell. They stay on the page, marked with their time, while newer ones cannot.
const known = { mailboxes: null, root: null };

// forget drops all that one viewer's access has shown.
export function forget() {
  known.mailboxes = known.root = null;
  for (const part of document.querySelectorAll("#mailboxes, #partitions, #account, #height, #hash, #source")) part.replaceChildren();
}

const clock = (view) => new Date(view.at).toLocaleTimeString();

// uncounted says why a view's mailboxes are not the network's, or returns "" if they are.
function uncounted(view) {
  if (mayBeCutOff(view)) return "This operator reaches too few others.";
  if (view.shards_without_majority > 0) return "There is no majority.";
  if (!view.mailboxes_counted) return "This operator may not be up to date, or one of its nodes does not answer.";
  return view.root_error && known.root ? "The account cannot be read." : "";
}

// deskOf describes the desk or teller at a place in the account.
function deskOf(root, place, names) {
  const { address, left, teller } = root.desks[place];
  const number = root.desks.slice(0, place).filter((other) => other.teller === teller).length;
  return { left, name: names.get(address) ?? `${teller ? "teller" : "desk"} ${number}`, label: names.get(address) ?? `${teller ? "T" : ""}${number}` };
}

export const nameOf = (root, address, names) => {
  const place = root.desks.findIndex((desk) => desk.address === address);
  return place < 0 ? address : deskOf(root, place, names).name;
};

function drawMailboxes(view, names) {
  const why = uncounted(view);
  if (!why) known.mailboxes = view;
  const { deepest_mailboxes: mailboxes, root } = known.mailboxes ?? view;
  const instead = known.mailboxes ? `As of ${clock(known.mailboxes)}.` : mailboxes.length > 0 ? "Only what this operator holds." : "Unknown.";
  say($("#uncounted"), why && `${instead} ${why}`);
  $("#mailboxes").classList.toggle("stale", Boolean(why));
  $("#drained").hidden = Boolean(why) || mailboxes.length > 0;
  list($("#mailboxes"), "#mailbox", mailboxes, (row, box) => {
    const { name, left } = box.desk === undefined ? { name: box.address ?? "a mailbox", left: false } : deskOf(root, box.desk, names);
    say($("span", row), left ? `${name} (has left)` : name);
    say($("b", row), `${box.estimate ? "about " : ""}${count(box.notes)}`);
    row.classList.toggle("left", left);
    row.title = box.address ?? "Only its account and the operators see which.";
    row.style.setProperty("--share", box.notes / mailboxes[0].notes);
  });
}

function drawRoot(view, before, names) {
  if (view.root || !view.root_error) known.root = view.root ? view : null;
  const root = known.root?.root, error = view.root_error;
  $("#locked").hidden = Boolean(root || error);
  $("#fold").hidden = !root;
  $("#fold").classList.toggle("stale", Boolean(error));
  say($("#root-error"), error ? `${root ? `As of ${clock(known.root)}. ` : ""}Cannot read the root: ${error}` : "");
  if (!root) return say($("#account"), "Account");
  const gone = root.desks.filter((desk) => desk.left).length;
  const absent = root.desks.filter((desk, place) => !desk.left && root.numbers[place] === 0).length;
  const others = `${absent > 0 ? `, and ${absent} yet to join` : ""}${gone > 0 ? `, and ${gone} that left` : ""}`;
  const tellers = root.desks.filter((desk, place) => desk.teller && root.numbers[place] > 0).length;
  const members = `${root.desks.length - gone - absent - tellers} desks${tellers > 0 ? ` and ${tellers} tellers` : ""}`;
  say($("#account"), `${root.account}: ${members} under one root${others}`);
  $("#partitions").classList.toggle("named", root.desks.some(({ address }) => names.has(address)));
  say($("#height"), count(root.height));
  say($("#hash"), root.hash);
  const longest = Math.max(1, ...root.numbers);
  $("#partitions").style.setProperty("--digits", count(longest).length);
  list($("#partitions"), "#partition", root.numbers, (tile, number, desk) => {
    const { name, left, label } = deskOf(root, desk, names);
    say($("small", tile), label);
    say($("b", tile), left ? "left" : count(number));
    tile.title = `${name} ${left ? "left" : "is"} at transition ${count(number)}`;
    tile.classList.toggle("left", left);
    tile.classList.toggle("moved", number > before?.numbers[desk]);
    tile.style.setProperty("--share", number / longest);
  });
}

// drawAge names the source of the figures, and gives their age in milliseconds unless that is null.
export function drawAge(view, age) {
  say($("#source"), `as seen by ${view.operators[view.operator].name}${age === null ? "" : `, ${count(age / 1000)} s ago`}`);
}

// draw takes the desks' names by address.
export function draw(view, samples, names) {
  say($("#network"), view.network);
  drawVerdict(view);
  drawNotices(view);
  drawOperators(view);
  drawTellers(view, names);
  drawTraffic(view, samples);
  drawMailboxes(view, names);
  drawRoot(view, samples.at(-2)?.root, names);
}
