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

/** @param {string} markdown */
function plain(markdown) {
  const pages = markdown.replace(/\[([^\]]+)\]\(([^#)]*)[^)]*\)/g, (_, text, page) =>
    page ? `${text} (docs/${page})` : `${text}`,
  );
  return pages.split("`").map((part, nth) => (nth % 2 ? el("code", "mono", part) : part));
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
    const remedy = isLastOfKind && advice?.[kind];
    return el("li", "", text, ...(remedy ? [el("p", "advice", ...plain(remedy))] : []));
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
