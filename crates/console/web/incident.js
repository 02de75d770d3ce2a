// The dialog of one incident. It is open whenever the page's address names one.

/** @import { Found, Incident, Listing } from "./types" */

import { ask, askText, byId, decide, download, el, fill, reason } from "./dom.js";
import { counted, utc, visible, whole } from "./format.js";
import { linked, openHost } from "./links.js";
import { readAlert, readAlerts } from "./record.js";
import { offerSilence } from "./silences.js";
import { bindDialog, changeView, view } from "./view.js";

const NEWEST_ALERTS = 5;
const FLOWS_BEFORE_MS = 600_000;
/** Those that would hide some of its alerts. */
const OTHER_FILTERS = ["server", "port", "direction", "severity", "since", "until", "before"];

const why = /** @type {HTMLInputElement} */ (byId("incident-why"));

/** One is shown, and is not being asked for. */
let mayChange = false;
let shown = "";
/** Counts the times that the dialog was opened, so that a late answer to an earlier one is dropped. */
let openings = 0;
/** The error on the screen is no refusal, so it ends once the cluster answers. */
let isErrorPassing = false;

/** @param {Incident} incident */
const clientOf = ({ source, client_ports, target }) =>
  target === null ? source + (client_ports ? `:${client_ports}` : "") : "";

/** @param {Incident} incident */
export const ownerOf = ({ zone }) => ({ zone: String(zone ?? 0) });

/** @param {Incident} incident */
export const actorOf = (incident) =>
  (clientOf(incident) || `many, on ${incident.target ?? ""}`) +
  (incident.zone ? ` in zone ${incident.zone}` : "");

/** @param {Incident} incident */
export function stateBadges(incident) {
  const { active, handled, returned, provisional, broken_into, maybe_broken_into } = incident;
  const states = [
    ...(broken_into ? [["bad", "broken into"]] : []),
    ...(maybe_broken_into ? [["warn", "unproved break-in"]] : []),
    active ? ["warn", "active"] : ["idle", "quiet"],
    ...(handled ? [["calm", "handled"]] : []),
    ...(returned ? [["bad", "returned"]] : []),
    ...(provisional ? [["violet", "provisional"]] : []),
  ];
  return states.flatMap(([tone = "", text = ""]) => [el("span", `badge ${tone}`, text), " "]);
}

/** @param {string} id */
export const openIncident = (id) => changeView("incidents", { incident: [id] }, "incident");

/** @param {Incident} incident */
const isVictim = ({ broken_into, maybe_broken_into }) => broken_into || maybe_broken_into;

/**
 * The search for its alerts. A victim is the server of some, and another zone may have the same
 * address, so then only its id finds just them.
 * @param {Incident} incident
 */
const searchOf = (incident) => ({
  rule: incident.rules,
  client: isVictim(incident) ? [] : [clientOf(incident)],
  subject: [isVictim(incident) || incident.zone ? incident.id : (incident.target?.trim() ?? "")],
});

/** @param {Incident} incident */
async function newestAlerts(incident) {
  const query = new URLSearchParams();
  for (const [name, values] of Object.entries(searchOf(incident))) {
    for (const value of values.filter(Boolean)) query.append(name, value);
  }
  const newest = `${NEWEST_ALERTS}&${query.toString()}`;
  const open = incident.provisional ? await askText(`api/provisional?newest=${newest}`) : "";
  const { alerts } = /** @type {Found} */ (await ask(`api/search?limit=${newest}`));
  const all = [...readAlerts(open), ...alerts.map(readAlert)].slice(0, NEWEST_ALERTS);
  return all.map(({ time, title, summary, isProvisional, record, owner }) => {
    const isSuffered = isVictim(incident) && record.src_ip !== incident.source;
    const what = isSuffered ? `${title}, by ${record.src_ip}` : title;
    const text = summary ? `${what}: ${summary}` : what;
    const mark = isProvisional ? [" ", el("span", "badge warn", "provisional")] : [];
    return el(
      "li",
      "",
      el("span", "mono note", time.slice(0, 19)),
      " ",
      ...linked(text, owner),
      ...mark,
    );
  });
}

