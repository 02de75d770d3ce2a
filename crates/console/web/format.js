// Numbers and times for people.

const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @param {number} value */
export const short = (value) => SHORT.format(Math.round(value));

/** @param {number} value */
export const whole = (value) => WHOLE.format(value);

/**
 * @param {number} count
 * @param {string} noun
 */
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} count */
export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${SHORT.format(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1e3) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${SHORT.format(ms / 1e3)} s`;
  return ms < 7200e3 ? `${whole(ms / 60e3)} min` : `${whole(ms / 3600e3)} h`;
}

/** @param {number} unixMs */
export const utc = (unixMs) => new Date(unixMs).toISOString().replace("T", " ").slice(0, -1);

/** @param {string} time as in a record, or from `utc` */
export const minute = (time) => time.slice(0, 16).replace("T", " ");

/**
 * Spells out the signs that would hide or reorder what somebody has typed.
 * @param {string} text
 */
export const visible = (text) =>
  text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (sign) => `\\u{${sign.charCodeAt(0).toString(16)}}`);
