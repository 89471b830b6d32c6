// The cards of the limits and the usage of users and groups.
import { createCard, createElement, createMeter, createTable, updateChildren } from "./elements.js";
import { formatCount, formatPercent } from "./format.js";

const formatHours = (seconds) => (seconds / 3600).toLocaleString("en-US", { maximumFractionDigits: seconds < 36000 ? 2 : 0 });

// createLimitCell takes limit as a decimal number or "unlimited".
function createLimitCell(subject, count, limit) {
  if (subject === "default") return limit === "unlimited" ? limit : `${formatCount(Number(limit))} each`;
  if (limit === "unlimited") return `${formatCount(count)} in use`;
  const meter = createMeter(`${formatCount(count)} of ${formatCount(Number(limit))}`, [{ share: count / limit, color: count >= limit ? "straggler" : "productive" }]);
  meter.classList.add("stacked");
  return meter;
}

function createLimitTable(limits) {
  return createTable(["Subject", "Reserved CPUs", "Batch jobs", "Highest priority", "Jobs waiting for a limit"], limits.map((entry) => [
    entry.subject, createLimitCell(entry.subject, entry.reserved_cpus, entry.max_reserved_cpus), createLimitCell(entry.subject, entry.batch_jobs, entry.max_batch_jobs),
    entry.max_priority || "–", entry.waiting_jobs ? formatCount(entry.waiting_jobs) : "–",
  ]), "No limits.");
}

function createUsageTable(usage) {
  const getTotalSeconds = (owner) => owner.reserved_cpu_seconds + owner.batch_cpu_seconds;
  return createTable(["Owner", "Jobs", "Reserved", "Of that lost", "Batch"], usage.toSorted((a, b) => getTotalSeconds(b) - getTotalSeconds(a)).map((owner) => [
    owner.owner, formatCount(owner.job_count), formatHours(owner.reserved_cpu_seconds),
    owner.reserved_cpu_seconds ? `${formatHours(owner.lost_cpu_seconds)} (${formatPercent(owner.lost_cpu_seconds / owner.reserved_cpu_seconds, 1)})` : "–",
    formatHours(owner.batch_cpu_seconds),
  ]), "No job has run.");
}

export class UserCards {
  #limits = createElement("div.scroll", { id: "limits" });
  #usage = createElement("div.scroll", { id: "usage" });
  #period = createElement("span.legend", { id: "usage-period" });
  element = createElement("div.columns", {}, createCard("Limits", [], this.#limits), createCard("Usage", [this.#period], this.#usage));

  update({ limits, usage, usage_start_milliseconds: start }) {
    this.#period.textContent = `CPU-hours since ${new Date(start).toISOString().slice(0, 10)}, UTC`;
    updateChildren(this.#limits, [createLimitTable(limits)]);
    updateChildren(this.#usage, [createUsageTable(usage)]);
  }
}