/** @param {Incident} incident */
function show(incident) {
  const time = (/** @type {string} */ text) => `${text.slice(0, 19).replace("T", " ")} UTC`;
  const { handled_by, handled_at, handled_why } = incident;
  const role = incident.target === null ? (incident.ours ? "our host" : "source") : "target";
  const fields = Object.entries({
    [role]: linked(incident.target ?? clientOf(incident), ownerOf(incident)),
    state: stateBadges(incident),
    ...(handled_at ? { handled: [`${time(handled_at)} by ${visible(handled_by ?? "")}`] } : {}),
    ...(handled_why ? { why: [visible(handled_why)] } : {}),
    attempts: [whole(incident.attempts)],
    rules: [incident.rules.join(", ")],
    direction: [incident.direction ?? "unknown, since no --network is named"],
    "first seen": [time(incident.first_seen)],
    "last seen": [time(incident.last_seen)],
    id: [incident.id],
  });
  byId("incident-title").textContent = actorOf(incident);
  fill(
    "incident-fields",
    fields.flatMap(([name, value]) => [el("dt", "", name), el("dd", "", ...value)]),
  );
  byId("incident-actions").hidden = false;
  byId("incident-mark").hidden = !incident.alerts;
  byId("incident-unsaved").hidden = Boolean(incident.alerts);
  byId("incident-mark").textContent = incident.handled ? "Reopen" : "Mark as handled";
  why.hidden = !incident.alerts || incident.handled;
  byId("incident-mark").onclick = () =>
    (incident.handled
      ? decide("api/incidents/reopen", { id: incident.id })
      : decide("api/incidents/handle", { id: incident.id, why: why.value })
    ).then(() => dialog.close(), fail);
  byId("incident-silence").onclick = () => {
    const client = clientOf(incident);
    const target = incident.target ?? "";
    offerSilence({ client, target, rule: client ? "" : incident.rules.join() }, () =>
      dialog.close(),
    );
  };
  byId("incident-flows").hidden = !clientOf(incident);
  byId("incident-flows").onclick = () => {
    const before = Date.parse(`${incident.first_seen.slice(0, 19)}Z`) - FLOWS_BEFORE_MS;
    openHost(clientOf(incident), {
      from: [utc(before).slice(0, 19)],
      zone: [ownerOf(incident).zone],
    });
  };
  byId("incident-export").onclick = () =>
    download(`api/history/evidence?incident=${incident.id}`, `evidence-${incident.id}.txt`).then(
      () => fill("incident-error", []),
      // That the cluster answers does not mend an archiver.
      (/** @type {unknown} */ error) => fail(error, false),
    );
  const alerts = incident.provisional ? "alerts" : counted(incident.alerts, "alert");
  byId("incident-search").textContent = `Show its ${alerts}`;
  byId("incident-search").onclick = () => {
    const cleared = Object.fromEntries([...OTHER_FILTERS, "incident"].map((name) => [name, []]));
    changeView("alerts", { ...cleared, ...searchOf(incident) });
    byId("alerts").scrollIntoView();
  };
}

/**
 * @param {unknown} error
 * @param {boolean} mayPass
 */
function fail(error, mayPass = true) {
  byId("incident-error").textContent = reason(error);
  isErrorPassing = mayPass && !(error instanceof Error && Number(error.cause) < 500);
}

/** @param {string} id */
async function load(id) {
  const mine = openings;
  const isWanted = () => mine === openings && view().get("incident") === id;
  const listing = /** @type {Listing} */ (await ask(`api/incidents?id=${encodeURIComponent(id)}`));
  const [incident] = listing.incidents;
  if (!isWanted()) return;
  byId("incident-details").classList.remove("outdated");
  if (isErrorPassing) fill("incident-error", []);
  if (!incident) {
    clear();
    return fail("This incident is silenced or withdrawn, or this cluster has no such one.");
  }
  if (incident.provisional || JSON.stringify(incident) !== shown) {
    if (!shown) fill("incident-error", []);
    show(incident);
    const alerts = await newestAlerts(incident);
    if (!isWanted()) return;
    fill("incident-alerts", alerts);
  }
  [mayChange, shown] = [true, JSON.stringify(incident)];
}

function clear() {
  shown = "";
  byId("incident-title").textContent = "Incident";
  byId("incident-actions").hidden = byId("incident-unsaved").hidden = why.hidden = true;
  for (const part of ["fields", "alerts", "error"]) fill(`incident-${part}`, []);
}

export function refreshIncident() {
  const id = view().get("incident");
  if (!mayChange || id === null) return;
  mayChange = false;
  load(id).catch(() => {
    byId("incident-details").classList.add("outdated");
    mayChange = true;
  });
}

const dialog = /** @type {HTMLDialogElement} */ (byId("incident"));
why.onkeydown = (/** @type {KeyboardEvent} */ { key, repeat, isComposing }) => {
  if (key === "Enter" && !repeat && !isComposing) byId("incident-mark").click();
};
bindDialog(dialog, "incident", "incidents", (id) => {
  if (!dialog.open) dialog.showModal();
  openings++;
  why.value = "";
  clear();
  load(id).catch((/** @type {unknown} */ error) => {
    fail(error);
    mayChange = true;
  });
});
