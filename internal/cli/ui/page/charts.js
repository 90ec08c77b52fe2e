// The charts of throughput and shard sizes.
import { binarySize, byId, count, el, fill, rate, span, svg, tally } from "./dom.js";

/** @typedef {{seconds: number, rate: number}} Point */
/** @typedef {{count: number, small: number, states: Record<string, number>, sizes: number[]}} Shards */

const TOP = 16;
const BOTTOM = 20;

/**
 * @param {number} x
 * @param {number} y
 * @param {string} anchor
 * @param {string} text
 */
const label = (x, y, anchor, text) => svg("text", { x, y, "text-anchor": anchor }, text);

/**
 * Returns the least of 1, 2, 5, 10, 20 and so on that is at least n.
 * @param {number} n
 */
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(Math.max(n, 1)));
  return power * ([1, 2, 5].find((m) => m * power >= n) ?? 10);
}

/** @param {Point[]} points */
export function showThroughput(points) {
  const box = byId("throughput");
  if (points.length < 2) return fill(box, el("p", "quiet", "The chart covers the time that a job and this page's server both run."));
  const { clientWidth: width, clientHeight: height } = box;
  const [left, right, floor] = [66, width - 26, height - BOTTOM];
  const [first, last] = [points[0].seconds, points[points.length - 1].seconds];
  const peak = Math.max(1, ...points.map((p) => p.rate));
  const step = roundUp(peak / 4);
  const top = step * Math.ceil(peak / step);
  /** @param {number} seconds */
  const x = (seconds) => left + ((right - left) * (seconds - first)) / (last - first || 1);
  /** @param {number} value */
  const y = (value) => floor - ((floor - TOP) * value) / top;

  const parts = [];
  for (let value = 0; value <= top; value += step) {
    parts.push(svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }), label(left - 8, y(value) + 4, "end", rate(value)));
  }
  const least = (70 * (last - first)) / (right - left);
  const tick = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800].find((s) => s >= least) ?? 3600 * roundUp(least / 3600);
  for (let at = tick * Math.ceil(first / tick); at <= last; at += tick) parts.push(label(x(at), height - 4, "middle", span(at)));
  const line = points.map((p) => `${x(p.seconds).toFixed(1)},${y(p.rate).toFixed(1)}`).join(" ");
  parts.push(svg("polygon", { points: `${left},${floor} ${line} ${x(last)},${floor}` }), svg("polyline", { points: line }));
  fill(box, svg("svg", { width, height, role: "img", "aria-label": `Throughput over time, peaking at ${rate(peak)}` }, ...parts));
}

/** The first bucket of Shards.sizes that is not under 1 MiB. */
const MIB = 21;

/** @param {Shards} shards */
export function showShards(shards) {
  const box = byId("shards");
  fill(byId("shard-count"), shards.count ? `${tally(shards.states)}; ${count(shards.small)} small` : "");
  if (!shards.count) return fill(box, el("p", "quiet", "No shards yet."));
  const end = Math.max(MIB + 6, shards.sizes.findLastIndex((n) => n > 0) + 1);
  const bars = [shards.sizes.slice(0, MIB).reduce((a, b) => a + b), ...shards.sizes.slice(MIB, end)];
  const { clientWidth: width, clientHeight: height } = box;
  const [each, floor, most] = [width / bars.length, height - BOTTOM, Math.max(...bars)];
  const parts = bars.flatMap((n, i) => {
    const tall = n && Math.max(2, ((floor - TOP) * n) / most);
    const labelled = i > 0 && (each > 46 || i % 2 === 1);
    return [
      svg("rect", { x: i * each + 2, y: floor - tall, width: each - 4, height: tall, rx: 2, class: i ? "" : "small" }),
      label((i + 0.5) * each, floor - tall - 4, "middle", n ? count(n) : ""),
      label(i * each, height - 4, "middle", labelled ? binarySize(2 ** (MIB - 2 + i)) : ""),
    ];
  });
  const axis = svg("line", { x1: 0, x2: width, y1: floor, y2: floor });
  fill(box, svg("svg", { width, height, role: "img", "aria-label": "Shards by stored size" }, axis, ...parts));
}
