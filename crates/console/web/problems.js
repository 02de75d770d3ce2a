// The verdict, and each problem with what to do about it.

/** @import { Problem } from "./types" */

import { ask, byId, el, fill, toggle } from "./dom.js";

/** So that many lines on taps hide no other kind of problem. */
const SHOWN_OF_A_KIND = 2;

let showsAll = false;
/** @type {Parameters<typeof judge>} */
let last;
/** By kind, in the manual's Markdown. @type {Record<string, string> | null} */
let advice = null;

/** Not a reason to fail: a problem is worth showing without its advice. */
export async function fetchAdvice() {
  advice ??= /** @type {Record<string, string> | null} */ (
    await ask("api/advice").catch(() => null)
  );
}

/** @param {string} text */
const withCode = (text) =>
  text.split(/`([^`]+)`/).map((part, nth) => (nth % 2 ? el("code", "mono", part) : part));

/** @param {string} markdown */
const withoutLinks = (markdown) =>
  markdown.replace(/\[([^\]]+)\]\(([^#)]*)[^)]*\)/g, (_, text, page) =>
    page ? `${text} (docs/${page})` : `${text}`,
  );

/**
 * Leaves out each sentence whose verb or command the problem's own text has given.
 * @param {string} remedy
 * @param {string} text
 */
function unsaid(remedy, text) {
  const isSaid = (/** @type {string} */ sentence) => {
    const verb = /^\w+ /.exec(sentence.toLowerCase())?.[0];
    const command = /`[^`]+`/.exec(sentence)?.[0];
    return command ? text.includes(command) : verb && text.includes(`: ${verb}`);
  };
  const sentences = withoutLinks(remedy).split(/(?<=\.) /);
  return sentences.filter((sentence) => !isSaid(sentence)).join(" ");
}

/**
 * @param {string} tone
 * @param {string} verdict
 * @param {Pick<Problem, "kind" | "text">[]} problems
 */
export function judge(tone, verdict, problems) {
  byId("verdict").className = `badge ${tone}`;
  fill("verdict", [new Text(verdict)]);
  byId("problems").className = tone;
  document.title = `Seine: ${verdict}`;
  const sameKind = (/** @type {{ kind: string }} */ { kind }) =>
    problems.filter((other) => other.kind === kind);
  const listed = problems.filter((it) => showsAll || sameKind(it).indexOf(it) < SHOWN_OF_A_KIND);
  const items = listed.map(({ kind, text }, nth) => {
    const isLastOfKind = listed.findLastIndex((other) => other.kind === kind) === nth;
    const remedy = isLastOfKind && unsaid(advice?.[kind] ?? "", text);
    const more = remedy ? [el("p", "advice", ...withCode(remedy))] : [];
    return el("li", "", ...withCode(text), ...more);
  });
  const turn = () => {
    showsAll = !showsAll;
    judge(...last);
  };
  last = [tone, verdict, problems];
  if (problems.some((it) => sameKind(it).length > SHOWN_OF_A_KIND)) {
    const label = showsAll ? "Show fewer" : `Show all ${problems.length} problems`;
    items.push(el("li", "", toggle(showsAll, turn, label)));
  }
  fill("problems", items);
}
