// Taps, keepers with their replicas, and the worker nodes that are nearest their limit.

/** @import { Group, Keeper, Source, Status, WorkerNode } from "./types" */

import { byId, el, emptyRow, fill, titled } from "./dom.js";
import { bytes, duration, short } from "./format.js";

/** The map shows all of them. */
const LISTED_NODES = 5;

/** @param {string} text */
const name = (text) => titled(el("td", "", text), text);
/** @param {string} text */
const number = (text) => el("td", "number", text);
/** @param {[string, string]} state */
const light = ([tone, text]) => el("td", "", el("span", `key ${tone}`, text));
/** @param {number} ns */
const span = (ns) => duration(Math.max(0, ns) / 1e6);

/**
 * What a row says in place of its state, by kind of problem. The first that applies is shown.
 * @type {Record<string, string>}
 */
const TAP_PROBLEMS = {
  interface_down: "link down",
  source_late: "late",
  frames_missed: "was blind",
  frames_undecoded: "not decoded",
  frames_dropped: "dropping",
  frames_refused: "refusing",
  tap_silent: "silent",
  source_behind: "behind",
  standby_lost: "standby lost",
  standby_differs: "standby differs",
  spool_failing: "no spool",
  spool_filling: "spooling",
  clock_offset: "clock off",
};
/** @type {Record<string, string>} */
const KEEPER_PROBLEMS = { disk_full: "disk full", replica_stopped: "disk fault" };

/**
 * @param {Status} status
 * @param {string} subject
 * @param {Record<string, string>} words
 */
function problemLight(status, subject, words) {
  const own = status.named_problems.filter((problem) => problem.subject === subject);
  for (const [kind, word] of Object.entries(words)) {
    const problem = own.find((it) => it.kind === kind);
    if (problem) return titled(light(["bad", word]), problem.text);
  }
  return undefined;
}

/**
 * @param {Source} source
 * @returns {[string, string]}
 */
function sourceState({ standing, attended }) {
  if (standing === "open") return attended ? ["calm", "open"] : ["bad", "no ingress"];
  if (standing === "waiting") return ["warn", "next file"];
  return standing === "ended" ? ["idle", "ended"] : ["bad", "left behind"];
}

/** @param {Source} source */
function lostFrames({ refused, kernel_drops, card_drops, missed, blind_ns }) {
  return titled(
    number(short(refused + kernel_drops + card_drops + missed)),
    `${refused} refused, ${kernel_drops} dropped by the kernel, ${card_drops} by the card, ` +
      `${missed} missed; blind for ${span(blind_ns)}`,
  );
}

/** @param {Source} source */
function details(source) {
  if (!source.live || !source.attended) return source.name;
  const spool = `spool ${bytes(source.spool_bytes)} of ${bytes(source.spool_limit_bytes)}`;
  const clock = `clock ${(source.clock_offset_ns / 1e9).toFixed(3)} s off`;
  return `${source.name}: ${spool}, ${clock}, ${source.standbys} standing by`;
}

/**
 * @param {Group} group
 * @param {Keeper} keeper
 */
function replica(group, keeper) {
  const leads = group.leader === keeper.name;
  const [tone, state] = !keeper.up
    ? ["bad", "down"]
    : group.leader === null
      ? ["bad", "no leader"]
      : group.caught_up.includes(keeper.name)
        ? ["calm", leads ? "leads" : "follows"]
        : ["warn", "catching up"];
  return titled(el("span", `replica ${tone} ${leads ? "leads" : ""}`), `${group.name}: ${state}`);
}

/**
 * @param {Keeper} keeper
 * @param {Status} status
 */
function keeperRow(keeper, status) {
  const groups = status.groups.filter((group) => group.members.includes(keeper.name));
  return el(
    "tr",
    "",
    titled(name(keeper.name), keeper.address),
    problemLight(status, keeper.name, KEEPER_PROBLEMS) ??
      light(!keeper.up ? ["bad", "down"] : keeper.retired ? ["warn", "leaving"] : ["calm", "up"]),
    el("td", "", el("div", "replicas", ...groups.map((group) => replica(group, keeper)))),
    number(bytes(groups.reduce((sum, group) => sum + group.disk_bytes, 0))),
  );
}

/**
 * @param {WorkerNode} node
 * @param {Status} status
 */
function nodeRow(node, status) {
  const percent = `${Math.round(100 * node.busy)}%`;
  const bar = titled(el("span", `bar ${node.busy > 0.85 ? "bad" : "blue"}`), `${percent} busy`);
  bar.style.setProperty("--share", percent);
  const behind = node.time_ns ? span(status.horizon_ns - node.time_ns) : "–";
  const figures = [short(node.packets_per_s), short(node.shards.length), behind].map(number);
  return el("tr", "", name(node.name), el("td", "", bar), ...figures);
}

/**
 * Time is the earliest of the taps' times, so the last tap sets the pace for all.
 * @param {Status} status
 */
function holder({ sources, horizon_ns }) {
  const holding = sources.filter(({ standing }) => standing === "open" || standing === "waiting");
  const [last, next] = holding.sort((a, b) => a.promised_ns - b.promised_ns);
  if (!last) return "no tap is open";
  if (last.standing === "waiting" || !last.attended) return `time waits for ${last.name}`;
  const lead = (holding.at(-1)?.promised_ns ?? 0) - Math.max(last.promised_ns, horizon_ns);
  return next && lead > 5e8
    ? `${last.name} holds time back by ${span(lead)}`
    : "no tap holds time back";
}

/**
 * @param {Status} status
 * @param {(counter: (status: Status) => number) => number} rate
 */
export function showHealth(status, rate) {
  byId("holder").textContent = holder(status);
  const ended = (/** @type {Source} */ source) => Number(source.standing === "ended");
  const taps = status.sources
    .toSorted((a, b) => ended(a) - ended(b))
    .map((source) => {
      const accepted = rate(
        ({ sources }) => sources.find((s) => s.name === source.name)?.accepted ?? 0,
      );
      const ahead = number(ended(source) ? "–" : span(source.promised_ns - status.horizon_ns));
      return el(
        "tr",
        "",
        titled(name(source.name), details(source)),
        problemLight(status, source.name, TAP_PROBLEMS) ?? light(sourceState(source)),
        number(short(accepted || 0)),
        lostFrames(source),
        ahead,
      );
    });
  fill("taps", taps.length ? taps : [emptyRow(5, "None yet. Start one with seine ingest.")]);
  const keepers = status.keepers.filter((keeper) => !keeper.retired || keeper.replicas > 0);
  fill(
    "keepers",
    keepers.map((keeper) => keeperRow(keeper, status)),
  );
  const busiest = status.worker_nodes.toSorted((a, b) => b.busy - a.busy).slice(0, LISTED_NODES);
  fill(
    "nodes",
    busiest.map((node) => nodeRow(node, status)),
  );
}
