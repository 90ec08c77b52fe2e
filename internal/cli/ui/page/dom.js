// Building elements and wording numbers. Text reaches the page only as text nodes, never as markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {Node} node */
const keyOf = (node) => (node instanceof HTMLElement ? node.dataset.key : undefined);

/**
 * Makes an element's children look like the given ones. It changes those that it has in place, which keeps
 * the focus, a selection and a click that is under way. A child with a data-key stands only for the same key.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function fill(parent, ...children) {
  const wanted = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const keys = new Set(wanted.map(keyOf));
  for (const old of [...parent.childNodes]) if (!keys.has(keyOf(old))) old.remove();
  wanted.forEach((child, i) => {
    const old = parent.childNodes[i] ?? null;
    if (old?.nodeName !== child.nodeName || keyOf(old) !== keyOf(child)) parent.insertBefore(child, old);
    else if (!old.isEqualNode(child)) update(old, child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}

/**
 * @param {Node} old
 * @param {Node} next of the same kind
 */
function update(old, next) {
  if (!(old instanceof Element && next instanceof Element)) return void (old.nodeValue = next.nodeValue);
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) old.setAttribute(name, value);
  fill(old, ...next.childNodes);
}

/**
 * Escapes what would hide or reorder text: control characters and changes of direction.
 * @param {string} text
 */
export const printable = (text) =>
  text.replace(/[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu, (c) => "\\u" + c.charCodeAt(0).toString(16).padStart(4, "0"));

/** Shows a name that a user chose. */
export const named = (text = "") => el("span", "name", printable(text));

/**
 * @param {string} state
 * @param {string} tone the state whose colour it has
 */
export const pill = (state, tone = state) => el("span", `pill ${tone}`, state);

/**
 * @param {string} value
 * @param {Child[]} label
 */
export const figure = (value, ...label) => el("div", "", el("strong", "", value), el("span", "quiet", ...label));

export const count = (n = 0) => Math.round(n).toLocaleString("en-US");

/**
 * @param {number} n
 * @param {string} noun
 */
export const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/**
 * @param {number} bytes
 * @param {number} base
 * @param {string[]} units
 */
function scaled(bytes, base, units) {
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= base;
  return `${Number(unit ? bytes.toPrecision(3) : bytes.toFixed())} ${units[unit]}`;
}

export const size = (bytes = 0) => scaled(bytes, 1000, ["B", "kB", "MB", "GB", "TB", "PB"]);
export const binarySize = (bytes = 0) => scaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
export const rate = (bytes = 0) => size(bytes) + "/s";

/** Writes a length of time as the command line does: 12s, 3m05s or 2h10m. */
export function span(seconds = 0) {
  const whole = Math.round(seconds);
  /** @param {number} n */
  const two = (n) => String(Math.floor(n) % 60).padStart(2, "0");
  if (whole < 60) return `${whole}s`;
  return whole < 3600 ? `${Math.floor(whole / 60)}m${two(whole)}s` : `${Math.floor(whole / 3600)}h${two(whole / 60)}m`;
}

/**
 * Writes the time between two Unix times in milliseconds.
 * @param {number | undefined} then
 * @param {number} now
 */
export const since = (then, now) => span(Math.max(0, now - (then ?? 0)) / 1000);

/** Writes a Unix time in milliseconds as the command line does. */
export const date = (ms = 0) => new Date(ms).toISOString().replace(/\.\d+/, "");

/**
 * Words counts by state, the commonest first.
 * @param {Record<string, number>} states
 */
export const tally = (states) =>
  Object.entries(states).sort((a, b) => b[1] - a[1]).map(([state, n]) => `${count(n)} ${state}`).join(", ");

/** A reading older than this many seconds says so. */
export const OLD = 5;
