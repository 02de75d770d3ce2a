// What the page shows is in its address, so that it can be reloaded, shared and gone back to.

import { byId } from "./dom.js";

const TYPING_MS = 200;

/** @type {(() => void)[]} */
const watchers = [];

/** A step back takes effect later, and would undo a change made meanwhile. So those wait here. @type {(() => void)[] | null} */
let postponed = null;

export const view = () => new URLSearchParams(location.search);

/**
 * Calls this now, and whenever the address changes.
 * @param {() => void} watcher
 */
export function watchView(watcher) {
  watchers.push(watcher);
  watcher();
}

/**
 * @param {string} section where the page scrolls to when this address is opened
 * @param {Record<string, string[]>} changes
 * @param {string} step names this step in the history; another of the same name replaces it
 */
export function changeView(section, changes, step = "") {
  if (postponed) {
    postponed.push(() => changeView(section, changes, step));
    return;
  }
  const next = view();
  for (const [name, values] of Object.entries(changes)) {
    next.delete(name);
    for (const value of values.filter(Boolean)) next.append(name, value);
  }
  const address = `?${next.toString()}#${section}`;
  if (step && history.state === step) history.replaceState(step, "", address);
  else history.pushState(step, "", address);
  notify();
}

/**
 * Adds to the address what the page has chosen by itself, which is no step to go back from.
 * @param {string} name
 * @param {string} value
 */
export function amendView(name, value) {
  const next = view();
  next.set(name, value);
  history.replaceState(history.state, "", `?${next.toString()}${location.hash}`);
  notify();
}

/**
 * Keeps each field of a form equal to the address's parameter of its name. Returns those names.
 * @param {string} id
 * @param {string} section
 * @param {Record<string, string[]>} also what else changes with them
 * @param {(name: string) => string} usual what a field holds that the address leaves out
 */
export function bindForm(id, section, also, usual = () => "") {
  const form = /** @type {HTMLFormElement} */ (byId(id));
  const inputs = /** @type {HTMLInputElement[]} */ ([...form.elements]);
  const apply = () => {
    const typed = Object.fromEntries(
      inputs.map(({ name, value }) => [name, value === usual(name) ? [] : [value.trim()]]),
    );
    changeView(section, { ...typed, ...also }, "typing");
  };
  let typing = 0;
  form.oninput = () => {
    clearTimeout(typing);
    typing = setTimeout(apply, TYPING_MS);
  };
  form.onsubmit = (/** @type {Event} */ event) => event.preventDefault();
  watchView(() => {
    for (const input of inputs) {
      const value = view().get(input.name) ?? usual(input.name);
      if (input.value.trim() !== value) input.value = value;
    }
  });
  return inputs.map(({ name }) => name);
}

/**
 * Has a dialog open just while the address has this parameter, which also names its step.
 * @param {HTMLDialogElement} dialog
 * @param {string} name
 * @param {string} section
 * @param {(value: string) => void} open
 */
export function bindDialog(dialog, name, section, open) {
  byId(`${dialog.id}-close`).onclick = () => dialog.close();
  dialog.onclose = () => {
    if (dialog.open || postponed || !view().has(name)) return;
    // A shared link has no step of ours to go back to.
    if (history.state !== name) return changeView(section, { [name]: [] });
    postponed = [];
    history.back();
  };
  watchView(() => {
    const value = view().get(name);
    if (value === null) dialog.close();
    else open(value);
  });
}

function notify() {
  for (const watcher of watchers) watcher();
}

function arrive() {
  const changes = postponed ?? [];
  postponed = null;
  notify();
  for (const change of changes) change();
}

addEventListener("popstate", arrive);
// The step back may have left the page, which the browser then brings back as it was.
addEventListener("pageshow", () => postponed && arrive());
