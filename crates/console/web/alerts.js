// The cluster searches; the page holds one screen of alerts, however many there are.

/** @import { Alert } from "./record.js" */
/** @import { Found } from "./types" */

import { ask, byId, el, emptyRow, fill, keyed, reason, titled, toggle } from "./dom.js";
import { openAlert } from "./evidence.js";
import { short, whole } from "./format.js";
import { readAlert } from "./record.js";
import { changeView, view, watchView } from "./view.js";

const PAGE_ALERTS = 15;
const COLUMNS = 7;
const TYPING_MS = 200;
/** A search that nobody has asked for waits this many times as long as the last one took. */
const REST_FACTOR = 4;
const SEVERITIES = [
  ["bad", "high"],
  ["warn", "medium"],
  ["idle", "low"],
];

const form = /** @type {HTMLFormElement} */ (byId("filters"));
const inputs = /** @type {HTMLInputElement[]} */ ([...form.elements]);
const list = byId("alert-list");

/** The search that the list stands for. */
let query = "";
/** Its newest answer, and the one on the screen. @type {Found | null} */
let found = null;
/** @type {Found | null} */
let shown = null;
let asked = 0;
let restUntil = 0;
let typing = 0;

function wantedQuery() {
  const wanted = new URLSearchParams({ limit: String(PAGE_ALERTS + 1) });
  for (const name of ["rule", ...inputs.map((input) => input.name)]) {
    for (const value of view().getAll(name)) wanted.append(name, value);
  }
  // The address has one for each step back.
  const before = view().getAll("before").at(-1);
  if (before) wanted.set("before", before);
  return wanted.toString();
}

async function search() {
  const [mine, began] = [++asked, performance.now()];
  restUntil = Infinity;
  const answer = await ask(`api/search?${query}`).catch(reason);
  if (mine !== asked) return;
  restUntil = began + REST_FACTOR * (performance.now() - began);
  list.ariaBusy = "false";
  list.classList.toggle("outdated", typeof answer === "string" && shown !== null);
  if (typeof answer !== "string") {
    found = /** @type {Found} */ (answer);
    return offer(found);
  }
  found = null;
  byId("alerts-note").replaceChildren(el("span", "error", answer));
  if (shown) return;
  fill("alert-rows", [emptyRow(COLUMNS, `The search failed: ${answer}`)]);
  showControls({}, undefined);
}

/** Somebody may be about to choose a row. A finger gives no warning of that. */
const isInUse = () =>
  list.matches(":hover") ||
  byId("alert-rows").matches(":focus-within") ||
  view().has("alert") ||
  matchMedia("(hover: none)").matches;

/** @param {Found} found */
function offer(found) {
  const isHeld = shown !== null && shown.alerts.length > 0 && isInUse();
  byId("alerts-note").textContent = tally(found);
  byId("show-new").classList.toggle("due", isHeld && found.alerts[0] !== shown?.alerts[0]);
  if (isHeld || found === shown) return;
  shown = found;
  const alerts = found.alerts.map(readAlert);
  const rows = alerts.slice(0, PAGE_ALERTS).map(row);
  const none = emptyRow(COLUMNS, found.kept.end ? "No alert matches." : "No alerts yet.");
  fill("alert-rows", rows.length ? rows : [none]);
  const counts = Object.entries(found.by_rule).map(
    ([rule, count]) => /** @type {const} */ ([rule, short(count) + (found.counted_all ? "" : "+")]),
  );
  const lastShown = alerts.length > PAGE_ALERTS ? alerts[PAGE_ALERTS - 1] : undefined;
  showControls(Object.fromEntries(counts), lastShown);
}

