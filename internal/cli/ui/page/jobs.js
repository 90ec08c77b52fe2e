// The job that the page shows, and the list of all jobs.
import { byId, count, counted, date, el, figure, fill, named, pill, printable, rate, since, size, span } from "./dom.js";

/**
 * An api.Job. Fields that are zero are absent.
 * @typedef {{id: string, kind: string, state: string, url: string}
 *   & Partial<Record<"reason" | "phase" | "bottleneck" | "point" | "standby" | "past_bounds", string>>
 *   & Partial<Record<"tables" | "tables_done" | "tables_failed" | "bytes" | "bytes_done" | "shards" | "shards_done"
 *     | "seconds" | "seconds_left" | "ready_seconds" | "ready_seconds_left" | "late_replicas" | "rate" | "moved" | "keys_verified"
 *     | "started_unix_ms" | "ended_unix_ms" | "as_of_unix_ms" | "added_bytes" | "every_ms" | "points", number>>
 *   & {traffic?: {retries?: number}, warnings?: string[], backup_lacks?: {count: number, names?: string[]},
 *     selection?: Selection, following?: Following}} Job
 */
/**
 * @typedef {{tables?: string[], exclude?: string[], prefix?: string}
 *   & Partial<Record<"backup_tables" | "not_selected" | "excluded" | "omitted_patterns", number>>} Selection
 */
/**
 * @typedef {Partial<Record<"newest_point" | "doubt" | "scope", string>>
 *   & Partial<Record<"looked_unix_ms" | "behind_seconds" | "flaws", number>>
 *   & Partial<Record<"promoted" | "now" | "frozen", boolean>>} Following
 */

/** @type {Record<string, string>} What a standby does in each phase of a point. */
const STEPS = {
  plan: "reading the point's manifest",
  stage: "downloading the point's changes",
  compare: "comparing its tables with the point",
  patch: "writing the point's changes",
};

/** How many names or patterns a list shows. */
const FEW = 5;

/** @param {Job} job */
const unfinished = (job) => job.state === "running" || job.state === "paused";

/**
 * Reports whether a job goes on adding or applying points, and so has no end to make progress towards.
 * @param {Job} job
 */
const standing = (job) => Boolean(job.every_ms || (job.following && !job.following.promoted));

/** @param {Job} job */
const percent = (job) => (job.state === "succeeded" ? 100 : Math.floor((100 * (job.bytes_done ?? 0)) / (job.bytes || 1)));

/** @param {Job} job */
const leftOut = ({ selection }) => (selection?.not_selected ?? 0) + (selection?.excluded ?? 0);

/** @param {Job} job */
const tone = (job) => (job.backup_lacks && job.state === "succeeded" ? "partial" : job.state);

/**
 * Returns the job that most needs watching, and of equals the newest. A standby stands for its loads.
 * @param {Job[]} jobs oldest first
 * @param {import("./health.js").Problem[]} problems
 */
export function foremost(jobs, problems) {
  const troubled = new Set(problems.filter((p) => p.kind.startsWith("job_")).flatMap((p) => p.subjects ?? []));
  /** @type {((job: Job) => boolean)[]} */
  const ranks = [
    (job) => !standing(job) && unfinished(job) && job.kind !== "backup" && troubled.has(job.id),
    (job) => !standing(job) && unfinished(job) && job.kind !== "backup",
    (job) => !standing(job) && (troubled.has(job.id) || (job.state === "failed" && job.kind !== "backup")),
    (job) => troubled.has(job.id),
    (job) => !standing(job) && unfinished(job),
    (job) => unfinished(job) && job.kind === "standby",
    unfinished,
    () => true,
  ];
  const own = jobs.filter((job) => !job.standby);
  return ranks.map((rank) => own.findLast(rank)).find(Boolean);
}

/**
 * Words a job for the page's title.
 * @param {Job} job
 */
export function headline(job) {
  const state = job.state + (job.backup_lacks ? ", partial" : "");
  return unfinished(job) && !standing(job) ? `${percent(job)}% ${state}` : `${job.kind} ${state}`;
}

