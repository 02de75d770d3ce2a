// The dialog of one alert. It is open whenever the page's address names an alert.

/** @import { Alert } from "./record.js" */

import { askText, byId, el, reason } from "./dom.js";
import { readAlert } from "./record.js";
import { describeRules } from "./rules.js";
import { bindDialog, changeView, view } from "./view.js";

const STEP = "alert";
/** The API's status for an offset that the log has not reached. */
const PAST_THE_END = 409;
const UNAVAILABLE = 503;
/** @type {Record<string, string>} */
const SOURCES = {
  true: "Could be spoofed: no completed handshake proves the source's address.",
  false: "Not spoofed: a completed handshake proves the source's address.",
};

const dialog = /** @type {HTMLDialogElement} */ (byId("evidence"));

/** The one that was last chosen in the list, which needs no fetching. @type {Alert | null} */
let chosen = null;
let isUnanswered = false;

/** @param {Alert} alert */
export function openAlert(alert) {
  chosen = alert;
  changeView("alerts", { alert: [alert.offset] }, STEP);
}

/** @param {string} offset */
async function fetchAlert(offset) {
  if (offset.startsWith("provisional")) throw new Error("A provisional alert has no lasting link.");
  if (!/^\d+$/.test(offset)) throw new Error("An alert's offset is a whole number.");
  const path = `api/alerts?from=${encodeURIComponent(offset)}&limit=1&mark=current`;
  const line = await askText(path).catch((/** @type {Error} */ error) => {
    if (error.cause !== PAST_THE_END) throw error;
  });
  if (!line) throw new Error("This cluster has no such alert.");
  const alert = readAlert(line);
  if (Number(alert.offset) !== Number(offset)) throw new Error("Retention has dropped this alert.");
  return alert;
}

/** @param {Alert} alert */
function fields({ record, time, client, server }) {
  /** @type {Record<string, string | undefined>} */
  const fields = {
    time: `${time} UTC`,
    flow: `${client} → ${server}`,
    protocol: record.proto,
    category: record.alert.category,
    community_id: record.community_id,
  };
  for (const [name, values] of Object.entries(record.alert.metadata)) {
    if (name === "summary" || name === "spoofable") continue;
    fields[Object.hasOwn(fields, name) ? `${name} (evidence)` : name] = values.join("\n");
  }
  return Object.entries(fields).flatMap(([name, value]) =>
    value ? [el("dt", "", name.replaceAll("_", " ")), el("dd", "mono", value)] : [],
  );
}

/**
 * @param {string} offset
 * @param {Alert | string} found or why there is none
 */
function show(offset, found) {
  if (view().get("alert") !== offset) return;
  const [alert, why] = typeof found === "string" ? [null, found] : [found, ""];
  byId("evidence-title").textContent = alert?.title ?? `Alert ${offset}`;
  byId("evidence-summary").textContent = alert?.summary ?? why;
  byId("evidence-source").textContent = SOURCES[alert?.spoofable ?? ""] ?? "";
  byId("evidence-source").className = alert?.spoofable === "true" ? "warn" : "calm";
  byId("evidence-rule").dataset["describes"] = alert?.rule ?? "";
  byId("evidence-fields").replaceChildren(...(alert ? fields(alert) : []));
  byId("evidence-record").textContent = alert && JSON.stringify(alert.record, null, 2);
  describeRules();
  if (!dialog.open) dialog.showModal();
}

/** @param {string} offset */
async function load(offset) {
  isUnanswered = false;
  const found = await fetchAlert(offset).catch((/** @type {Error} */ error) => {
    isUnanswered = error.cause === UNAVAILABLE || error.constructor !== Error;
    return reason(error);
  });
  show(offset, found);
}

/** Asks again for an alert that the cluster was away for. */
export function refreshEvidence() {
  const offset = view().get("alert");
  if (isUnanswered && offset !== null) void load(offset);
}

bindDialog(dialog, STEP, "alerts", (offset) => {
  if (chosen?.offset === offset) show(offset, chosen);
  else void load(offset);
});