/** @param {Found} found */
function tally({ kept, by_rule, counted_all, alerts }) {
  const chosen = view().getAll("rule");
  const counts = Object.entries(by_rule).filter(([it]) => !chosen.length || chosen.includes(it));
  const counted = counts.reduce((sum, [, count]) => sum + count, 0);
  const [matches, all] = [Math.max(counted, alerts.length), kept.end - kept.start];
  const share = matches === all ? "" : `${counted_all ? "" : "at least "}${whole(matches)} of `;
  const fate = kept.start ? `kept; retention has dropped ${whole(kept.start)}` : "saved";
  return `${share}${whole(all)} ${fate}`;
}

/**
 * @param {Record<string, string>} counts by rule
 * @param {Alert | undefined} lastShown if there are older ones
 */
function showControls(counts, lastShown) {
  const rules = [...new Set([...Object.keys(counts), ...view().getAll("rule")])].sort();
  fill(
    "facets",
    rules.map((rule) => facet(rule, counts[rule] ?? "")),
  );
  const trail = view().getAll("before");
  pager("newest", trail.length ? [] : null);
  pager("newer", trail.length ? trail.slice(0, -1) : null);
  pager("older", lastShown ? [...trail, lastShown.offset] : null);
}

/**
 * @param {string} id
 * @param {string[] | null} before
 */
function pager(id, before) {
  // A button that is really disabled would drop the focus.
  byId(id).ariaDisabled = String(!before);
  byId(id).onclick = () => before && changeView("alerts", { before });
}

/**
 * @param {string} rule
 * @param {string} count
 */
function facet(rule, count) {
  const choose = () => {
    const chosen = new Set(view().getAll("rule"));
    if (!chosen.delete(rule)) chosen.add(rule);
    changeView("alerts", { rule: [...chosen], before: [] });
  };
  return keyed(toggle(view().has("rule", rule), choose, rule, el("span", "note", count)), rule);
}

/** @param {Alert} alert */
function row(alert) {
  const [tone, severity] = SEVERITIES[alert.record.alert.severity - 1] ?? ["idle", "low"];
  const cell = (/** @type {string} */ text) => titled(el("td", "mono", text), text);
  const doubt = alert.spoofable === "true" ? [" ", el("span", "badge idle", "spoofable")] : [];
  const line = el(
    "tr",
    "",
    el("td", "mono note", alert.time),
    el("td", "", el("span", `badge ${tone}`, severity ?? "")),
    titled(el("td", "", alert.title), alert.rule),
    cell(alert.subject),
    el("td", "", alert.summary, ...doubt),
    cell(alert.client),
    cell(alert.server),
  );
  line.dataset["offset"] = alert.offset;
  line.tabIndex = 0;
  line.onclick = () => openAlert(alert);
  line.onkeydown = (event) => {
    if (event.key !== "Enter" || event.repeat) return;
    // Otherwise the same key would go on to press the dialog's Close.
    event.preventDefault();
    openAlert(alert);
  };
  return keyed(line, alert.offset);
}

/**
 * Searches again if the log has grown.
 * @param {number} saved
 */
export async function refreshAlerts(saved) {
  if (found) offer(found);
  if (performance.now() >= restUntil && (!found || found.kept.end < saved)) await search();
}

watchView(() => {
  for (const input of inputs) {
    const value = view().get(input.name) ?? "";
    if (input.value.trim() !== value) input.value = value;
  }
  if (query === wantedQuery()) return;
  [query, found, shown] = [wantedQuery(), null, null];
  list.ariaBusy = "true";
  byId("alerts-note").textContent = "Searching…";
  void search();
});

function applyFilters() {
  clearTimeout(typing);
  const typed = inputs.map(({ name, value }) => /** @type {const} */ ([name, value.trim()]));
  const changes = Object.fromEntries(typed.map(([name, value]) => [name, [value]]));
  changeView("alerts", { ...changes, before: [] }, "typing");
}

form.oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(applyFilters, TYPING_MS);
};
form.onsubmit = (/** @type {Event} */ event) => event.preventDefault();
byId("show-new").onclick = () => {
  shown = null;
  if (found) offer(found);
};
