// The silences in force, and the dialog that adds one.

/** @import { Silence } from "./types" */

import { ask, byId, decide, el, emptyRow, fill, keyed, reason } from "./dom.js";
import { minute, visible } from "./format.js";
import { linkedInRow } from "./links.js";

const COLUMNS = 6;
const REST_MS = 2500;

const dialog = /** @type {HTMLDialogElement} */ (byId("silence"));
const form = /** @type {HTMLFormElement} */ (byId("silence-form"));
const inputs = [...form.querySelectorAll("input")];

let asked = 0;
let restUntil = 0;

/** @param {unknown} error */
const fail = (error) => fill("silences-error", [new Text(reason(error))]);

/** @param {Silence} silence */
function row({ id, rule, target, client, server, expires, why }) {
  const remove = el("button", "", "Remove");
  remove.onclick = ({ detail: clicks }) => {
    // The next row has moved up under the second click of a double one.
    if (clicks < 2) decide("api/silences/remove", { id }).catch(fail);
  };
  const what = (rule ?? "any rule") + (target === undefined ? "" : ` on ${target}`);
  const scope = [what, client ?? "any client", server ?? "any server"];
  const cells = [
    [visible(why)],
    ...scope.map((text) => linkedInRow(text)),
    [`until ${minute(expires)}`],
    [remove],
  ];
  return keyed(el("tr", "", ...cells.map((cell) => el("td", "", ...cell))), id);
}

async function load() {
  const mine = ++asked;
  restUntil = Infinity;
  const answer = await ask("api/silences").catch(reason);
  if (mine !== asked) return;
  restUntil = performance.now() + REST_MS;
  byId("silence-rows").classList.toggle("outdated", typeof answer === "string");
  if (typeof answer === "string") return;
  const rows = /** @type {Silence[]} */ (answer).map(row);
  fill("silence-rows", rows.length ? rows : [emptyRow(COLUMNS, "Nothing is silenced.")]);
  byId("silenced").textContent = rows.length ? `silences in force: ${rows.length}` : "";
}

export async function refreshSilences() {
  if (performance.now() >= restUntil) await load();
}

/**
 * @param {Record<string, string>} values what the form begins with
 * @param {() => void} onAdded
 */
export function offerSilence(values, onAdded = () => {}) {
  for (const input of inputs) input.value = values[input.name] ?? input.defaultValue;
  fill("silence-error", []);
  // Users' names can differ in their outer blanks alone.
  const textOf = (/** @type {HTMLInputElement} */ { name, value }) =>
    name === "target" ? value : value.trim();
  const sayScope = () => {
    const isNarrow = inputs.some((it) => /target|client|server/.test(it.name) && textOf(it));
    const hasRule = inputs.some((it) => it.name === "rule" && textOf(it));
    byId("silence-scope").hidden = isNarrow || !hasRule;
  };
  form.oninput = sayScope;
  sayScope();
  form.onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    form.ariaBusy = "true";
    const given = inputs.filter(textOf);
    try {
      await decide(
        "api/silences/add",
        Object.fromEntries(given.map((it) => [it.name, textOf(it)])),
      );
      dialog.close();
      onAdded();
    } catch (error) {
      byId("silence-error").textContent = reason(error);
    }
    form.ariaBusy = "false";
  };
  dialog.showModal();
}

byId("add-silence").onclick = () => offerSilence({});
byId("silence-close").onclick = () => dialog.close();
addEventListener("decided", () => {
  fill("silences-error", []);
  void load();
});
