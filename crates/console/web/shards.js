// Each worker node is a tile and each shard a square in it. A shard that changes hands flies across.

/** @import { Status, WorkerNode } from "./types" */

import { byId, el } from "./dom.js";
import { counted, short } from "./format.js";

const FLIGHT_MS = 900;
const GLOW_MS = 8000;
const LABELLED_FROM_PX = 64;
const UNOWNED = "no owner";

/** @typedef {{ x: number, y: number, size: number }} Place */
/** @typedef {{ owner: string, from: Place, to: Place, movedAt: number }} Shard */
/** @typedef {{ node: WorkerNode, x: number, y: number, width: number, height: number }} Tile */

const canvas = /** @type {HTMLCanvasElement} */ (byId("map"));
const stillness = matchMedia("(prefers-reduced-motion: reduce)");

/** @type {WorkerNode[]} */
let nodes = [];
/** @type {Tile[]} */
let tiles = [];
/** @type {Map<number, Shard>} */
const shards = new Map();
/** @type {{ x: number, y: number } | null} */
let pointer = null;
/** @type {Set<number>} */
let hot = new Set();
/** The names of the nodes that have left without handing their shards over. @type {string[]} */
let dead = [];
let arrangedAt = 0;
let frame = 0;

/**
 * The grid that gives `count` cells of this shape the most room.
 * @param {number} count
 * @param {number} width
 * @param {number} height
 * @param {number} aspect
 */
function grid(count, width, height, aspect) {
  let best = { columns: 1, rows: 1, size: 0 };
  for (let columns = 1; columns <= count; columns++) {
    const rows = Math.ceil(count / columns);
    const size = Math.min(width / columns / aspect, height / rows);
    if (size > best.size) best = { columns, rows, size };
  }
  return best;
}

/**
 * @param {Shard} shard
 * @param {number} now
 * @returns {Place}
 */
function placeOf({ from, to }, now) {
  const left = stillness.matches ? 0 : Math.max(0, 1 - (now - arrangedAt) / FLIGHT_MS) ** 3;
  const between = (/** @type {keyof Place} */ key) => to[key] + (from[key] - to[key]) * left;
  return { x: between("x"), y: between("y"), size: between("size") };
}

/** @param {{ width: number, height: number }} tile */
const isLabelled = ({ width, height }) => width >= LABELLED_FROM_PX && height >= 40;

/** @param {string} name */
const idleNode = (name) => ({
  name,
  workers: 0,
  draining: false,
  busy: 0,
  packets_per_s: 0,
  time_ns: null,
  shards: [],
});

function arrange() {
  const now = performance.now();
  const { columns, rows, size } = grid(nodes.length, canvas.clientWidth, canvas.clientHeight, 1.3);
  const gap = Math.min(8, size / 8);
  const width = (canvas.clientWidth + gap) / columns - gap;
  const height = (canvas.clientHeight + gap) / rows - gap;
  const [head, foot] = isLabelled({ width, height }) ? [gap + 17, gap + 5] : [gap, gap];
  const most = Math.max(1, ...nodes.map((node) => node.shards.length));
  const cells = grid(most, width - 2 * gap, height - head - foot, 1);
  const across = Math.min(most, Math.floor((width - 2 * gap) / cells.size + 1e-6));
  const margin = (width - across * cells.size) / 2;
  let anyFlies = false;
  tiles = nodes.map((node, nth) => {
    const [x, y] = [(nth % columns) * (width + gap), Math.floor(nth / columns) * (height + gap)];
    for (const [cell, id] of node.shards.entries()) {
      const to = {
        x: x + margin + ((cell % across) + 0.1) * cells.size,
        y: y + head + (Math.floor(cell / across) + 0.1) * cells.size,
        size: cells.size * 0.8,
      };
      const was = shards.get(id);
      const from = was ? placeOf(was, now) : to;
      const movedAt = was && was.owner !== node.name ? now : (was?.movedAt ?? -Infinity);
      anyFlies ||= from.x !== to.x || from.y !== to.y;
      shards.set(id, { owner: node.name, from, to, movedAt });
    }
    return { node, x, y, width, height };
  });
  arrangedAt = anyFlies ? now : -Infinity;
  cancelAnimationFrame(frame);
  draw(palette());
}

/** The theme's colours, resolved for light or dark. */
function palette() {
  const probe = document.body.appendChild(el("span", ""));
  const resolve = (/** @type {string} */ name) => {
    probe.style.color = `var(--${name})`;
    return getComputedStyle(probe).color;
  };
  const [well, line, faint] = [resolve("well"), resolve("line"), resolve("faint")];
  const [calm, warn, bad, blue] = [
    resolve("calm"),
    resolve("warn"),
    resolve("bad"),
    resolve("blue"),
  ];
  probe.remove();
  return { well, line, faint, calm, warn, bad, blue };
}

