// One host's page: its alerts and flows over time, its peers and names, and who answered it. It is
// open whenever the page's address names a host.

/** @import { Owner } from "./links.js" */
/** @import { Alert } from "./record.js" */
/** @import { FlowRecord, Found, Overview, Tallies } from "./types" */

import {
  ask,
  askText,
  byId,
  download,
  el,
  emptyRow,
  fill,
  onChoice,
  reason,
  severityBadge,
  titled,
} from "./dom.js";
import { openAlert } from "./evidence.js";
import { bytes, counted, duration, short, utc, whole } from "./format.js";
import { HOST_FILTERS, linked, linkedInRow } from "./links.js";
import { endpoint, readAlert, readAlerts } from "./record.js";
import { bindForm, changeView, view, watchView } from "./view.js";

const EVENT_COLUMNS = 7;
const LISTED_FLOWS = 100;
const LISTED_ALERTS = 500;
const RETRY_MS = 3000;
const DEFAULT_SPAN = "24h";
/** Each parameter of the API, and the name of its field. */
const FIELDS = {
  host: "host",
  peer: "peer",
  name: "domain",
  answered: "replied",
  until: "to",
  zone: "zone",
};

/** The question that the page stands for. */
let query = "";
let asked = 0;
/** When a search that found the cluster or its archivers away is made again. */
let retryAt = Infinity;

function wantedQuery() {
  const given = Object.entries(FIELDS).map(([name, field]) => [name, view().get(field) ?? ""]);
  const since = view().get("from") ?? (view().has("to") ? "" : DEFAULT_SPAN);
  return new URLSearchParams([...given, ["since", since]].filter(([, value]) => value)).toString();
}

/** @param {string} time as in a record */
const unixMs = (time) => Date.parse(`${time.slice(0, 23)}Z`);

/** @param {number} unixMs */
const second = (unixMs) => utc(unixMs).slice(0, 19);

/** @param {boolean} isRetry which leaves the last error in place meanwhile */
async function load(isRetry = false) {
  const mine = ++asked;
  const search = new URLSearchParams(query);
  const words = ["host", "peer"].flatMap((name) => search.get(name) ?? []);
  for (const name of ["host", "peer", "name", "answered", "zone"]) search.delete(name);
  search.set("subject", words.join(" "));
  byId("host-body").ariaBusy = "true";
  if (!isRetry) fill("host-note", [new Text("Searching…")]);
  retryAt = Infinity;
  let mayPass = false;
  const failed = (/** @type {Error} */ error) => {
    mayPass ||= !(Number(error.cause) < 500);
    return reason(error);
  };
  const [overview, found, open] = await Promise.all([
    ask(`api/history/host?limit=${LISTED_FLOWS}&${query}`).catch(failed),
    ask(`api/search?limit=${LISTED_ALERTS}&${search.toString()}`).catch(failed),
    askText(`api/provisional?newest=${LISTED_ALERTS}&${search.toString()}`).catch(() => ""),
  ]);
  if (mine !== asked) return;
  byId("host-body").ariaBusy = "false";
  if (mayPass) retryAt = performance.now() + RETRY_MS;
  const failures = [overview, found].filter((answer) => typeof answer === "string");
  fill(
    "host-note",
    [...new Set(failures)].map((why) => el("span", "error", why, " ")),
  );
  const history = typeof overview === "string" ? null : /** @type {Overview} */ (overview);
  const zone = view().get("zone") ?? (history?.records ? String(history.zone) : "");
  showTitle(zone);
  const saved =
    typeof found === "string" ? null : /** @type {Found} */ (found).alerts.map(readAlert);
  const unsaved = readAlerts(open).filter(({ key }) => !saved?.some((it) => it.key === key));
  const isInZone = (/** @type {Alert} */ { owner }) => !zone || Number(owner.zone) === Number(zone);
  show(history, saved && [...unsaved, ...saved].filter(isInZone), saved?.length === LISTED_ALERTS);
}

export function refreshHost() {
  if (query && performance.now() >= retryAt) void load(true);
}