/**
 * Says how far a standby is behind its repository, and why.
 * @param {Job} job
 * @param {number} now
 */
export function describeLag(job, now) {
  const { newest_point: newest, looked_unix_ms: looked, behind_seconds: behind, promoted, doubt } = job.following ?? {};
  const words = [promoted ? "being promoted" : "its tables are hidden"];
  if (doubt) words.push(`it has no whole point, as ${doubt}`);
  if (!newest) words.push("it has yet to see the repository");
  else if (newest === job.point) words.push(`the repository had no later point ${since(looked, now)} ago`);
  else if (job.points) words.push(`${span(behind)} behind point ${newest}, the newest ${since(looked, now)} ago`);
  if (job.state === "paused") words.push(`paused: ${job.reason}`);
  else if (job.phase === "load") words.push(`${size(job.bytes_done)} of ${size(job.bytes)} loaded, at ${rate(job.rate)}`, job.bottleneck ?? "");
  else words.push(STEPS[job.phase ?? ""] ?? "");
  return printable(words.filter(Boolean).join("; "));
}

/**
 * @param {string[]} names
 * @param {number} total
 */
const someOf = (names, total) => printable(names.slice(0, FEW).join(", ")) + (total > Math.min(FEW, names.length) ? " …" : "");

/**
 * Words when a job ran, what it added, and which tables it was asked for.
 * @param {Job} job
 */
function record(job) {
  const { tables = [], exclude = [], prefix, backup_tables: all, omitted_patterns: omitted = 0 } = job.selection ?? {};
  const flags = [...tables.map((glob) => `--tables ${glob}`), ...exclude.map((glob) => `--exclude ${glob}`)];
  return [
    `started ${date(job.started_unix_ms)}`,
    job.ended_unix_ms && `ended ${date(job.ended_unix_ms)}`,
    job.as_of_unix_ms && `data as of ${date(job.as_of_unix_ms)}`,
    job.kind === "backup" && job.point && `${job.every_ms ? "its newest point " : ""}added ${size(job.added_bytes)}`,
    someOf(flags, flags.length + omitted),
    prefix && `--prefix ${printable(prefix)}`,
    leftOut(job) && `${count(leftOut(job))} of ${counted(all ?? 0, "table")} left out`,
    job.standby && `hidden until ${printable(job.standby)} is promoted`,
  ].filter(Boolean).join("; ");
}

/**
 * Marks a job that lacks tables.
 * @param {Job} job
 */
export const gaps = (job) => [job.backup_lacks ? pill("partial") : "", leftOut(job) ? pill("some tables", "cancelled") : ""];

/** @param {Job} job */
export const pills = (job) => [pill(job.state, tone(job)), ...gaps(job)];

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

/** @param {Job} job */
const progressFigures = (job) => [
  figure(`${percent(job)}%`, `${size(job.bytes_done)} of ${size(job.bytes)}`),
  ...pace(job),
  ...opening(job),
  figure(count(job.tables_done), `of ${count(job.tables)} tables` + (job.tables_failed ? `; ${count(job.tables_failed)} failed` : "")),
  figure(count(job.shards_done), `of ${count(job.shards)} shards`),
  ...(job.kind === "restore" ? [figure(count(job.keys_verified), "keys verified")] : []),
  figure(count(job.traffic?.retries), `retries; ${count(job.moved)} replicas moved`),
];

/**
 * Reports whether a standing backup or a standby is in the middle of a point.
 * @param {Job} job
 */
const busy = (job) => job.phase === "load" || job.phase === "copy";

/**
 * @param {Job} job a standing backup or a standby
 * @param {number} now
 */
const pointFigures = (job, now) => [
  job.points ? figure(`${since(job.as_of_unix_ms, now)} old`, `point ${job.point}`) : figure("None", "no whole point yet"),
  figure(count(job.points), job.every_ms ? `points added, one every ${span(job.every_ms / 1000)}` : "points applied"),
  job.following ? figure(count(job.tables_done), `of ${counted(job.tables ?? 0, "table")} open`) : figure(count(job.tables), job.tables === 1 ? "table" : "tables"),
  ...(busy(job) ? [figure(`${percent(job)}%`, `of the next point's ${size(job.bytes)}`), ...pace(job)] : []),
];

