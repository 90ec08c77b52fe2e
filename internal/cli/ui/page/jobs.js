// The chosen job, and the list of all jobs.
import { byId, count, el, fill, named, pill, printable, rate, size, span } from "./dom.js";

/**
 * An api.Job. Fields that are zero are absent.
 * @typedef {{id: string, kind: string, state: string, url: string}
 *   & Partial<Record<"reason" | "phase" | "bottleneck", string>>
 *   & Partial<Record<"tables" | "tables_done" | "tables_failed" | "bytes" | "bytes_done" | "shards" | "shards_done"
 *     | "seconds" | "seconds_left" | "ready_seconds" | "ready_seconds_left" | "late_replicas" | "rate" | "moved" | "keys_verified", number>>
 *   & {traffic?: {retries?: number, throttled?: number}}} Job
 */

/** @param {Job} job */
export const unfinished = (job) => job.state === "running" || job.state === "paused";

/** @param {Job} job */
export const percent = (job) => (job.state === "succeeded" ? 100 : Math.floor((100 * (job.bytes_done ?? 0)) / (job.bytes || 1)));

/**
 * @param {string} value
 * @param {string} label
 */
const figure = (value, label) => el("div", "", el("strong", "", value), el("span", "quiet", label));

/** @param {Job} job */
function pace(job) {
  const { seconds = 0, seconds_left: left = 0, bytes_done: done = 0 } = job;
  if (!unfinished(job)) return [figure(span(seconds), "in all"), figure(rate(done / (seconds || 1)), "on average")];
  return [figure(left > 0 ? span(left) : "–", `left, after ${span(seconds)}`), figure(rate(job.rate), job.phase ? `now, in the ${job.phase} phase` : "now")];
}

/** @param {Job} job */
function opening(job) {
  const { ready_seconds: after = 0, ready_seconds_left: left = 0, late_replicas: late = 0 } = job;
  if (after > 0) return [figure(span(after), "until all tables opened" + (late ? `; ${count(late)} late replicas to load` : ""))];
  return left > 0 ? [figure(span(left), "until all tables open")] : [];
}

/** @param {Job | undefined} job */
export function showJob(job) {
  if (!job) return fill(byId("job"), el("p", "quiet", "No jobs yet. Start one with ", el("code", "", "longshore restore URL"), "."));
  const done = el("div", "");
  done.style.width = `${percent(job)}%`;
  const notice = job.reason || (job.bottleneck && `Bottleneck: ${job.bottleneck}`);
  fill(
    byId("job"),
    el("div", "title", el("h2", "", named(job.id)), pill(job.state), el("p", "quiet", `${job.kind}, `, named(job.url))),
    el("div", `bar ${job.state}`, done),
    el(
      "div",
      "figures",
      figure(`${percent(job)}%`, `${size(job.bytes_done)} of ${size(job.bytes)}`),
      ...pace(job),
      ...opening(job),
      figure(count(job.tables_done), `of ${count(job.tables)} tables` + (job.tables_failed ? `; ${count(job.tables_failed)} failed` : "")),
      figure(count(job.shards_done), `of ${count(job.shards)} shards`),
      ...(job.kind === "restore" ? [figure(count(job.keys_verified), "keys verified")] : []),
      figure(count(job.traffic?.retries), `retries; ${count(job.moved)} replicas moved`),
    ),
    notice ? el("p", `notice ${job.state}`, printable(notice)) : "",
  );
}

/**
 * @param {Job[]} jobs oldest first
 * @param {Job | undefined} chosen
 */
export function listJobs(jobs, chosen) {
  const buttons = jobs.toReversed().map((job) => {
    const button = el("button", "", named(job.id), el("span", "quiet", `${job.kind}, ${size(job.bytes)}, ${percent(job)}%`), pill(job.state));
    button.dataset.job = job.id;
    button.setAttribute("aria-pressed", String(job === chosen));
    return button;
  });
  fill(byId("jobs"), ...(buttons.length ? buttons : [el("p", "quiet", "None.")]));
}
