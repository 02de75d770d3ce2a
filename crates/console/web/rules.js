// Each rule's source, with every use of a table in the colour of the scope that the compiler found.

/** @import { Rule, Rules, State, Status } from "./types" */

import { ask, byId, el, fill, keyed, reason, titled, toggle } from "./dom.js";
import { counted } from "./format.js";
import { changeView, view, watchView } from "./view.js";

const TOKENS = /#.*|"(?:\\.|[^"\\])*"|\.?\w+|[^#".\w]+|./g;
const KEYWORDS = new Set(
  `alert and by const define else if in let not on or param retired return rule saying table
  template use with within`.split(/\s+/),
);

/** @type {Rules} */
let known = { files: {}, rules: [], state: [] };
/** @type {number | null} */
let version = null;

/** @param {Rule} rule */
const stateOf = (rule) => known.state.filter((state) => state.rule === rule.name);

/**
 * @param {string} line
 * @param {Map<string, State>} states by the names that stand for them; a `let` adds to these
 */
function colour(line, states) {
  const [, alias, table] = /^\s*let\s+(\w+)\s*=\s*(\w+)\[[^\]]*\]\s*(#.*)?$/.exec(line) ?? [];
  const aliased = states.get(table ?? "");
  if (alias && aliased) states.set(alias, aliased);
  return [...line.matchAll(TOKENS)].map(({ 0: token, index }) => {
    // `name:` outside a declaration is a label.
    const label = line[index + token.length] === ":" && !line.trimStart().startsWith("table");
    const state = states.get(token);
    if (state && !label)
      return titled(el("mark", state.scope, token), `${state.scope}: ${state.reason}`);
    if (token.startsWith("#")) return el("span", "comment", token);
    return KEYWORDS.has(token) ? el("span", "keyword", token) : token;
  });
}

/**
 * The text has a parameter's default, which a setting may have replaced.
 * @param {string} line
 * @param {Rule} rule
 */
function override(line, { settings, changed }) {
  const [, parameter = ""] = /^\s*param\s+(\w+)/.exec(line) ?? [];
  const value = settings.find(({ name }) => name === parameter)?.value;
  return value && changed.includes(parameter)
    ? [" ", el("span", "badge warn", `in force: ${value}`)]
    : [];
}

/** @param {State} state */
function card({ state, scope, placement, reason }) {
  const where = el("span", "note", placement === "worker" ? "on workers" : "in the store");
  const heading = el("h3", "", el("span", "mono", state), el("span", "badge", scope), where);
  return el("div", scope, heading, el("p", "note", reason));
}

/** @param {Rule} rule */
function description({ description, settings, changed }) {
  const values = settings.filter(({ name }) => changed.includes(name.replace(/@.*/, "")));
  const inForce = values.map(({ name, value }) => `${name} = ${value}`).join(", ");
  return description && inForce
    ? `${description} That is with its defaults. In force: ${inForce}.`
    : description;
}

/** Gives each element that names a rule in `data-describes` that rule's description. */
export function describeRules() {
  for (const element of document.querySelectorAll("[data-describes]")) {
    const name = element.getAttribute("data-describes");
    element.textContent = known.rules
      .filter((rule) => rule.name === name)
      .map(description)
      .join();
  }
}

function show() {
  const chosen = view().get("source");
  const rule = known.rules.find(({ name }) => chosen === null || name === chosen);
  const buttons = known.rules.map((listed) => {
    const choose = () => changeView("rules", { source: [listed.name] });
    const used = new Set(stateOf(listed).map(({ scope }) => scope));
    const scopes = [...used].map((scope) => el("span", `key ${scope}`));
    const name = el("span", listed.enabled ? "" : "off", listed.name);
    const button = toggle(listed === rule, choose, name, ...scopes);
    return keyed(titled(button, listed.title), listed.name);
  });
  fill("rule-list", buttons);
  byId("rule-title").textContent =
    rule?.title ?? (known.rules.length ? `No rule is named “${chosen ?? ""}”.` : "");
  if (rule?.enabled === false) byId("rule-title").append(el("span", "badge idle", "disabled"));
  byId("rule-description").dataset["describes"] = rule?.name ?? "";
  describeRules();
  if (!rule) return ["rule-source", "rule-state"].forEach((id) => fill(id, []));
  const states = stateOf(rule);
  // To raise an alert is to use the rule's fired keys.
  const names = new Map(
    states.map((state) => [state.state === "fired" ? "alert" : state.state, state]),
  );
  const lines = rule.lines.flatMap(({ start, end }) =>
    (known.files[rule.file] ?? []).slice(start, end).map((line, nth) => {
      const number = el("span", "line-number", String(start + nth + 1));
      return el("div", "", number, ...colour(line, names), ...override(line, rule));
    }),
  );
  const settings = rule.settings
    .filter(({ value }) => value)
    .map(({ name, value }) => el("p", "mono", `${name} = ${value}`));
  const heading = el("h3", "", "Settings in force", el("span", "note", rule.file));
  fill("rule-source", lines);
  fill("rule-state", [...states.map(card), el("div", "idle", heading, ...settings)]);
}

/**
 * Fetches the rules again when their version changes.
 * @param {Status["rules"]} rules
 */
export async function refreshRules(rules) {
  try {
    if (version !== rules.version) {
      version = rules.version;
      known = /** @type {Rules} */ (await ask("api/rules"));
      show();
    }
    const waiting = rules.waiting === null ? "" : `; version ${rules.waiting} waits for ingress`;
    byId("rules-note").textContent =
      `${counted(known.rules.length, "rule")}, version ${version}${waiting}`;
  } catch (error) {
    version = null;
    byId("rules-note").textContent = reason(error);
  }
}

watchView(show);
