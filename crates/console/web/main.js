// Asks for the cluster's status once a second, and hands it round. A hidden page keeps only its
// verdict fresh, which its tab's title shows.

/** @import { Status } from "./types" */

import { refreshAlerts } from "./alerts.js";
import { ask, byId, el, fill, guardDialogs, reason } from "./dom.js";
import { refreshEvidence } from "./evidence.js";
import { bytes, short, utc, whole } from "./format.js";
import { showHealth } from "./health.js";
import { refreshHost } from "./host.js";
import { refreshIncident } from "./incident.js";
import { refreshIncidents } from "./incidents.js";
import { plot } from "./plots.js";
import { fetchAdvice, judge } from "./problems.js";
import { refreshProvisional } from "./provisional.js";
import { refreshRules } from "./rules.js";
import { showShards } from "./shards.js";
import { refreshSilences } from "./silences.js";

const REFRESH_MS = 1000;
/** An answer that takes longer leaves the figures on the page too old to pass for live. */
const OVERDUE_MS = 1500;
/** Counters move a batch at a time, so a rate over one refresh would be ragged. */
const RATE_OVER_MS = 3500;
const ELSEWHERE = "every keeper serves the same console";

/** @type {Status[]} */
let recent = [];
/** @type {Promise<void> | undefined} */
let arrival;

/** @param {Status} status */
function show(status) {
  const { keeping_up, named_problems: problems } = status;
  const tone = keeping_up ? (problems.length ? "warn" : "calm") : "bad";
  const verdicts = { calm: "Keeping up", warn: "Keeping up, but at risk", bad: "Not keeping up" };
  judge(tone, verdicts[tone], problems);
  document.body.classList.toggle("stale", document.hidden);
  if (document.hidden) return;
  const totals = Object.entries({
    Packets: short(status.packets.accepted),
    Flows: short(status.flows),
    State: bytes(status.worker_state_bytes + status.store_state_bytes),
    "Alerts raised": whole(status.alerts),
    "Saved up to": status.saved_ns ? `${utc(status.saved_ns / 1e6).slice(0, -4)} UTC` : "–",
  });
  fill(
    "totals",
    totals.map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))),
  );

  recent = recent.filter((old) => status.sampled_unix_ms - old.sampled_unix_ms < RATE_OVER_MS);
  const before = recent[0] ?? status;
  recent.push(status);
  const seconds = (status.sampled_unix_ms - before.sampled_unix_ms) / 1e3;
  /** @param {(status: Status) => number} counter */
  const rate = (counter) => Math.max(0, counter(status) - counter(before)) / seconds;
  plot(status, rate);
  showShards(status);
  showHealth(status, rate);
  refreshEvidence();
  refreshIncident();
  refreshHost();
  void refreshAlerts(status.alerts);
  void refreshProvisional(status.waiting);
  const parts = [refreshIncidents(status.saved_ns), refreshSilences(), refreshRules(status.rules)];
  arrival ??= Promise.all(parts).then(arrive);
}

/** The browser's own jump to a section comes before the page has its height. */
function arrive() {
  document.getElementById(location.hash.slice(1))?.scrollIntoView();
}

/** @param {string} why */
function showSilence(why) {
  const last = recent.at(-1);
  const age = last
    ? [`the figures below are of ${utc(last.sampled_unix_ms).slice(0, -4)} UTC`]
    : [];
  judge(
    "bad",
    "No answer",
    [why, ...age].map((text) => ({ kind: "", text })),
  );
  document.body.classList.add("stale");
}

async function refresh() {
  const wasLive = byId("verdict").textContent !== "No answer";
  const overdue = setTimeout(
    () => wasLive && showSilence(`the answer is overdue; ${ELSEWHERE}`),
    OVERDUE_MS,
  );
  try {
    const [answer] = await Promise.all([ask("api/status"), fetchAdvice()]);
    const status = /** @type {Status} */ (answer);
    // Nothing on the page may outlive its cluster, and the view itself is in the address.
    if (recent.some((old) => old.server_id !== status.server_id)) return location.reload();
    show(status);
  } catch (error) {
    const gone = `this node does not answer; ${ELSEWHERE}, and \`seine up\` starts a cluster that was stopped`;
    showSilence(error instanceof TypeError || error instanceof DOMException ? gone : reason(error));
  } finally {
    clearTimeout(overdue);
  }
}

// The browser is about to stop this script, so nothing could take the verdict back.
document.addEventListener("freeze", () => (document.title = "Seine"));

guardDialogs();

for (;;) {
  const pause = new Promise((resume) => setTimeout(resume, REFRESH_MS));
  await refresh();
  await pause;
}
