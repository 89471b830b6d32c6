// The page of the whole cluster.
import {
  createCard, createChoice, createElement, createLegendEntry, createLimitedTable, createMeter, createSearchBox, createTile, updateChildren,
} from "./elements.js";
import { countNoun, formatBytes, formatCount, formatDuration, formatPercent, formatTime, sumBy } from "./format.js";
import { hasScheduledDrain, HostMap, isUnheard } from "./hosts.js";
import {
  createEventTable, createJobLink, createStateBadge, describeIncidents, describeJob, formatElapsed, formatGoodput, formatNumber, formatPriority,
  getGoodput, getTotalSeconds, listRiskSegments, listTimeShares,
} from "./jobs.js";
import { UserCards } from "./users.js";

const maxJobRowCount = 200;
const dayMilliseconds = 86400e3;
const causes = ["productive", "checkpoint", "migration", "straggler", "directory", "hold", "outage", "stall", "unexplained", "rollback", "recovery"];

const isQueued = (job) => job.state === "queued" || job.state === "uploading" || job.is_awaiting_release;
const isActive = (job) => !job.end_milliseconds && !isQueued(job) && job.state !== "suspended";
const hasFailed = (job) => job.state === "failed";
const awaitsFetch = (job) => job.output.startsWith("not fetched");
const isRecent = (job, now) => !isQueued(job) && (!job.end_milliseconds || job.end_milliseconds > now - dayMilliseconds);

const jobSelections = [
  { label: "Last 24 h", matches: (job, now, chainedIDs) => awaitsFetch(job) || isRecent(job, now) && (!job.is_batch || hasFailed(job) || chainedIDs.has(job.id)) },
  { label: "Active", matches: (job) => isActive(job) && !job.is_batch },
  { label: "Failed", matches: hasFailed },
  { label: "To fetch", matches: awaitsFetch },
  { label: "Batch", matches: (job) => job.is_batch },
  { label: "All", matches: () => true },
];

// The filter outlasts a visit to a job's page.
const filter = { selection: jobSelections[0], text: "" };

// Failures come first, then the jobs that have not ended, then the newest.
const compareJobs = (a, b) => hasFailed(b) - hasFailed(a) || !b.end_milliseconds - !a.end_milliseconds || b.end_milliseconds - a.end_milliseconds;

function createNightTiles(jobs, now) {
  const recent = jobs.filter((job) => isRecent(job, now));
  const countState = (state) => recent.filter((job) => job.state === state).length;
  const endedCount = recent.filter((job) => job.end_milliseconds).length;
  const measured = recent.filter(getTotalSeconds);
  const goodput = sumBy(measured, getGoodput) / measured.length;
  const unfetchedCount = jobs.filter(awaitsFetch).length;
  return [
    createTile("Ended in the last 24 h", `${formatCount(countState("failed"))} failed`,
      `${formatCount(countState("succeeded"))} succeeded, ${countState("canceled")} canceled, ${unfetchedCount} with output to fetch`,
      [{ share: countState("succeeded") / endedCount, color: "productive" }, { share: countState("failed") / endedCount, color: "rollback" }]),
    createTile("Goodput, mean of the last 24 h", formatGoodput(goodput),
      measured.length ? `worst job ${formatGoodput(Math.min(...measured.map(getGoodput)))}; ${describeIncidents(recent) || "no incident"}` : "no MPI job ran",
      [{ share: goodput, color: "productive" }]),
  ];
}

function createTiles({ hosts, jobs, time_milliseconds: now }) {
  const up = hosts.filter((host) => !isUnheard(host));
  const sumHosts = (field) => sumBy(up, (host) => host[field]);
  // A host that is not ready offers no further CPU.
  const freeCPUCount = sumBy(up, (host) => (host.state === "ready" ? host.cpus_total - host.cpus_used : 0));
  const cpuShare = sumHosts("cpus_used") / (sumHosts("cpus_used") + freeCPUCount) || 0;
  const active = jobs.filter(jobSelections[1].matches);
  const scheduledCount = up.filter(hasScheduledDrain).length;
  const throttledCount = up.filter((host) => host.commodity_share < 1).length;
  return [
    ...createNightTiles(jobs, now),
    createTile("Active jobs", formatCount(active.length), `${countNoun(sumBy(active, (job) => job.rank_count), "rank")}, ` +
      `${jobs.filter(isQueued).length} queued, ${jobs.filter((job) => job.state === "suspended" && !isQueued(job)).length} suspended`),
    createTile("Hosts up", formatCount(up.length), `${hosts.length - up.length} down or suspected, ${up.filter((host) => /^drain/.test(host.state)).length} draining or drained` +
      (scheduledCount ? `, ${scheduledCount} with a drain scheduled` : "") +
      ["quarantined", "stopping"].map((state) => [up.filter((host) => host.state === state).length, state])
        .filter(([count]) => count > 0).map(([count, state]) => `, ${count} ${state}`).join(""),
      [{ share: up.length / hosts.length, color: "productive" }, { share: 1 - up.length / hosts.length, color: "rollback" }]),
    createTile("Reserved CPUs in use", formatPercent(cpuShare),
      `${countNoun(sumHosts("cpus_used"), "CPU")} with ${formatBytes(sumHosts("memory_bytes_used"))}, ${formatCount(freeCPUCount)} free`,
      [{ share: cpuShare, color: "productive" }]),
    createTile("Commodity zones throttled", formatCount(throttledCount), `batch jobs running: ${formatCount(sumHosts("batch_job_count"))}`,
      [{ share: throttledCount / up.length, color: "checkpoint" }]),
  ];
}

