// The incidents of our own hosts, or the heaviest of the shift, under a plot of the alerts.

/** @import { Incident, Listing } from "./types" */

import {
  ask,
  byId,
  el,
  emptyRow,
  fill,
  onChoice,
  reason,
  severityBadge,
  titled,
  watchAim,
} from "./dom.js";
import { counted, minute, short, utc, whole } from "./format.js";
import { actorOf, openIncident, ownerOf, stateBadges } from "./incident.js";
import { linkedInRow } from "./links.js";
import { amendView, bindForm, changeView, view, watchView } from "./view.js";

const COLUMNS = 8;
const FIRST_ROWS = 10;
const MAX_ROWS = 1000;
const SHIFT_HOURS = "8";
/** A question makes the log's leader look at every incident. */
const REST_MS = 1500;
const COUNT_EVERY_MS = 10_000;

/** The packet time that the detector has reached, in Unix seconds. @type {number | null} */
let now = null;
let asked = 0;
let restUntil = 0;
/** The choices that the list stands for. */
let chosen = "";
let hasChosenTab = false;
let countAt = 0;

const showsOurs = () => view().get("tab") === "ours";
/** A host of ours needs an analyst however long ago it was seen. */
const usualHours = () => (showsOurs() ? "all" : SHIFT_HOURS);

const isAimedAt = watchAim(byId("incident-rows"));
const rowsWanted = () => Math.min(Number(view().get("top")) || FIRST_ROWS, MAX_ROWS);

function choices() {
  const [marked, hours] = [view().get("marked") ?? "false", view().get("hours") ?? usualHours()];
  const all = {
    top: String(rowsWanted()),
    ours: showsOurs() ? "true" : null,
    victims_first: showsOurs() ? "true" : null,
    source: view().get("actor"),
    direction: view().get("way"),
    severity: view().get("worst"),
    handled: marked === "any" ? null : marked,
  };
  const given = Object.entries(all).flatMap(([name, value]) => (value ? [[name, value]] : []));
  return { hours, query: new URLSearchParams(given) };
}

/** @param {boolean} mayHold whether rows stay while somebody may be about to choose one */
async function load(mayHold) {
  if (now === null || !hasChosenTab) return;
  const [mine, { hours, query }] = [++asked, choices()];
  if (Number(hours)) query.set("since", utc(Math.max(0, now - Number(hours) * 3600) * 1e3));
  restUntil = Infinity;
  const answer = await ask(`api/incidents?${query.toString()}`).catch(reason);
  if (mine !== asked) return;
  restUntil = performance.now() + REST_MS;
  byId("incident-list").ariaBusy = "false";
  byId("incident-list").classList.toggle("outdated", typeof answer === "string");
  if (typeof answer === "string") return fill("incidents-note", [el("span", "error", answer)]);
  const { incidents, total, severe, plot } = /** @type {Listing} */ (answer);
  const share =
    incidents.length < total
      ? `the ${showsOurs() ? "first" : "heaviest"} ${whole(incidents.length)} of `
      : "";
  fill("incidents-note", [new Text(share + counted(total, "incident"))]);
  byId("severe").hidden = !severe || view().has("worst");
  byId("severe").textContent = `${whole(severe)} of high severity`;
  byId("more-incidents").hidden = incidents.length >= Math.min(total, MAX_ROWS);
  draw(plot);
  if (mayHold && isAimedAt()) return;
  const none = showsOurs()
    ? "No host in the networks that are named with --network matches."
    : "No incident matches.";
  fill("incident-rows", total ? incidents.map(row) : [emptyRow(COLUMNS, none)]);
}

/** Shows on their tab how many of our hosts are not handled. */
async function countOurs() {
  countAt = performance.now() + COUNT_EVERY_MS;
  const answer = await ask("api/incidents?ours=true&handled=false&top=0").catch(() => null);
  const { total = 0, severe = 0 } = /** @type {Listing | null} */ (answer) ?? {};
  if (answer) {
    byId("ours-open").hidden = !total;
    byId("ours-open").className = `badge ${severe ? "bad" : "warn"}`;
    byId("ours-open").textContent = whole(total);
  }
  return total;
}

/** @param {Listing["plot"]} plot */
function draw({ start_s, step_s, alerts }) {
  const most = Math.max(1, ...alerts);
  const at = (/** @type {number} */ nth) => minute(utc((start_s + nth * step_s) * 1e3));
  const bars = alerts.map((count, nth) => {
    const bar = titled(el("span", ""), `${counted(count, "alert")} from ${at(nth)}`);
    bar.style.setProperty("--share", `${count && Math.max(2, (100 * count) / most)}%`);
    return bar;
  });
  fill("alert-bars", bars);
  const scale = `up to ${counted(most, "alert")} in ${whole(step_s / 60)} min`;
  const labels = bars.length ? [at(0), scale, at(bars.length)] : [];
  fill(
    "alert-axis",
    labels.map((label) => el("span", "", label)),
  );
}

/** @param {Incident} incident */
function row(incident) {
  const { id, direction, attempts, alerts, rules, first_seen, last_seen } = incident;
  const [first, last] = [minute(first_seen), minute(last_seen)];
  const way = direction ? [el("span", `badge ${direction}`, direction)] : [];
  const line = el(
    "tr",
    "",
    el("td", "", el("span", "mono", ...linkedInRow(actorOf(incident), ownerOf(incident)))),
    el("td", "", ...way),
    el("td", "", severityBadge(incident.severity)),
    titled(el("td", "number attempts", short(attempts)), whole(attempts)),
    el("td", "number alerts", whole(alerts)),
    el("td", "", rules.join(", ")),
    el("td", "note", `${first} – ${last.replace(first.slice(0, 11), "")}`),
    el("td", "", ...stateBadges(incident)),
  );
  return onChoice(line, id, () => openIncident(id));
}

/** @param {number} savedNs */
export async function refreshIncidents(savedNs) {
  now = savedNs / 1e9;
  if (performance.now() >= countAt) {
    const open = await countOurs();
    // The page opens on our hosts if any waits for an analyst, unless its address asks for more.
    if (!hasChosenTab && open && !location.search) amendView("tab", "ours");
    hasChosenTab = true;
  }
  if (performance.now() >= restUntil) await load(true);
}

bindForm("incident-filters", "incidents", { top: [] }, (name) =>
  name === "hours" ? usualHours() : "",
);
watchView(() => {
  const { hours, query } = choices();
  if (chosen === (chosen = `${hours} ${query.toString()}`)) return;
  byId("incident-list").ariaBusy = "true";
  byId("tab-ours").ariaPressed = String(showsOurs());
  byId("tab-all").ariaPressed = String(!showsOurs());
  byId("incident-actor").textContent = showsOurs() ? "Host" : "Source";
  void load(false);
});
addEventListener("decided", () => void Promise.all([load(false), countOurs()]));
for (const tab of ["ours", "all"]) {
  byId(`tab-${tab}`).onclick = () => changeView("incidents", { tab: [tab], top: [], actor: [] });
}
byId("severe").onclick = () => changeView("incidents", { worst: ["1"], top: [] });
byId("more-incidents").onclick = () => changeView("incidents", { top: [String(rowsWanted() * 4)] });