/**
 * Returns what an operator must know of a job besides its figures, each with its tone.
 * @param {Job} job
 * @param {number} now
 */
function notices(job, now) {
  const { backup_lacks: lacks, following } = job;
  const texts = [
    [job.state, following && unfinished(job) ? `Standby: ${describeLag(job, now)}` : job.reason || (job.bottleneck && `Bottleneck: ${job.bottleneck}`)],
    ["partial", lacks && `The backup lacks ${counted(lacks.count, "table")} that had not been restored, or were too new to be stored, when it was taken: ${someOf(lacks.names ?? [], lacks.count)}`],
    ["partial", following?.scope],
    ["paused", following?.flaws ? `Its read-back has found ${counted(following.flaws, "table")} wrong so far.` : ""],
    ["paused", job.past_bounds && `It ended past the bounds of balance or compactness: ${job.past_bounds}`],
    ...(job.warnings ?? []).map((warning) => ["paused", `Warning: ${warning}`]),
  ];
  if (following && job.state === "succeeded") {
    texts.push(
      following.frozen
        ? ["succeeded", "The source was frozen at that point, which has every write that it had acknowledged unless it was unfrozen afterwards."]
        : ["paused", "The source was not frozen at that point, so any later writes are not here."],
      ["paused", following.now ? "It was opened without a look at the repository, which may have later points." : ""],
    );
  }
  return texts.flatMap(([kind, text]) => (text ? [el("p", `notice ${kind}`, printable(text))] : []));
}

/**
 * @param {string} key
 * @param {string} className
 * @param {import("./dom.js").Child[]} children
 */
function button(key, className, ...children) {
  const element = el("button", className, ...children);
  element.dataset.key = key;
  return element;
}

/**
 * @param {Job | undefined} job
 * @param {string} picked the id of the job that the user picked
 * @param {number} now
 */
export function showJob(job, picked, now) {
  if (!job) return fill(byId("job"), el("p", "quiet", "No jobs yet. Start one with ", el("code", "", "longshore restore URL"), "."));
  const ofPoints = job.every_ms || job.following;
  const bar = el("progress", tone(job));
  bar.setAttribute("value", String(percent(job) / 100));
  bar.hidden = Boolean(ofPoints) && !busy(job);
  const unpick = job.id === picked ? [button("unpick", "", "Unpick")] : [];
  fill(
    byId("job"),
    el("div", "title", el("h2", "", named(job.id)), el("span", "pills", ...pills(job)), el("p", "quiet", `${job.kind}, `, named(job.url)), ...unpick),
    bar,
    el("div", "figures", ...(ofPoints ? pointFigures(job, now) : progressFigures(job))),
    el("p", "record quiet name", record(job)),
    ...notices(job, now),
  );
}

/**
 * Lists the jobs, newest first. A standby makes a load for each point, so those that have succeeded are only counted.
 * @param {Job[]} jobs oldest first
 * @param {Job | undefined} shown
 * @param {string} picked
 */
export function listJobs(jobs, shown, picked) {
  const listed = jobs.filter((job) => !job.standby || job.state !== "succeeded");
  const buttons = listed.toReversed().map((job) => {
    const extent = standing(job) ? counted(job.points ?? 0, "point") : `${percent(job)}% of ${size(job.bytes)}`;
    const element = button(job.id, job === shown ? "shown" : "", named(job.id), ...pills(job), el("span", "quiet", `${job.kind}, ${extent}; ${record(job)}`));
    element.setAttribute("aria-pressed", String(job.id === picked));
    return element;
  });
  const loads = jobs.length - listed.length;
  fill(byId("jobs"), ...buttons, el("p", "quiet", loads ? `and ${counted(loads, "finished load")} of standbys` : jobs.length ? "" : "None."));
}
