// The only ways in which the page builds elements and asks the server. Strings become text nodes,
// so nothing from a packet is ever parsed as markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/**
 * @template {HTMLElement} T
 * @param {T} element
 * @param {string} tooltip
 */
export function titled(element, tooltip) {
  element.title = tooltip;
  return element;
}

/**
 * @param {boolean} pressed
 * @param {() => void} onClick
 * @param {(Node | string)[]} children
 */
export function toggle(pressed, onClick, ...children) {
  const button = el("button", "", ...children);
  button.ariaPressed = String(pressed);
  button.onclick = onClick;
  return button;
}

/**
 * Names an element that can have the focus, so that its successor inherits it.
 * @template {HTMLElement} T
 * @param {T} element
 * @param {string} key
 */
export function keyed(element, key) {
  element.dataset["key"] = key;
  return element;
}

/**
 * Lets a click or Enter choose a row. To drag over its text is only to select that.
 * @param {HTMLElement} row
 * @param {string} key
 * @param {() => void} choose
 */
export function onChoice(row, key, choose) {
  row.tabIndex = 0;
  row.onclick = () => {
    const selection = getSelection();
    if (!selection?.toString() || !selection.containsNode(row, true)) choose();
  };
  row.onkeydown = (event) => {
    if (event.key !== "Enter" || event.repeat) return;
    // Otherwise the same key would go on to press the dialog's Close.
    event.preventDefault();
    choose();
  };
  return keyed(row, key);
}

/** @param {number} severity */
export const severityBadge = (severity) =>
  el(
    "span",
    `badge ${["bad", "warn"][severity - 1] ?? "idle"}`,
    ["high", "medium"][severity - 1] ?? "low",
  );

/**
 * Leaves unchanged children alone, so that a selection, a tooltip or the focus outlives a refresh.
 * @param {string} id
 * @param {Node[]} children
 */
export function fill(id, children) {
  const parent = byId(id);
  const old = [...parent.childNodes];
  const focused = parent.querySelector(":scope > :focus")?.getAttribute("data-key");
  children.forEach((child, nth) => {
    if (!old[nth]) parent.append(child);
    else if (!old[nth].isEqualNode(child)) old[nth].replaceWith(child);
  });
  for (const extra of old.slice(children.length)) extra.remove();
  const heir = focused && parent.querySelector(`[data-key="${CSS.escape(focused)}"]`);
  if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
}

/**
 * A row that spans a table with nothing in it.
 * @param {number} columns
 * @param {string} text
 */
export function emptyRow(columns, text) {
  const cell = el("td", "note", text);
  cell.colSpan = columns;
  return el("tr", "", cell);
}

/** Long enough for a search that has to read much of a large log. */
const ANSWER_WITHIN_MS = 60_000;

/**
 * @param {string} path
 * @param {RequestInit} how
 */
export async function fetched(path, how = {}) {
  // Not relative to the document: its address may hold a password, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...how, signal: AbortSignal.timeout(ANSWER_WITHIN_MS) });
  if (!response.ok) throw new Error((await response.text()).trim(), { cause: response.status });
  return response;
}

/** @param {string} path */
export const askText = (path) => fetched(path).then((response) => response.text());

/**
 * @param {string} path
 * @returns {Promise<unknown>}
 */
export const ask = (path) => askText(path).then(JSON.parse);

/**
 * Saves an answer as a file. A refusal is thrown, where a plain link would save that.
 * @param {string} path
 * @param {string} name
 */
export async function download(path, name) {
  const link = el("a", "");
  link.href = URL.createObjectURL(new Blob([await askText(path)], { type: "text/plain" }));
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * Makes a change, and then tells whatever lists incidents or silences.
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export async function decide(path, parameters) {
  const query = new URLSearchParams(parameters).toString();
  await fetched(`${path}?${query}`, { method: "POST", headers: { "Seine-Write": "1" } });
  dispatchEvent(new Event("decided"));
}

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));

const AIM_LASTS_MS = 3000;

/**
 * Gives a test of whether somebody may be about to choose one of its rows. That lapses by itself, so
 * a list cannot stay frozen under a resting pointer or the focus.
 * @param {HTMLElement} list
 */
export function watchAim(list) {
  let until = 0;
  list.onpointermove = list.onpointerdown = () => (until = performance.now() + AIM_LASTS_MS);
  return () => performance.now() < until && list.matches(":has([tabindex])");
}

const DOUBLE_CLICK_MS = 500;
const DOUBLE_CLICK_PIXELS = 8;

/** The first click of a double one may open or close a dialog, or open a host's page. The second must not press what that brings. */
export function guardDialogs() {
  /** @type {{ click: MouseEvent, dialog: Element | null, isOnHost: boolean } | undefined} */
  let last;
  const guard = (/** @type {MouseEvent} */ click) => {
    // A key's click has no detail.
    if (!click.detail || !(click.target instanceof Element)) return;
    const dialog = click.target.closest("dialog");
    const isSecond =
      last !== undefined &&
      (click.detail > 1 || click.timeStamp - last.click.timeStamp < DOUBLE_CLICK_MS) &&
      Math.hypot(click.x - last.click.x, click.y - last.click.y) < DOUBLE_CLICK_PIXELS;
    if (isSecond && (dialog !== last?.dialog || last.isOnHost)) {
      click.preventDefault();
      click.stopPropagation();
    } else last = { click, dialog, isOnHost: click.target.matches("a.address") };
  };
  addEventListener("click", guard, { capture: true });
}
