// The page of the whole cluster.
import { createCard, createChoice, createElement, createLegendEntry, createMeter, createTable, createTile, updateChildren } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatPercent, sumBy } from "./format.js";
import { HostMap } from "./hosts.js";
import {
  createEventTable, createJobLink, createStateBadge, formatElapsed, formatGoodput, getGoodput, getTotalSeconds, listRiskSegments, listTimeShares,
} from "./jobs.js";

const maxJobRowCount = 200;
const causes = ["productive", "checkpoint", "migration", "straggler", "hold", "rollback", "recovery"];

const isQueued = (job) => job.state === "queued" || job.state === "uploading";
const isActive = (job) => !job.end_milliseconds && !isQueued(job);

const jobSelections = [
  { label: "Active", select: (jobs) => jobs.filter((job) => isActive(job) && !job.is_batch) },
  { label: "Batch", select: (jobs) => jobs.filter((job) => isActive(job) && job.is_batch) },
  { label: "Finished", select: (jobs) => jobs.filter((job) => job.end_milliseconds).sort((a, b) => b.end_milliseconds - a.end_milliseconds) },
];

function createTiles({ hosts, jobs }) {
  const up = hosts.filter((host) => host.state !== "down");
  const sumHosts = (field) => sumBy(up, (host) => host[field]);
  const cpuShare = sumHosts("cpus_used") / sumHosts("cpus_total") || 0;
  const active = jobSelections[0].select(jobs);
  const measured = active.filter(getTotalSeconds);
  const goodput = sumBy(measured, getGoodput) / measured.length;
  const throttledCount = up.filter((host) => host.commodity_share < 1).length;
  return [
    createTile("Goodput, mean of active jobs", formatGoodput(goodput), measured.length ? `worst job ${formatGoodput(Math.min(...measured.map(getGoodput)))}` : "no job has run",
      [{ share: goodput, color: "productive" }]),
    createTile("Active jobs", formatCount(active.length), `${formatCount(sumBy(active, (job) => job.rank_count))} ranks, ${jobs.filter(isQueued).length} queued`),
    createTile("Hosts up", formatCount(up.length), `${hosts.length - up.length} down, ${up.filter((host) => host.state !== "ready").length} draining or drained`,
      [{ share: up.length / hosts.length, color: "productive" }, { share: 1 - up.length / hosts.length, color: "rollback" }]),
    createTile("Reserved CPUs in use", formatPercent(cpuShare), `${formatCount(sumHosts("cpus_used"))} CPUs, ${formatBytes(sumHosts("memory_bytes_used"))}`,
      [{ share: cpuShare, color: "productive" }]),
    createTile("Commodity zones throttled", formatCount(throttledCount), `batch jobs running: ${formatCount(sumHosts("batch_job_count"))}`,
      [{ share: throttledCount / up.length, color: "checkpoint" }]),
  ];
}

function createJobTable(jobs, nowMilliseconds) {
  const headers = ["Job", "Owner", "State", "Ranks", "Elapsed", "Step", "Work at risk", "Goodput", "Note"];
  return createTable(headers, jobs.slice(0, maxJobRowCount).map((job) => [
    createJobLink(job), job.owner, createStateBadge(job), formatCount(job.rank_count), formatElapsed(job, nowMilliseconds),
    job.step_seconds ? formatDuration(job.step_seconds) : "–",
    job.work_at_risk_seconds ? createMeter(`${job.work_at_risk_seconds.toFixed(0)} s`, listRiskSegments(job)) : "–",
    getTotalSeconds(job) ? createMeter(formatGoodput(getGoodput(job)), listTimeShares(job)) : "–",
    job.reason || job.mitigation,
  ]), "No jobs.");
}

function createQueueTable(jobs, nowMilliseconds) {
  const queue = jobs.filter(isQueued).sort((a, b) => b.priority - a.priority).slice(0, maxJobRowCount);
  return createTable(["Job", "Ranks", "Priority", "Waiting", "Reason"], queue.map((job) => [
    createJobLink(job), formatCount(job.rank_count), job.priority, formatDuration(Math.max(0, nowMilliseconds - job.submit_milliseconds) / 1000),
    job.state === "uploading" ? "the input is being uploaded" : job.reason,
  ]), "No job is waiting.");
}

export class ClusterPage {
  #reply;
  #selection = jobSelections[0];
  #tiles = createElement("div.tiles");
  #jobs = createElement("div.scroll", { id: "jobs" });
  #queue = createElement("div.scroll", { id: "queue" });
  #events = createElement("div.scroll");
  #hostMap = new HostMap();

  constructor() {
    const choice = createChoice(jobSelections, (selection) => { this.#selection = selection; this.update(this.#reply); });
    const legend = createElement("div.legend", {}, ...causes.map((cause) => createLegendEntry(cause, cause)));
    this.elements = [
      this.#tiles, createCard("Jobs", [legend, choice], this.#jobs), this.#hostMap.element,
      createElement("div.columns", {}, createCard("Queue", [], this.#queue), createCard("Events", [], this.#events)),
    ];
  }

  getTitle() { return "Cluster"; }

  getRequestPath() { return "api/cluster"; }

  update(reply) {
    this.#reply = reply;
    updateChildren(this.#tiles, createTiles(reply));
    updateChildren(this.#jobs, [createJobTable(this.#selection.select(reply.jobs), reply.time_milliseconds)]);
    updateChildren(this.#queue, [createQueueTable(reply.jobs, reply.time_milliseconds)]);
    updateChildren(this.#events, [createEventTable(reply.events, new Map(reply.jobs.map((job) => [job.id, job])))]);
    this.#hostMap.update(reply.hosts);
  }
}
