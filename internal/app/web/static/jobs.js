// What both pages show of jobs and events.
import { createBadge, createElement, createLimitedTable } from "./elements.js";
import { countNoun, formatDuration, formatPercent, formatTime, sumBy } from "./format.js";

const maxEventRowCount = 1000;

const stateColors = {
  running: "productive", succeeded: "productive", starting: "checkpoint", recovering: "straggler", held: "straggler", paused: "outage", stalled: "stall", failed: "rollback",
};

export const eventColors = {
  checkpoint_committed: "checkpoint", migration_completed: "migration", straggler_detected: "straggler", zone_throttled: "productive",
  job_restarted: "rollback", job_stalled: "stall", host_failed: "rollback", host_quarantined: "straggler", host_suspected: "outage", outage_started: "outage", rank_repinned: "productive",
  job_preempted: "directory", output_not_written: "rollback", checkpoint_aborted: "recovery", migration_aborted: "recovery",
  host_drain_scheduled: "migration", host_draining: "migration", host_drained: "migration",
};

export const getDisplayedState = (job) => (job.is_held ? "held" : job.stall_seconds ? "stalled" : job.state);

export const createStateBadge = (job) => createBadge(getDisplayedState(job), stateColors[getDisplayedState(job)] ?? "hold");

export const createJobLink = (job) => createElement("a", { href: `#job=${encodeURIComponent(job.id)}` }, job.name || job.id);

// formatNumber has the job's number in gang jobs, and for a task of an array also its ID in squeue.
export const formatNumber = (job) => (job.slurm_id === String(job.number) ? job.slurm_id : `${job.number} (${job.slurm_id})`);

export const getTotalSeconds = (job) => job.productive_seconds + sumBy(job.losses, (loss) => loss.seconds);

// getGoodput returns NaN for a job that has not run.
export const getGoodput = (job) => job.productive_seconds / getTotalSeconds(job);

export const formatGoodput = (goodput) => (Number.isFinite(goodput) ? formatPercent(goodput, 1) : "–");

export const formatPriority = (job) => `${job.priority}${job.effective_priority === job.priority ? "" : `, limited to ${job.effective_priority}`}`;

export function listTimeShares(job) {
  return [{ cause: "productive", seconds: job.productive_seconds }, ...job.losses]
    .map(({ cause, seconds }) => ({ color: cause, seconds, share: seconds / getTotalSeconds(job) || 0 }));
}

export function listRiskSegments(job) {
  return [{ share: job.work_at_risk_seconds / job.interval_seconds, color: job.is_held ? "straggler" : "checkpoint" }];
}

export function formatElapsed(job, nowMilliseconds) {
  const seconds = ((job.end_milliseconds || nowMilliseconds) - job.start_milliseconds) / 1000 - job.stopped_seconds;
  return job.start_milliseconds ? formatDuration(Math.max(0, seconds)) : "–";
}

// describeJob returns why the job waits, is held or has failed, or else the latest remedy.
export function describeJob(job) {
  if (job.state === "paused") return `paused for ${formatDuration(job.outage_seconds)}: ${job.reason}`;
  if (job.is_held) return "held until a checkpoint is saved";
  if (job.stall_seconds) return `all ranks have waited in MPI calls for ${formatDuration(job.stall_seconds)}; see gang stack`;
  return job.reason || job.mitigation || (job.is_mitigation_off && !job.end_milliseconds ? "mitigation is off" : "");
}

const incidentNames = {
  job_restarted: "restart", job_preempted: "preemption", job_held: "hold", outage_started: "outage", job_stalled: "stall", migration_completed: "move", rank_repinned: "re-pin",
  zone_throttled: "throttle", straggler_detected: "straggler",
};

export function describeIncidents(jobs) {
  return Object.entries(incidentNames).map(([type, name]) => [name, sumBy(jobs, (job) => job.event_counts?.[type] ?? 0)]).filter(([, count]) => count)
    .map(([name, count]) => countNoun(count, name)).join(", ");
}

// createEventTable links each event to its job if jobsByID is given.
export function createEventTable(events, totalCount, jobsByID) {
  return createLimitedTable({
    headers: ["Time", "Event", ...(jobsByID ? ["Job"] : []), "Detail"], items: events, totalCount, maxRowCount: maxEventRowCount, emptyText: "No events.",
    advice: jobsByID ? "Each job's page has all of its own." : "Search, or select Incidents, for the older ones.",
    createRow: (event) => [
      formatTime(event.time_milliseconds),
      createBadge(event.type.replaceAll("_", " "), eventColors[event.type] ?? "hold"),
      ...(jobsByID ? [jobsByID.has(event.job) ? createJobLink(jobsByID.get(event.job)) : ""] : []),
      event.message,
    ],
  });
}
