// The newest provisional alerts, above the saved ones, for as long as those wait for a tap.

/** @import { Waiting } from "./types" */

import { COLUMNS, filterQuery, row } from "./alerts.js";
import { byId, emptyRow, fetched, fill, reason, watchAim } from "./dom.js";
import { duration, utc, whole } from "./format.js";
import { readAlerts } from "./record.js";

const FIRST_ROWS = 15;
const MAX_ROWS = 1000;
/** A search waits this many times as long as it takes. */
const REST_FACTOR = 4;
const LACKS = { memory: "memory", disks: "disk space", workers: "workers" };

const block = byId("provisional");
const isAimedAt = watchAim(block);
let query = "";
let restUntil = 0;
let rowsWanted = FIRST_ROWS;

/** @param {Waiting} waiting */
function explain({ taps, behind_ms, repairing, no_provisional }) {
  const names = taps.map((tap) => `${tap.name} (since ${utc(tap.since_ns / 1e6).slice(0, -4)})`);
  const doing = repairing ? "are catching up with" : "wait for";
  const sequel = no_provisional
    ? `No provisional alerts are being raised, for lack of ${LACKS[no_provisional]}.`
    : "These come from the other frames. Each will be saved, or withdrawn.";
  return `The saved alerts ${doing} ${names.join(", ")}, and are ${duration(behind_ms)} behind. ${sequel}`;
}

/** @param {Waiting | null} waiting */
export async function refreshProvisional(waiting) {
  block.hidden = !waiting;
  if (!waiting) {
    rowsWanted = FIRST_ROWS;
    return fill("provisional-rows", []);
  }
  byId("provisional-note").textContent = explain(waiting);
  const [began, wanted] = [performance.now(), filterQuery({ newest: String(rowsWanted) })];
  const isHeld = isAimedAt() && query === wanted;
  if (isHeld || began < restUntil) return;
  [query, restUntil] = [wanted, Infinity];
  try {
    const answer = await fetched(`api/provisional?${query}`);
    const rows = readAlerts(await answer.text()).map(row);
    const open = Math.max(rows.length, Number(answer.headers.get("seine-open-alerts")));
    byId("provisional-count").textContent = `${whole(rows.length)} shown of ${whole(open)} open`;
    byId("more-provisional").hidden =
      rows.length < rowsWanted || rows.length >= Math.min(open, MAX_ROWS);
    fill("provisional-rows", rows.length ? rows : [emptyRow(COLUMNS, "None so far.")]);
  } catch (error) {
    fill("provisional-rows", [emptyRow(COLUMNS, `The search failed: ${reason(error)}`)]);
  }
  restUntil = began + REST_FACTOR * (performance.now() - began);
}

byId("more-provisional").onclick = () => (rowsWanted = Math.min(4 * rowsWanted, MAX_ROWS));
