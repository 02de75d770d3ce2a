// The server searches; the page holds one screen of alerts, however many there are.

/** @import { EveRecord, Found, Summary } from "./types" */

import { ask, byId, el, emptyRow, fill, reason, titled, toggle } from "./dom.js";
import { short, utc, whole } from "./format.js";

const PAGE_ALERTS = 15;
const TYPING_MS = 150;
const SEVERITIES = [
  ["bad", "high"],
  ["warn", "medium"],
  ["idle", "low"],
];

const form = /** @type {HTMLFormElement} */ (byId("filters"));
const dialog = /** @type {HTMLDialogElement} */ (byId("evidence"));

/** @type {Set<string>} */
const chosenRules = new Set();
/** For each step back, the offset that the page lists below. @type {number[]} */
let trail = [];
/** @type {Found | null} */
let found = null;
let saved = 0;
let asked = 0;
let answered = 0;
let typing = 0;

function parameters() {
  const query = new URLSearchParams({ limit: String(PAGE_ALERTS + 1) });
  for (const [name, value] of new FormData(form)) {
    if (typeof value === "string" && value) query.set(name, value);
  }
  for (const rule of chosenRules) query.append("rule", rule);
  if (trail.length) query.set("before", String(trail.at(-1)));
  return query.toString();
}

async function search() {
  const mine = ++asked;
  try {
    const answer = /** @type {Found} */ (await ask(`api/search?${parameters()}`));
    if (mine === asked) show((found = answer));
  } catch (error) {
    found = null;
    byId("alerts-note").textContent = reason(error);
  }
  answered = Math.max(answered, mine);
}

/** @param {number[]} steps */
function go(steps) {
  trail = steps;
  void search();
}

/** @param {Found} found */
function show({ from, to, matches, by_rule, alerts }) {
  const searched = to - from;
  const scope = from > 0 ? `the newest ${whole(searched)}` : whole(searched);
  byId("alerts-note").textContent =
    (matches === searched && !from ? `${whole(matches)} saved` : `${whole(matches)} of ${scope}`) +
    (to < saved ? `, reading ${short(saved - to)} more` : "");
  const rules = [...new Set([...Object.keys(by_rule), ...chosenRules])].sort();
  fill(
    "facets",
    rules.map((rule) => facet(rule, by_rule[rule] ?? 0)),
  );
  const rows = alerts.slice(0, PAGE_ALERTS).map(row);
  fill(
    "alert-rows",
    rows.length ? rows : [emptyRow(6, searched ? "No alert matches." : "No alerts yet.")],
  );
  const lastShown = alerts.length > PAGE_ALERTS ? alerts[PAGE_ALERTS - 1] : undefined;
  pager("newest", trail.length ? [] : null);
  pager("newer", trail.length ? trail.slice(0, -1) : null);
  pager("older", lastShown ? [...trail, lastShown.offset] : null);
}

/**
 * @param {string} id
 * @param {number[] | null} steps
 */
function pager(id, steps) {
  byId(id).toggleAttribute("disabled", !steps);
  byId(id).onclick = () => go(steps ?? []);
}

/**
 * @param {string} rule
 * @param {number} count
 */
function facet(rule, count) {
  const choose = () => {
    if (!chosenRules.delete(rule)) chosenRules.add(rule);
    go([]);
  };
  return toggle(chosenRules.has(rule), choose, rule, el("span", "note", short(count)));
}

/** @param {Summary} alert */
function row(alert) {
  const [tone, severity] = SEVERITIES[alert.severity - 1] ?? ["idle", "low"];
  const cell = (/** @type {string} */ text) => titled(el("td", "mono", text), text);
  const line = el(
    "tr",
    "",
    el("td", "mono note", utc(alert.time_ms)),
    el("td", "", el("span", `badge ${tone}`, severity ?? "")),
    titled(el("td", "", alert.title), alert.rule),
    ...[alert.subject, alert.client, alert.server].map(cell),
  );
  line.dataset["offset"] = String(alert.offset);
  line.tabIndex = 0;
  line.onclick = () => void showEvidence(alert);
  line.onkeyup = (event) => event.key === "Enter" && line.click();
  return line;
}

/** @param {Summary} alert */
async function showEvidence(alert) {
  /** @type {Record<string, string | undefined>} */
  const fields = { time: `${utc(alert.time_ms)} UTC`, flow: `${alert.client} → ${alert.server}` };
  let text = "";
  try {
    const record = /** @type {EveRecord} */ (await ask(`api/alerts?from=${alert.offset}&limit=1`));
    const { category, metadata } = record.alert;
    if (metadata["log_offset"]?.[0] !== String(alert.offset)) throw new Error("past its retention");
    Object.assign(fields, { protocol: record.proto, category, community_id: record.community_id });
    for (const [name, values] of Object.entries(metadata)) {
      fields[name in fields ? `${name} (evidence)` : name] = values.join("\n");
    }
    text = JSON.stringify(record, null, 2);
  } catch (error) {
    fields["no evidence"] = reason(error);
  }
  const list = Object.entries(fields).flatMap(([name, value]) =>
    value === undefined ? [] : [el("dt", "", name.replaceAll("_", " ")), el("dd", "mono", value)],
  );
  byId("evidence-title").textContent = alert.title;
  byId("evidence-fields").replaceChildren(...list);
  byId("evidence-record").textContent = text;
  dialog.showModal();
}

/**
 * Searches again if the log has grown.
 * @param {number} length
 */
export async function refreshAlerts(length) {
  saved = length;
  if (answered === asked && (!found || found.to < saved)) await search();
}

form.oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(() => go([]), TYPING_MS);
};
form.onsubmit = (/** @type {Event} */ event) => event.preventDefault();
byId("evidence-close").onclick = () => dialog.close();