/** @param {ReturnType<typeof palette>} colours */
function draw(colours) {
  const [pen, now] = [canvas.getContext("2d"), performance.now()];
  if (!pen) return;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  for (const tile of tiles) drawTile(pen, tile, colours);
  for (const [id, shard] of shards) {
    const { x, y, size } = placeOf(shard, now);
    const glows = now - shard.movedAt < GLOW_MS;
    pen.globalAlpha = glows ? 1 : 0.7;
    pen.fillStyle =
      shard.owner === UNOWNED || hot.has(id) ? colours.bad : glows ? colours.warn : colours.calm;
    pen.beginPath();
    pen.roundRect(x, y, size, size, size / 5);
    pen.fill();
  }
  if (now - arrangedAt < FLIGHT_MS) frame = requestAnimationFrame(() => draw(colours));
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {Tile} tile
 * @param {ReturnType<typeof palette>} colours
 */
function drawTile(pen, tile, colours) {
  const { node, x, y, width, height } = tile;
  const inset = Math.min(8, height / 8);
  pen.fillStyle = colours.well;
  const isDead = dead.includes(node.name);
  const isBad = isDead || node.busy > 0.85;
  pen.strokeStyle = node.draining ? colours.warn : isBad ? colours.bad : colours.line;
  pen.setLineDash(isDead ? [5, 4] : []);
  pen.beginPath();
  pen.roundRect(x + 0.5, y + 0.5, width - 1, height - 1, inset);
  pen.fill();
  pen.stroke();
  if (!isLabelled(tile)) return;
  const room = width - 2 * inset;
  let name = node.name;
  // Names of nodes mostly differ at their ends.
  while (name.length > 2 && pen.measureText(name).width > room) name = `…${name.slice(2)}`;
  const rate = `${short(node.packets_per_s)}/s`;
  pen.fillStyle = colours.faint;
  pen.fillText(name, x + inset, y + inset + 10);
  if (isDead) {
    pen.fillStyle = colours.bad;
    return pen.fillText("down", x + inset, y + inset + 26);
  }
  if (pen.measureText(`${name}  ${rate}`).width < room) {
    pen.fillText(rate, x + inset + room - pen.measureText(rate).width, y + inset + 10);
  }
  pen.fillStyle = colours.line;
  pen.fillRect(x + inset, y + height - inset, room, 2);
  pen.fillStyle = colours.blue;
  pen.fillRect(x + inset, y + height - inset, room * Math.min(1, node.busy), 2);
}

function describe() {
  const { x, y } = pointer ?? { x: -1, y: -1 };
  const node = tiles.find(
    (t) => x >= t.x && x < t.x + t.width && y >= t.y && y < t.y + t.height,
  )?.node;
  if (node && dead.includes(node.name)) {
    byId("map-detail").textContent = `${node.name}: down or cut off`;
    return;
  }
  byId("map-detail").textContent = node
    ? `${node.name}: ${counted(node.workers, "worker")}, ${counted(node.shards.length, "shard")}, ` +
      `${short(node.packets_per_s)} packets/s, ${Math.round(100 * node.busy)}% busy` +
      (node.draining ? ", handing over" : "")
    : "Point at a node for its figures. The bar under a node is its load.";
}

/** @param {Status} status */
export function showShards(status) {
  hot = new Set(status.hot_shards);
  const owned = new Set(status.worker_nodes.flatMap((node) => node.shards));
  const waiting = [...Array(status.shards).keys()].filter((shard) => !owned.has(shard));
  dead = status.named_problems.flatMap(({ kind, subject }) =>
    kind === "worker_node_down" && subject ? subject : [],
  );
  const nobody = waiting.length ? [{ ...idleNode(UNOWNED), shards: waiting }] : [];
  nodes = [...status.worker_nodes, ...dead.map(idleNode), ...nobody];
  const moving = status.moving_shards ? `, ${short(status.moving_shards)} moving` : "";
  const down = dead.length ? `; ${counted(dead.length, "node")} down` : "";
  const reshapes = status.reshapes.map(
    ({ tier, from, to, step }) => `; ${tier} from ${from} to ${to}: ${step.replace("_", " ")}`,
  );
  byId("shards-note").textContent =
    `${counted(status.shards, "shard")} on ${counted(status.worker_nodes.length, "node")}${moving}` +
    down +
    reshapes.join("");
  arrange();
  describe();
}

canvas.onpointerdown =
  canvas.onpointermove =
  canvas.onpointerleave =
    (/** @type {PointerEvent} */ event) => {
      // A finger leaves as soon as it has pointed.
      if (event.type !== "pointerleave") pointer = { x: event.offsetX, y: event.offsetY };
      else if (event.pointerType === "mouse") pointer = null;
      describe();
    };
new ResizeObserver(arrange).observe(canvas);
