// The newest provisional alerts, above the saved ones, for as long as those wait for a tap.

/** @import { Waiting } from "./types" */

import { COLUMNS, filterQuery, row } from "./alerts.js";
import { askText, byId, emptyRow, fill, reason, watchAim } from "./dom.js";
import { duration, utc } from "./format.js";
import { readAlerts } from "./record.js";

const SHOWN = 15;
/** A search waits this many times as long as it takes. */
const REST_FACTOR = 4;
const LACKS = { memory: "memory", disks: "disk space", workers: "workers" };

const block = byId("provisional");
const isAimedAt = watchAim(block);
let query = "";
let restUntil = 0;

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
  if (!waiting) return fill("provisional-rows", []);
  byId("provisional-note").textContent = explain(waiting);
  const [began, wanted] = [performance.now(), filterQuery({ newest: String(SHOWN) })];
  const isHeld = isAimedAt() && query === wanted;
  if (isHeld || began < restUntil) return;
  [query, restUntil] = [wanted, Infinity];
  try {
    const rows = readAlerts(await askText(`api/provisional?${query}`)).map(row);
    fill("provisional-rows", rows.length ? rows : [emptyRow(COLUMNS, "None so far.")]);
  } catch (error) {
    fill("provisional-rows", [emptyRow(COLUMNS, `The search failed: ${reason(error)}`)]);
  }
  restUntil = began + REST_FACTOR * (performance.now() - began);
}
