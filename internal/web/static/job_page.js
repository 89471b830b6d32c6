// The page of one job.
import { HeatMap, markerNames, rampGradient, StepChart } from "./charts.js";
import { createBar, createCard, createChoice, createElement, createLegendEntry, createTable, createTile, updateChildren } from "./elements.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import {
  createEventTable, eventColors, formatElapsed, formatGoodput, getDisplayedState, getGoodput, getTotalSeconds, listRiskSegments, listTimeShares,
} from "./jobs.js";

const maxEventRowCount = 100;
const minColumnCount = 60;

const spans = [{ label: "6 min", milliseconds: 360e3 }, { label: "1 h", milliseconds: 3600e3 }, { label: "12 h", milliseconds: 43200e3 }];
const fields = [{ label: "Time outside MPI", name: "compute" }, { label: "Waiting for a CPU", name: "delay" }];

const causeDescriptions = {
  productive: "Running, and not rolled back", checkpoint: "Paused for checkpoints", migration: "Paused for moves",
  straggler: "Waiting for slowed ranks (estimate)", hold: "Held for an overdue checkpoint",
  rollback: "From the last checkpoint until a failure was noticed", recovery: "From then until the ranks ran again",
};

const decodeBytes = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

function createTiles({ job, rank_hosts: rankHosts, time_milliseconds: now }) {
  const isRunning = job.state === "running";
  return [
    createTile("State", getDisplayedState(job), `${formatElapsed(job, now)}, incarnation ${job.incarnation}`),
    createTile("Ranks", formatCount(job.rank_count), `hosts: ${new Set(rankHosts).size}, owner: ${job.owner}`),
    createTile("Step time", job.step_seconds ? formatDuration(job.step_seconds) : "–",
      job.quiet_step_seconds ? `${formatDuration(job.quiet_step_seconds)} without noise` : "–"),
    createTile("Work at risk", isRunning && !job.is_batch ? formatDuration(job.work_at_risk_seconds) : "–",
      job.is_batch ? "no checkpoints" : `limit ${formatDuration(job.interval_seconds)}, checkpoint ${job.checkpoint}`, listRiskSegments(job)),
    createTile("Goodput", formatGoodput(getGoodput(job)), `${formatDuration(getTotalSeconds(job) - job.productive_seconds)} lost`, listTimeShares(job)),
  ];
}

function createAccount(job) {
  const shares = listTimeShares(job);
  return [createBar(shares, "div.bar.large"), createTable(["Cause", "Time", "Share", "Meaning"], shares.map(({ color, seconds, share }) => [
    createLegendEntry(color, color), formatDuration(seconds), formatPercent(share, 1), causeDescriptions[color],
  ]))];
}

export class JobPage {
  #id;
  #reply;
  #span = spans[0];
  #field = fields[0];
  // The columns of #span, oldest first. They outlast a restart, unlike the coordinator's.
  #columns = [];
  #columnDuration = 1000;
  #tiles = createElement("div.tiles");
  #note = createElement("div.card", { id: "note" });
  #account = createElement("div.scroll", { id: "account" });
  #events = createElement("div.scroll");
  #heatMap = new HeatMap("Heat map of ranks by time");
  #stepChart = new StepChart("Step time");

  constructor(id, requestRefresh) {
    this.#id = id;
    const ramp = createElement("span.ramp");
    ramp.style.background = rampGradient;
    const controls = [
      createElement("div.legend", {}, "A straggler is a bright row among ranks that wait.", createElement("span", {}, "0%"), ramp, "100%"),
      createChoice(fields, (field) => { this.#field = field; this.#drawCharts(); }),
      createChoice(spans, (span) => { this.#span = span; this.#columns = []; requestRefresh(); }),
    ];
    const legend = createElement("div.legend", {}, ...Object.entries(markerNames).map(([type, name]) => createLegendEntry(name, eventColors[type])));
    this.elements = [
      this.#tiles, this.#note, createCard("Ranks", controls, this.#heatMap.element), createCard("Step time", [legend], this.#stepChart.element),
      createElement("div.columns", {}, createCard("Where the time went", [], this.#account), createCard("Events", [], this.#events)),
    ];
  }

  getTitle() { return `${this.#reply.job.name} (${this.#reply.job.id})`; }

  getRequestPath() {
    const start = (this.#columns.at(-1)?.time ?? 0) + 1;
    return `api/job?${new URLSearchParams({ job: this.#id, span_milliseconds: this.#span.milliseconds, start_milliseconds: start })}`;
  }

  update(reply) {
    this.#reply = reply;
    this.#columnDuration = reply.column_milliseconds || this.#columnDuration;
    this.#columns.push(...reply.columns.map((column) => ({
      time: column.start_milliseconds, stepSeconds: column.step_seconds,
      compute: decodeBytes(column.compute_percents), delay: decodeBytes(column.delay_percents),
    })));
    this.#note.textContent = reply.job.reason || reply.job.mitigation;
    this.#note.hidden = !this.#note.textContent;
    updateChildren(this.#tiles, createTiles(reply));
    updateChildren(this.#account, createAccount(reply.job));
    updateChildren(this.#events, [createEventTable(reply.events.slice(0, maxEventRowCount))]);
    this.#drawCharts();
  }

  #drawCharts() {
    const { job, events, rank_hosts: rankHosts, time_milliseconds: now, timeline_error: error } = this.#reply;
    const columnDuration = this.#columnDuration;
    const alignTime = (time) => Math.floor(time / columnDuration) * columnDuration;
    const endTime = Math.max(alignTime(job.end_milliseconds || now), (this.#columns.at(-1)?.time ?? 0) + columnDuration);
    const startTime = Math.max(endTime - this.#span.milliseconds, Math.min(alignTime(job.start_milliseconds), endTime - minColumnCount * columnDuration));
    this.#columns = this.#columns.filter((column) => column.time >= startTime);
    const scene = {
      startTime, endTime, columnDuration, rankHosts, columns: this.#columns, rankCount: job.rank_count, field: this.#field.name,
      events: events.filter((event) => markerNames[event.type] && event.time_milliseconds >= startTime && event.time_milliseconds <= endTime),
      notice: error || (job.state === "running" && !job.is_batch ? "No timings yet." : "Timings are kept only while an MPI job runs."),
    };
    this.#heatMap.draw(scene);
    this.#stepChart.draw(scene);
  }
}
