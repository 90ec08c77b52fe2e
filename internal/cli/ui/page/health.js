// What `longshore status` says: the problems, and how old the backups and standbys are.
import { byId, counted, el, figure, fill, named, OLD, pill, printable, since, span } from "./dom.js";
import { describeLag, gaps, pills } from "./jobs.js";
import { describeCoordinators } from "./nodes.js";

/** @typedef {{kind: string, summary: string, next_step: string, subjects?: string[], needs_operator?: boolean}} Problem */
/**
 * An api.StatusResponse. Fields that are zero are absent.
 * @typedef {{problems?: Problem[], nodes?: import("./nodes.js").Member[], jobs?: import("./jobs.js").Job[], last_backup?: import("./jobs.js").Job,
 *   busiest_tables?: import("./tables.js").BusyTable[]}} Status
 */

/**
 * Counts the problems, or else the notes, in words. It is empty if there are neither.
 * @param {Status | null} status
 */
export function verdict(status) {
  const problems = status?.problems ?? [];
  const urgent = problems.filter((p) => p.needs_operator).length;
  return urgent ? counted(urgent, "problem") : problems.length ? counted(problems.length, "note") : "";
}

/**
 * Sets off the commands in a text, which are between backquotes.
 * @param {string} text
 */
const withCode = (text) => printable(text).split(/`([^`]*)`/).map((part, i) => (i % 2 ? el("code", "", part) : part));

/**
 * @param {string} tone
 * @param {string} summary
 * @param {string} advice
 */
const notice = (tone, summary, advice) => el("div", `notice ${tone}`, el("p", "", printable(summary)), el("p", "", ...withCode(advice)));

/**
 * Draws the header and the problems. Unlike other parts, they show nothing of a stale reading, since they read as a verdict.
 * @param {import("./main.js").Reading<Status> | null} reading null if the page has lost its server
 * @param {number} silence seconds since the cluster last answered anything, or 0 if it just has. The status may be older, as it is read only while a page is open.
 */
export function showProblems(reading, silence) {
  byId("trouble").hidden = Boolean(reading && (!reading.stale || reading.asking));
  if (reading?.asking) {
    fill(byId("verdict"));
    fill(byId("coordinators"));
    return fill(byId("problems"), el("p", "quiet", "Asking the cluster…"));
  }
  if (!reading || reading.stale) {
    const trouble = silence ? `No answer from the cluster for ${span(silence)}.` : "The cluster's status is not current.";
    fill(byId("trouble"), reading ? trouble : "This page has lost its server.");
    fill(byId("verdict"));
    fill(byId("coordinators"));
    const advice = reading ? reading.error || "Still asking." : "Run `longshore ui` again, and open the new address. Jobs are not affected.";
    return fill(byId("problems"), notice("failed", "The cluster's state is not known.", advice));
  }
  if (!reading.value) return;
  const { problems = [], nodes = [] } = reading.value;
  /** @param {Problem} problem */
  const tone = (problem) => (problem.needs_operator ? "failed" : "paused");
  const frozen = problems.some((p) => p.kind === "cluster_frozen");
  fill(byId("verdict"), problems.length ? pill(verdict(reading.value), tone(problems[0])) : "", frozen ? pill("frozen", "paused") : "");
  fill(byId("coordinators"), nodes.length ? describeCoordinators(nodes) : "");
  const notices = problems.map((p) => notice(tone(p), (p.needs_operator ? "" : "Note: ") + p.summary, `Next: ${p.next_step}`));
  const age = reading.age > OLD ? el("p", "quiet", `As of ${span(reading.age)} ago`) : "";
  fill(byId("problems"), age, ...(notices.length ? notices : [el("p", "notice succeeded", "Nothing is wrong.")]));
}

/**
 * Draws the age of the last good backup, of each other standing backup's newest point, and of each standby's data.
 * @param {Status} status
 * @param {number} now
 */
export function showPoints({ last_backup: last, jobs = [] }, now) {
  const backup = last
    ? figure(`${since(last.as_of_unix_ms, now)} old`, `Last good backup: ${counted(last.tables ?? 0, "table")} in `, named(last.url), last.point ? `, point ${last.point}` : "")
    : figure("None", "Last good backup: none has every table");
  const others = jobs.filter((job) => job.following || (job.every_ms && !(job.point && job.point === last?.point))).map((job) => {
    const age = job.points ? `${since(job.as_of_unix_ms, now)} old` : "No point yet";
    if (job.following) return figure(age, "Standby ", named(job.id), `: ${describeLag(job, now)} `, el("span", "pills", ...gaps(job)));
    return figure(age, "Standing backup ", named(job.id), " ", el("span", "pills", ...pills(job)));
  });
  fill(byId("points"), backup, ...others);
}
