// What both pages show of jobs and events.
import { createBadge, createElement, createTable } from "./elements.js";
import { formatClock, formatDuration, formatPercent, sumBy } from "./format.js";

const stateColors = {
  running: "productive", succeeded: "productive", starting: "checkpoint", recovering: "straggler", held: "straggler", failed: "rollback",
};

export const eventColors = {
  checkpoint_committed: "checkpoint", migration_completed: "migration", straggler_detected: "straggler", zone_throttled: "productive",
  job_restarted: "rollback", host_failed: "rollback", checkpoint_aborted: "recovery", migration_aborted: "recovery",
};

export const getDisplayedState = (job) => (job.is_held ? "held" : job.state);

export const createStateBadge = (job) => createBadge(getDisplayedState(job), stateColors[getDisplayedState(job)] ?? "hold");

export const createJobLink = (job) => createElement("a", { href: `#job=${encodeURIComponent(job.id)}` }, job.name || job.id);

export const getTotalSeconds = (job) => job.productive_seconds + sumBy(job.losses, (loss) => loss.seconds);

// getGoodput returns NaN for a job that has not run.
export const getGoodput = (job) => job.productive_seconds / getTotalSeconds(job);

export const formatGoodput = (goodput) => (Number.isFinite(goodput) ? formatPercent(goodput, 1) : "–");

export function listTimeShares(job) {
  return [{ cause: "productive", seconds: job.productive_seconds }, ...job.losses]
    .map(({ cause, seconds }) => ({ color: cause, seconds, share: seconds / getTotalSeconds(job) || 0 }));
}

export function listRiskSegments(job) {
  return [{ share: job.work_at_risk_seconds / job.interval_seconds, color: job.is_held ? "straggler" : "checkpoint" }];
}

export function formatElapsed(job, nowMilliseconds) {
  return job.start_milliseconds ? formatDuration(Math.max(0, (job.end_milliseconds || nowMilliseconds) - job.start_milliseconds) / 1000) : "–";
}

// createEventTable links each event to its job if jobsByID is given.
export function createEventTable(events, jobsByID) {
  return createTable(["Time", "Event", ...(jobsByID ? ["Job"] : []), "Detail"], events.map((event) => [
    formatClock(event.time_milliseconds),
    createBadge(event.type.replaceAll("_", " "), eventColors[event.type] ?? "hold"),
    ...(jobsByID ? [jobsByID.has(event.job) ? createJobLink(jobsByID.get(event.job)) : ""] : []),
    event.message,
  ]), "No events.");
}
