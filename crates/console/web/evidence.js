// The dialog of one alert. It is open whenever the page's address names an alert.

/** @import { Alert } from "./record.js" */

import { askText, byId, el, fill, reason } from "./dom.js";
import { linked } from "./links.js";
import { readAlert, readAlerts } from "./record.js";
import { describeRules } from "./rules.js";
import { bindDialog, changeView, view } from "./view.js";

const STEP = "alert";
/** The API's status for an offset that the log has not reached. */
const PAST_THE_END = 409;
const UNAVAILABLE = 503;
const WRONG_SEARCH = 400;
const PROVISIONAL = "provisional ";
/** @type {Record<string, string>} */
const SOURCES = {
  true: "Could be spoofed: no completed handshake proves the source's address.",
  false: "Not spoofed: a completed handshake proves the source's address.",
};

const dialog = /** @type {HTMLDialogElement} */ (byId("evidence"));

/** The one that was last chosen in the list, which needs no fetching. @type {Alert | null} */
let chosen = null;
/** The cluster was away for the alert that is shown, or that is provisional. */
let mayChange = false;

/** @param {Alert} alert */
export function openAlert(alert) {
  chosen = alert;
  changeView("alerts", { alert: [alert.offset] }, STEP);
}

/**
 * The provisional alert of that key while it is open, and then the saved one.
 * @param {string} key
 */
async function fetchByKey(key) {
  const [rule = "", window = "", , ...words] = key.split(" ");
  const since = new Date(Number(window) * 1e3).toJSON();
  // Not every subject can be searched for.
  for (const subject of [words.join(" "), ""]) {
    const query = new URLSearchParams({ rule, since, ...(subject && { subject }) }).toString();
    for (const path of ["api/provisional?newest=10000", "api/alerts?limit=10000"]) {
      const lines = await askText(`${path}&${query}`).catch((/** @type {Error} */ error) => {
        if (error.cause !== WRONG_SEARCH) throw error;
      });
      const found = readAlerts(lines ?? "").find((alert) => alert.key === key);
      if (found) return found;
    }
  }
  throw new Error("This provisional alert was withdrawn, or this cluster has no such one.");
}

/** @param {string} offset */
async function fetchAlert(offset) {
  if (offset.startsWith(PROVISIONAL)) return fetchByKey(offset.slice(PROVISIONAL.length));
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
function fields({ record, time, client, server, owner }) {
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
    value
      ? [el("dt", "", name.replaceAll("_", " ")), el("dd", "mono", ...linked(value, owner))]
      : [],
  );
}

/**
 * @param {string} offset
 * @param {Alert | string} found or why there is none
 */
function show(offset, found) {
  if (view().get("alert") !== offset) return;
  const [alert, why] = typeof found === "string" ? [null, found] : [found, ""];
  mayChange ||= alert?.isProvisional ?? false;
  byId("evidence-title").textContent = alert?.title ?? `Alert ${offset}`;
  fill("evidence-summary", [el("span", "", ...linked(alert?.summary ?? why, alert?.owner))]);
  byId("evidence-source").textContent = SOURCES[alert?.spoofable ?? ""] ?? "";
  byId("evidence-source").className = alert?.spoofable === "true" ? "warn" : "calm";
  byId("evidence-rule").dataset["describes"] = alert?.rule ?? "";
  fill("evidence-fields", alert ? fields(alert) : []);
  fill("evidence-record", alert ? [new Text(JSON.stringify(alert.record, null, 2))] : []);
  describeRules();
  if (!dialog.open) dialog.showModal();
}

/** @param {string} offset */
async function load(offset) {
  const wasOpen = dialog.open;
  mayChange = false;
  const found = await fetchAlert(offset).catch((/** @type {Error} */ error) => {
    mayChange = error.cause === UNAVAILABLE || error.constructor !== Error;
    return reason(error);
  });
  if (dialog.open || !wasOpen) show(offset, found);
}

export function refreshEvidence() {
  const offset = view().get("alert");
  if (mayChange && dialog.open && offset !== null) void load(offset);
}

bindDialog(dialog, STEP, "alerts", (offset) => {
  if (chosen?.offset === offset) show(offset, chosen);
  else void load(offset);
});
