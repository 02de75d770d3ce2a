// Makes each address in a text a link to its host's page. The rest stays text.

import { el } from "./dom.js";
import { changeView, view } from "./view.js";

/** Whole words that may be an address, with a prefix's length or a block of ports. */
const CANDIDATES =
  /(?<![\w.:/-])(\d{1,3}(?:\.\d{1,3}){3}|\[[\da-f:]+\]|[\da-f]*:[\da-f]*:[\da-f:]*)(\/\d{1,3}|:\d+-\d+)?(?![\w-]|\.\w)/gi;

/** What else the address may hold for a host's page. */
export const HOST_FILTERS = ["peer", "from", "to", "domain", "replied", "zone"];

/**
 * Whose addresses a text has. The same one is another customer's in another zone, or in another
 * block of ports.
 * @typedef {{ zone?: string, subscriber?: string }} Owner
 */

/** @param {string} text */
const isAddress = (text) =>
  URL.canParse(`http://${text.includes(":") ? `[${text.replace(/[[\]]/g, "")}]` : text}/`);

/**
 * @param {string} host
 * @param {Record<string, string[]>} filters
 */
export function openHost(host, filters = {}) {
  const cleared = [...HOST_FILTERS, "alert", "incident"].map(
    (name) => /** @type {const} */ ([name, []]),
  );
  changeView("host", { ...Object.fromEntries(cleared), ...filters, host: [host] });
}

/**
 * @param {string} host
 * @param {string} text
 * @param {string} zone
 */
function link(host, text, zone) {
  const anchor = el("a", "address", text);
  anchor.href = `?${new URLSearchParams({ host, ...(zone && { zone }) }).toString()}#host`;
  // To drag over it is only to select it.
  anchor.draggable = false;
  anchor.onkeydown = (event) => event.stopPropagation();
  anchor.onclick = (event) => {
    event.stopPropagation();
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    const selection = getSelection();
    if (selection?.toString() && selection.containsNode(anchor, true)) return;
    const kept = anchor.closest("#host") ? ["from", "to"] : [];
    const span = Object.fromEntries(kept.map((name) => [name, view().getAll(name)]));
    openHost(host, { ...span, zone: [zone] });
  };
  return anchor;
}

/**
 * @param {string} text
 * @param {Owner} owner
 */
export function linked(text, { zone = "", subscriber = "" } = {}) {
  /** @type {(Node | string)[]} */
  const parts = [];
  let at = 0;
  for (const { 0: whole, 1: address = "", 2: extent, index } of text.matchAll(CANDIDATES)) {
    if (!isAddress(address)) continue;
    const isSubscriber = !extent && subscriber.startsWith(`${address}:`);
    const host = isSubscriber ? subscriber : extent ? whole : address.replace(/[[\]]/g, "");
    parts.push(text.slice(at, index), link(host, whole, zone));
    at = index + whole.length;
  }
  return [...parts, text.slice(at)].filter(Boolean);
}

/**
 * The same for the rows of a list, where Tab goes from row to row.
 * @param {string} text
 * @param {Owner} owner
 */
export function linkedInRow(text, owner = {}) {
  const parts = linked(text, owner);
  for (const part of parts) if (part instanceof HTMLElement) part.tabIndex = -1;
  return parts;
}