/** @param {string | null} zone */
function showTitle(zone) {
  byId("host-title").textContent = `${view().get("host")}${Number(zone) ? ` in zone ${zone}` : ""}`;
}

/**
 * @param {Overview | null} overview unless the history is off or away
 * @param {Alert[] | null} found unless that search has failed
 * @param {boolean} hasMore alerts
 */
function show(overview, found, hasMore) {
  const alerts = found ?? [];
  byId("host-history").hidden = byId("host-export").hidden = !overview;
  const flows = overview?.flows ?? [];
  const owner = { zone: String(overview?.zone), subscriber: subscriber() };
  const events = [
    ...alerts.map((alert) => ({ at: unixMs(alert.record.timestamp), row: alertRow(alert) })),
    ...flows.map((flow) => ({ at: unixMs(flow.flow.start), row: flowRow(flow, owner) })),
  ];
  const rows = events.sort((a, b) => b.at - a.at).map(({ row }) => row);
  const none = [
    found ? "No alert in this span." : "Its alerts could not be searched.",
    overview ? "No flow in this span." : "Its flows could not be searched.",
  ].join(" ");
  fill("host-events", rows.length ? rows : [emptyRow(EVENT_COLUMNS, none)]);
  const some = overview && flows.length < overview.records ? "the newest " : "";
  byId("host-events-note").textContent = [
    found && (hasMore ? "the newest " : "") + counted(alerts.length, "alert"),
    overview && some + counted(flows.length, "flow record"),
  ]
    .filter(Boolean)
    .join(", and ");
  if (!overview) return;

  const { coverage, records, began, got, answered } = overview;
  const cut = overview.whole
    ? ""
    : `\nOnly its newest ${whole(records)} flow records are counted here.`;
  byId("host-coverage").textContent = coverage.text + cut;
  byId("host-coverage").className = coverage.share < 1 || cut ? "warn" : "idle";
  const totals = Object.entries({
    "Flows it began": whole(began),
    "Of those, answered": whole(answered),
    "Flows to it": whole(got),
    Sent: bytes(overview.bytes_sent),
    Received: bytes(overview.bytes_received),
  });
  fill(
    "host-totals",
    totals.map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))),
  );
  draw(overview, alerts);
  list("host-peers", overview.peers, (peer) => linked(peer, owner));
  list("host-names", overview.names, (name) => [name]);
  list("host-answerers", overview.answered_by, (server) => linked(server, owner));
}

/**
 * @param {Overview} overview
 * @param {Alert[]} alerts
 */
function draw({ plot: { start_s, step_s, flows }, coverage }, alerts) {
  const most = Math.max(1, ...flows.map(([out, into]) => out + into));
  const at = (/** @type {number} */ nth) => (start_s + nth * step_s) * 1e3;
  const bars = flows.map(([out, into], nth) => {
    const [start, end] = [at(nth), at(nth + 1)];
    const raised = alerts
      .map(({ record }) => unixMs(record.timestamp))
      .filter((it) => start <= it && it < end);
    const gaps = coverage.gaps.filter(
      (gap) => unixMs(gap.since) < end && start < unixMs(gap.until),
    );
    const facts = [
      `From ${second(start)}: it began ${counted(out, "flow")}, and got ${whole(into)}`,
    ];
    if (raised.length) facts.push(counted(raised.length, "alert"));
    const marks = [raised.length && "alerted", gaps.length && "gap"].filter(Boolean).join(" ");
    const bar = titled(
      el("span", marks),
      [...facts, ...gaps.map((gap) => `Gap: ${gap.text}`)].join("\n"),
    );
    const share = (/** @type {number} */ count) => `${count && Math.max(3, (100 * count) / most)}%`;
    bar.style.setProperty("--out", share(out));
    bar.style.setProperty("--all", share(out + into));
    bar.onclick = () => changeView("host", { from: [second(start)], to: [second(end)] });
    return bar;
  });
  byId("host-bars").replaceChildren(...bars);
  const scale = `up to ${counted(most, "flow")} in ${duration(step_s * 1e3)}`;
  const labels = [second(at(0)), scale, second(at(bars.length))];
  fill(
    "host-axis",
    labels.map((label) => el("span", "", label)),
  );
}