function describeProgress(job) {
  if (job.end_milliseconds) return `ended ${formatTime(job.end_milliseconds)}`;
  return job.work_at_risk_seconds ? createMeter(`${job.work_at_risk_seconds.toFixed(0)} s`, listRiskSegments(job)) : "–";
}

const createNumberedLink = (job) => createJobLink({ id: job.id, name: `${formatNumber(job)} ${job.name}` });

function createJobTable({ jobs, time_milliseconds: now }) {
  const chainedIDs = new Set(jobs.flatMap((job) => job.after.flatMap(({ id }) => [id, job.id])));
  // A search covers all jobs, unless the user has chosen a selection.
  const isSelected = filter.text && filter.selection === jobSelections[0] ? () => true : filter.selection.matches;
  // A number selects one job or array, not the IDs and names that contain its digits.
  const hasNumber = (job) => [String(job.number), job.slurm_id, job.slurm_id.split("_")[0]].includes(filter.text);
  const hasText = jobs.some(hasNumber) ? hasNumber : (job) => `${job.name} ${job.id} ${job.owner} ${job.state}`.toLowerCase().includes(filter.text);
  const matches = (job) => isSelected(job, now, chainedIDs) && hasText(job);
  return createLimitedTable({
    headers: ["Job", "ID", "Owner", "State", "Ranks", "Elapsed", "Step", "At risk or ended", "Goodput", "Note"],
    items: jobs.filter(matches).sort(compareJobs), maxRowCount: maxJobRowCount, emptyText: "No jobs.", advice: "Search for the others.",
    createRow: (job) => [
      createNumberedLink(job), job.id, job.owner, createStateBadge(job), formatCount(job.rank_count), formatElapsed(job, now),
      job.step_seconds ? formatDuration(job.step_seconds) : "–", describeProgress(job),
      getTotalSeconds(job) ? createMeter(formatGoodput(getGoodput(job)), listTimeShares(job)) : "–",
      [describeJob(job), describeIncidents([job]), job.output && `output ${job.output}`].filter(Boolean).join("; "),
    ],
  });
}

function createQueueTable({ jobs, time_milliseconds: now }) {
  return createLimitedTable({
    headers: ["Job", "ID", "Owner", "Ranks", "Priority", "Waiting", "Reason"],
    items: jobs.filter(isQueued).sort((a, b) => b.effective_priority - a.effective_priority || b.priority - a.priority),
    maxRowCount: maxJobRowCount, emptyText: "No job is waiting.", advice: "Search the jobs for the others.",
    createRow: (job) => [
      createNumberedLink(job), job.id, job.owner, formatCount(job.rank_count), formatPriority(job), formatDuration(Math.max(0, now - job.wait_milliseconds) / 1000),
      job.reason,
    ],
  });
}

export class ClusterPage {
  #reply;
  #tiles = createElement("div.tiles");
  #jobs = createElement("div.scroll", { id: "jobs" });
  #queue = createElement("div.scroll.short", { id: "queue" });
  #queueCard = createCard("Queue", [], this.#queue);
  #events = createElement("div.scroll", { id: "events" });
  #hostMap = new HostMap();
  #userCards = new UserCards();

  constructor() {
    const changeFilter = (change) => { Object.assign(filter, change); this.update(this.#reply); };
    const controls = [
      createElement("div.legend", {}, ...causes.map((cause) => createLegendEntry(cause, cause))),
      createSearchBox("Name, number, owner or state", "Search jobs", (text) => changeFilter({ text }), filter.text),
      createChoice(jobSelections, (selection) => changeFilter({ selection }), filter.selection),
    ];
    this.elements = [
      this.#tiles, this.#queueCard, createCard("Jobs", controls, this.#jobs), createCard("Incidents", [], this.#events), this.#hostMap.element, this.#userCards.element,
    ];
  }

  getTitle() { return "Cluster"; }

  getRequestPath() { return "api/cluster"; }

  update(reply) {
    this.#reply = reply;
    updateChildren(this.#tiles, createTiles(reply));
    updateChildren(this.#jobs, createJobTable(reply));
    updateChildren(this.#queue, createQueueTable(reply));
    this.#queueCard.hidden = !reply.jobs.some(isQueued);
    updateChildren(this.#events, createEventTable(reply.events, reply.event_count, new Map(reply.jobs.map((job) => [job.id, job]))));
    this.#hostMap.update(reply.hosts);
    this.#userCards.update(reply);
  }
}
