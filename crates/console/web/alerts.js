// The cluster searches; the page holds one screen of alerts, however many there are.

/** @import { Alert } from "./record.js" */
/** @import { Found } from "./types" */

import {
  ask,
  askText,
  byId,
  el,
  emptyRow,
  fill,
  keyed,
  onChoice,
  reason,
  severityBadge,
  titled,
  toggle,
  watchAim,
} from "./dom.js";
import { openAlert } from "./evidence.js";
import { short, whole } from "./format.js";
import { linkedInRow } from "./links.js";
import { readAlert } from "./record.js";
import { bindForm, changeView, view, watchView } from "./view.js";

const PAGE_ALERTS = 15;
export const COLUMNS = 7;
/** A search that nobody has asked for waits this many times as long as it takes. */
const REST_FACTOR = 4;
/** A list that has been due for longer is dimmed. */
const OUTDATED_AFTER_MS = 3000;

const filterNames = bindForm("filters", "alerts", { before: [] });
const list = byId("alert-list");
const isAimedAt = watchAim(list);

/** The search that the list stands for. */
let query = "";
/** Its newest answer, and the one on the screen. @type {Found | null} */
let found = null;
/** @type {Found | null} */
let shown = null;
let asked = 0;
let restUntil = 0;
let lastTook = 0;
let upToDateAt = 0;

const chosenRules = () =>
  view()
    .getAll("rule")
    .flatMap((rules) => rules.split(","));

/** The offset that the list ends below, or nothing if it has the newest alerts. */
const before = () => view().get("before") ?? "";

/** @param {Record<string, string>} others */
export function filterQuery(others) {
  const wanted = new URLSearchParams(others);
  for (const name of ["rule", ...filterNames]) {
    for (const value of view().getAll(name)) wanted.append(name, value);
  }
  return wanted.toString();
}

/**
 * Asks for one alert more than a page holds, which shows whether another page follows.
 * @param {Record<string, string>} place
 */
const queryAt = (place) => filterQuery({ limit: String(PAGE_ALERTS + 1), ...place });

const wantedQuery = () => queryAt(before() ? { before: before() } : {});

/** Such as `15m`. A time with a date stays where it is. */
const movesWithTime = () =>
  ["since", "until"].some((name) => !/^(\d{4}-|$)/.test(view().get(name) ?? ""));

async function search() {
  const [mine, began] = [++asked, performance.now()];
  restUntil = Infinity;
  const answer = await ask(`api/search?${query}`).catch(reason);
  if (mine !== asked) return;
  // A costly search is slow every time, and one that met a fault only once.
  const took = performance.now() - began;
  restUntil = began + REST_FACTOR * Math.min(took, lastTook);
  [lastTook, upToDateAt] = [took, performance.now()];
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
  isAimedAt() ||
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
  offerLink(alerts[0]);
  const counts = Object.entries(found.by_rule).map(
    ([rule, count]) => /** @type {const} */ ([rule, short(count) + (found.counted_all ? "" : "+")]),
  );
  const lastShown = alerts.length > PAGE_ALERTS ? alerts[PAGE_ALERTS - 1] : undefined;
  showControls(Object.fromEntries(counts), lastShown);
}

/** @param {Found} found */
function tally({ kept, by_rule, counted_all, alerts }) {
  const chosen = chosenRules();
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
  const rules = [...new Set([...Object.keys(counts), ...chosenRules()])].sort();
  fill(
    "facets",
    rules.map((rule) => facet(rule, counts[rule] ?? "")),
  );
  pager("newest", before() ? () => turnTo("") : null);
  pager("newer", before() ? () => void turnToNewer() : null);
  pager("older", lastShown ? () => turnTo(lastShown.offset) : null);
}

/** @param {string} before */
function turnTo(before) {
  changeView("alerts", { before: [before] });
  if (byId("alerts").getBoundingClientRect().top < 0) byId("alerts").scrollIntoView();
}

/**
 * The newest page moves on, so a link to it names where it ends.
 * @param {Alert | undefined} newest
 */
function offerLink(newest) {
  const pinned = view();
  pinned.set("before", String(Number(newest?.offset) + 1));
  byId("pinned").hidden = !newest;
  byId("pinned").setAttribute("href", `?${pinned.toString()}#alerts`);
}

/** The log may have grown since this page was left, so it is asked which alerts adjoin. */
async function turnToNewer() {
  const left = query;
  list.ariaBusy = "true";
  try {
    const lines = await askText(`api/alerts?${queryAt({ from: before(), mark: "current" })}`);
    const next = lines.split("\n")[PAGE_ALERTS];
    if (left === query) turnTo(next ? readAlert(next).offset : "");
  } catch (error) {
    list.ariaBusy = "false";
    byId("alerts-note").replaceChildren(el("span", "error", reason(error)));
  }
}

/**
 * @param {string} id
 * @param {(() => void) | null} turn
 */
function pager(id, turn) {
  // A button that is really disabled would drop the focus.
  byId(id).ariaDisabled = String(!turn);
  byId(id).onclick = turn;
}

/**
 * @param {string} rule
 * @param {string} count
 */
function facet(rule, count) {
  const choose = () => {
    const chosen = new Set(chosenRules());
    if (!chosen.delete(rule)) chosen.add(rule);
    changeView("alerts", { rule: [...chosen], before: [] });
  };
  return keyed(toggle(chosenRules().includes(rule), choose, rule, el("span", "note", count)), rule);
}

/** @param {Alert} alert */
export function row(alert) {
  const cell = (/** @type {string} */ text) =>
    titled(el("td", "mono", ...linkedInRow(text, alert.owner)), text);
  const doubt = alert.spoofable === "true" ? [" ", el("span", "badge idle", "spoofable")] : [];
  const way = alert.direction ? [" ", el("span", `badge ${alert.direction}`, alert.direction)] : [];
  const mark = alert.isProvisional ? [" ", el("span", "badge warn", "provisional")] : [];
  const line = el(
    "tr",
    "",
    el("td", "mono note", alert.time),
    el("td", "", severityBadge(alert.record.alert.severity)),
    titled(el("td", "", alert.title, ...way, ...mark), alert.rule),
    cell(alert.subject),
    el("td", "", alert.summary, ...doubt),
    cell(alert.client),
    cell(alert.server),
  );
  line.dataset["offset"] = alert.offset;
  return onChoice(line, alert.offset, () => openAlert(alert));
}

/**
 * Searches again if the answer may have changed.
 * @param {number} saved
 */
export async function refreshAlerts(saved) {
  if (found) offer(found);
  const [now, isDue] = [performance.now(), !found || found.kept.end < saved || movesWithTime()];
  if (!isDue) upToDateAt = now;
  if (found) list.classList.toggle("outdated", now - upToDateAt > OUTDATED_AFTER_MS);
  if (isDue && now >= restUntil) await search();
}

watchView(() => {
  if (query === wantedQuery()) return;
  [query, found, shown] = [wantedQuery(), null, null];
  list.ariaBusy = "true";
  byId("alerts-note").textContent = "Searching…";
  void search();
});

byId("show-new").onclick = () => {
  shown = null;
  if (found) offer(found);
};