/**
 * @param {string} id
 * @param {Tallies} tallies
 * @param {(key: string) => (Node | string)[]} show
 */
function list(id, { total, top }, show) {
  const share = top.length < total ? `the heaviest ${whole(top.length)} of ` : "";
  byId(`${id}-note`).textContent = share + whole(total);
  const rows = top.map(({ key, flows, bytes: size, first_seen }) =>
    el(
      "tr",
      "",
      titled(el("td", "mono", ...show(key)), `${key}\nfirst seen ${second(unixMs(first_seen))}`),
      el("td", "number", short(flows)),
      el("td", "number", bytes(size)),
    ),
  );
  fill(id, rows.length ? rows : [emptyRow(3, "None in this span.")]);
}

/** The page's host, if that is a block of ports. */
const subscriber = () => /^[\d.]+:\d+-\d+$/.exec(view().get("host") ?? "")?.[0] ?? "";

/**
 * @param {string} text
 * @param {Owner} owner
 */
const addressCell = (text, owner) => titled(el("td", "mono", ...linkedInRow(text, owner)), text);

/** @param {Alert} alert */
function alertRow(alert) {
  const what = alert.summary ? `${alert.title}: ${alert.summary}` : alert.title;
  const mark = alert.isProvisional ? [el("span", "badge warn", "provisional"), " "] : [];
  const cell = titled(el("td", "", ...mark, what), what);
  cell.colSpan = 3;
  const line = el(
    "tr",
    "alert",
    el("td", "mono note", alert.time),
    el("td", "", severityBadge(alert.record.alert.severity)),
    addressCell(alert.client, alert.owner),
    addressCell(alert.server, alert.owner),
    cell,
  );
  return onChoice(line, alert.offset, () => openAlert(alert));
}

/**
 * @param {FlowRecord} record
 * @param {Owner} owner
 */
function flowRow({ src_ip, src_port, dest_ip, dest_port, proto, flow, metadata }, owner) {
  const variable = (/** @type {string} */ name) =>
    metadata.flowvars.find((it) => name in it)?.[name] ?? "";
  const [outcome, name] = [variable("outcome").replace("_", " "), variable("name")];
  return el(
    "tr",
    "",
    el("td", "mono note", utc(unixMs(flow.start))),
    el("td", outcome === "answered" ? "" : "note", `${proto}, ${outcome}`),
    addressCell(endpoint(src_ip, src_port), owner),
    addressCell(endpoint(dest_ip, dest_port), owner),
    titled(el("td", "mono", name), name),
    el("td", "number", bytes(flow.bytes_toserver)),
    el("td", "number", bytes(flow.bytes_toclient)),
  );
}

bindForm("host-filters", "host", {});
watchView(() => {
  const [host, wasHidden] = [view().get("host"), byId("host").hidden];
  // It stays while its field is being retyped.
  byId("host").hidden = !host && !byId("host-filters").matches(":focus-within");
  const wanted = host ? wantedQuery() : "";
  if (wanted === query) return;
  const last = new URLSearchParams(query);
  const isOther = last.get("host") !== host || last.get("zone") !== view().get("zone");
  query = wanted;
  if (!host) return;
  showTitle(view().get("zone"));
  if (isOther) {
    byId("host-history").hidden = true;
    for (const id of ["host-events", "host-events-note"]) fill(id, []);
  }
  if (isOther || wasHidden) byId("host").scrollIntoView();
  void load();
});

byId("host-refresh").onclick = () => void load();
byId("host-export").onclick = () =>
  download(`api/history/evidence?${query}`, "evidence.txt").catch((error) =>
    fill("host-note", [el("span", "error", reason(error))]),
  );
byId("host-close").onclick = () =>
  changeView("incidents", Object.fromEntries(["host", ...HOST_FILTERS].map((name) => [name, []])));
