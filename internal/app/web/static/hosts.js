// The host map: one cell per host, and a table of the hosts that rank highest in the chosen measure.
import {
  attachTooltip, createBadge, createCard, createChoice, createElement, createLegendEntry, createMeter, createSearchBox, createTable, updateChildren,
} from "./elements.js";
import { formatBytes, formatCount, formatPercent, formatTime } from "./format.js";

const minRowCount = 8;
const nameOrder = new Intl.Collator("en", { numeric: true });
const stateColors = { ready: "productive", down: "rollback", suspected: "outage", draining: "migration", drained: "migration", stopping: "migration", quarantined: "straggler" };

export const isUnheard = (host) => host.state === "down" || host.state === "suspected";

export const hasScheduledDrain = (host) => host.state === "ready" && host.drain !== null;

const getUrgency = (host) => isUnheard(host) + (host.state !== "ready") + hasScheduledDrain(host) / 2;

const getStoreShare = (host) => host.store_used_bytes / (host.store_used_bytes + host.store_free_bytes) || 0;

const measures = [
  { label: "Reserved zone", color: "productive", getShare: (host) => host.cpus_used / host.cpus_total || 0, legend: "reserved CPUs in use" },
  { label: "Noise", color: "straggler", getShare: (host) => Math.min(2 * host.noise, 1), legend: "reserved CPU time lost, full at 50%" },
  { label: "Commodity zone", color: "checkpoint", getShare: (host) => 1 - host.commodity_share, legend: "capacity withheld by throttling" },
  { label: "Storage", color: "hold", getShare: getStoreShare, legend: "checkpoint storage in use" },
];

function describeDrain({ drain }) {
  if (!drain) return "";
  const eviction = drain.eviction_milliseconds ? `, eviction from ${formatTime(drain.eviction_milliseconds)}` : "";
  return `drain by ${drain.user} from ${formatTime(drain.start_milliseconds)}${eviction}${drain.reason && `: ${drain.reason}`}`;
}

const listNotes = (host) => [host.fault && `fault: ${host.fault}`, describeDrain(host), host.labels.length && `labels: ${host.labels.join(", ")}`].filter(Boolean);

function describeHost(host) {
  const summary = [`${host.name}: ${host.state}${host.rack && `, rack ${host.rack}`}`, ...listNotes(host)].join("\n");
  if (isUnheard(host)) return summary;
  return [
    summary,
    `Reserved: ${host.cpus_used} of ${host.cpus_total} CPUs, ${formatBytes(host.memory_bytes_used)} of ${formatBytes(host.memory_bytes_total)}`,
    `Commodity: ${formatPercent(host.commodity_share)} allowed, batch jobs: ${host.batch_job_count}`,
    `Noise: ${formatPercent(host.noise)}`,
  ].join("\n");
}

function createRow(host) {
  const state = createBadge(host.state, stateColors[host.state]);
  const note = listNotes(host).join("; ");
  if (isUnheard(host)) return [host.name, state, host.rack || "–", "–", "–", "–", "–", "–", host.version, note];
  const createShareMeter = (share, color) => createMeter(formatPercent(share), [{ share, color }]);
  return [
    host.name, state, host.rack || "–",
    createMeter(`${host.cpus_used}/${host.cpus_total}`, [{ share: host.cpus_used / host.cpus_total, color: "productive" }]),
    `${formatBytes(host.memory_bytes_used)} of ${formatBytes(host.memory_bytes_total)}`,
    createShareMeter(host.noise, "straggler"),
    `${formatPercent(host.commodity_share)} allowed, ${host.batch_job_count} batch`,
    createShareMeter(getStoreShare(host), "hold"), host.version, note,
  ];
}

export class HostMap {
  #hosts = [];
  #measure = measures[0];
  #filter = "";
  #grid = createElement("div.hosts");
  #details = createElement("div.scroll", { id: "hosts" });

  constructor() {
    const choice = createChoice(measures, (measure) => { this.#measure = measure; this.#render(); });
    const search = createSearchBox("Name, rack, state or label", "Filter hosts", (text) => { this.#filter = text; this.#render(); });
    attachTooltip(this.#grid, ({ target }) => target.dataset.index && describeHost(this.#hosts[target.dataset.index]));
    this.element = createCard("Hosts", [search, choice], this.#grid, this.#details);
  }

  update(hosts) {
    this.#hosts = hosts.toSorted((a, b) => nameOrder.compare(a.rack, b.rack) || nameOrder.compare(a.name, b.name));
    this.#render();
  }

  #render() {
    const { color, getShare, legend } = this.#measure;
    const matches = (host) => `${host.name} ${host.rack} ${host.state} ${listNotes(host).join(" ")}`.toLowerCase().includes(this.#filter);
    this.#grid.style.setProperty("--color", `var(--${color})`);
    updateChildren(this.#grid, this.#hosts.map((host, index) => createElement(
      `div.host.${host.state}${hasScheduledDrain(host) ? ".scheduled" : ""}${matches(host) ? "" : ".excluded"}`, { "data-index": index, "--level": formatPercent(getShare(host)) })));

    const selected = this.#hosts.filter(matches).sort((a, b) => getUrgency(b) - getUrgency(a) || getShare(b) - getShare(a));
    const rowCount = Math.max(minRowCount, selected.filter(isUnheard).length);
    const headers = ["Host", "State", "Rack", "Reserved CPUs", "Reserved memory", "Noise", "Commodity zone", "Storage", "Version", "Note"];
    updateChildren(this.#details, [
      createElement("div.legend", {}, createLegendEntry(legend, color), createLegendEntry("down", "rollback"), createLegendEntry("suspected", "outage"),
        createLegendEntry("draining or drained", "migration"), createElement("span", {}, createElement("span.swatch.scheduled"), "drain scheduled"),
        createLegendEntry("quarantined", "straggler"),
        selected.length > rowCount ? `The table has ${rowCount} of ${formatCount(selected.length)} hosts: all that are down or suspected, then the drained and the highest.` : ""),
      createTable(headers, selected.slice(0, rowCount).map(createRow), "No hosts."),
    ]);
  }
}
