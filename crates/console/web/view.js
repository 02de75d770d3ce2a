// What the page shows is in its address, so that it can be reloaded, shared and gone back to.

/** @type {(() => void)[]} */
const watchers = [];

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

function notify() {
  for (const watcher of watchers) watcher();
}

addEventListener("popstate", notify);
