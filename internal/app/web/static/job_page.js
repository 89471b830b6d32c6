// The page of one job.
import { HeatMap, markerNames, rampGradient, StepChart } from "./charts.js";
import {
  createBar, createCard, createChoice, createElement, createLegendEntry, createSearchBox, createTable, createTile, updateChildren,
} from "./elements.js";
import { formatBytes, formatCount, formatDateTime, formatDuration, formatPercent, formatTime } from "./format.js";
import {
  createEventTable, createJobLink, describeIncidents, describeJob, eventColors, formatElapsed, formatGoodput, formatNumber, formatPriority, getDisplayedState,
  getGoodput, getTotalSeconds, listRiskSegments, listTimeShares,
} from "./jobs.js";

const minColumnCount = 60;

// The whole life has the leader's step times and the events. The other spans have the coordinator's timings.
const wholeLife = { label: "Whole job", milliseconds: 0 };
const spans = [{ label: "6 min", milliseconds: 360e3 }, { label: "1 h", milliseconds: 3600e3 }, { label: "12 h", milliseconds: 43200e3 }, wholeLife];
const fields = [{ label: "Time outside MPI", name: "compute" }, { label: "Waiting for a CPU", name: "delay" }];
const routineEventTypes = ["checkpoint_committed", "output_published", "replica_repaired"];
const eventSelections = [{ label: "Incidents", matches: (event) => !routineEventTypes.includes(event.type) }, { label: "All", matches: () => true }];

const causeDescriptions = {
  productive: "Running, and not rolled back", checkpoint: "Paused or slowed by checkpoints", migration: "Paused or slowed by moves",
  straggler: "Slowed by noise", directory: "Waiting for the job directory", hold: "Held for an overdue checkpoint",
  stall: "All ranks waited in MPI calls", unexplained: "Longer waits in MPI, for no known cause",
  outage: "Waiting for a silent host or link that returned",
  rollback: "From the last checkpoint until a failure was noticed", recovery: "From then until the ranks ran again",
};

const decodeBytes = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

const quoteWord = (word) => (/^[\w@%+=:,./-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

function createTiles({ job, rank_hosts: rankHosts, time_milliseconds: now }) {
  const checkpoint = job.checkpoint ? `checkpoint ${job.checkpoint} saved ${formatTime(job.checkpoint_milliseconds)}` : "no checkpoint yet";
  const liveTiles = [
    createTile("Step time", job.step_seconds ? formatDuration(job.step_seconds) : "–",
      job.quiet_step_seconds ? `${formatDuration(job.quiet_step_seconds)} without noise` : "–"),
    createTile("Work at risk", ["running", "paused", "ending"].includes(job.state) ? formatDuration(job.work_at_risk_seconds) : "–",
      job.is_batch ? "no checkpoints" : `limit ${formatDuration(job.interval_seconds)}, ${checkpoint}`, listRiskSegments(job)),
  ];
  const finalTiles = [
    createTile("Exit code", job.exit_code, `ended ${formatDateTime(job.end_milliseconds)}`),
    createTile("Output", job.output.split(":")[0] || "none", job.resume_command ? `${job.resume_command} continues the job` : ""),
  ];
  return [
    createTile("State", getDisplayedState(job), `${formatElapsed(job, now)}, incarnation ${job.incarnation}`),
    createTile("Ranks", formatCount(job.rank_count), `${rankHosts.length ? `hosts: ${new Set(rankHosts).size}, ` : ""}owner: ${job.owner}`),
    ...(job.end_milliseconds ? finalTiles : liveTiles),
    ...(getTotalSeconds(job) ? [createTile("Goodput", formatGoodput(getGoodput(job)), `${formatDuration(getTotalSeconds(job) - job.productive_seconds)} lost`, listTimeShares(job))] : []),
  ];
}

// describePlacement returns a text such as "0-5 on host-1, 6 on host-2".
function describePlacement(rankHosts) {
  const ranges = [];
  rankHosts.forEach((host, rank) => (ranges.at(-1)?.host === host ? (ranges.at(-1).last = rank) : ranges.push({ host, first: rank, last: rank })));
  return ranges.map(({ host, first, last }) => `${first}${last > first ? `-${last}` : ""} on ${host}`).join(", ");
}

function createDetails({ job, commands, rank_hosts: rankHosts, output_directory: outputDirectory }) {
  const times = [["submitted", job.submit_milliseconds], ["started", job.start_milliseconds], ["ended", job.end_milliseconds]];
  return createTable(["Field", "Value"], [
    ["Number", formatNumber(job)],
    ["Command", (commands ?? []).map((words) => (words ?? []).map(quoteWord).join(" ")).join(" : ")],
    ["After", job.after.length && createElement("span", {}, ...job.after.flatMap((dependency) => [", ", createJobLink(dependency)]).slice(1))],
    ["Priority", (job.priority || job.effective_priority) && formatPriority(job)],
    ["Constraint", job.constraint],
    ["Times", times.filter(([, time]) => time).map(([name, time]) => `${name} ${formatDateTime(time)}`).join(", ")],
    ["Incidents", describeIncidents([job]) || "none"],
    ["Mitigation", job.is_mitigation_off ? "off: stragglers are reported, but nothing is done about them" : ""],
    ["Output", [outputDirectory, job.output].filter(Boolean).join(": ")],
    ["Ranks", describePlacement(rankHosts)],
    ["Memory", job.max_rank_memory_bytes && `${formatBytes(job.max_rank_memory_bytes)} in the largest rank`],
  ].filter(([, value]) => value));
}

function createAccount(job) {
  const shares = listTimeShares(job);
  return [createBar(shares, "div.bar.large"), createTable(["Cause", "Time", "Share", "Meaning"], shares.map(({ color, seconds, share }) => [
    createLegendEntry(color, color), formatDuration(seconds), formatPercent(share, 1), causeDescriptions[color],
  ]))];
}

// listStragglers pairs each rank's detections with their ends. The events are newest first.
export function listStragglers(events, endTime) {
  const endTimes = new Map();
  const stragglers = [];
  for (const { type, rank, message, time_milliseconds: time } of events) {
    if (type === "straggler_ended") endTimes.set(rank, time);
    if (["job_restarted", "job_suspended", "job_ended"].includes(type)) {
      endTime = time;
      endTimes.clear();
    }
    if (type === "straggler_detected") stragglers.push({ rank, message, startTime: time, endTime: endTimes.get(rank) ?? endTime });
  }
  return stragglers;
}

const convertColumn = (column) => ({
  time: column.start_milliseconds, stepSeconds: column.step_seconds,
  compute: decodeBytes(column.compute_percents ?? ""), delay: decodeBytes(column.delay_percents ?? ""),
});

export class JobPage {
  #id;
  #reply;
  #span = spans[0];
  #field = fields[0];
  #eventFilter = { selection: eventSelections[0], text: "" };
  // The columns of #span, oldest first. They outlast a restart, unlike the coordinator's.
  #columns = [];
  #columnDuration = 1000;
  #tiles = createElement("div.tiles");
  #note = createElement("div.card", { id: "note" });
  #details = createElement("div.card.scroll", { id: "details" });
  #account = createElement("div.scroll", { id: "account" });
  #accountCard = createCard("Where the time went", [], this.#account);
  #events = createElement("div.scroll", { id: "events" });
  #heatMap = new HeatMap("Heat map of ranks by time");
  #stepChart = new StepChart("Step time");
  #heatMapControls;
  #stragglerLegend = createElement("div.legend", {}, createLegendEntry("named as a straggler", "straggler"), createLegendEntry("moved", "migration"));
  #spanChoice;
  #chartCards;

  constructor(id, requestRefresh) {
    this.#id = id;
    const ramp = createElement("span.ramp");
    ramp.style.background = rampGradient;
    this.#heatMapControls = [
      createElement("div.legend", {}, "A straggler is a bright row among ranks that wait.", createElement("span", {}, "0%"), ramp, "100%"),
      createChoice(fields, (field) => { this.#field = field; this.#drawCharts(); }),
    ];
    this.#spanChoice = createChoice(spans, (span) => { this.#span = span; this.#columns = []; requestRefresh(); });
    const legend = createElement("div.legend", {}, ...Object.entries(markerNames).map(([type, name]) => createLegendEntry(name, eventColors[type])));
    const changeEventFilter = (change) => { Object.assign(this.#eventFilter, change); this.#showEvents(); };
    const eventControls = [
      createSearchBox("Type, rank or host", "Search events", (text) => changeEventFilter({ text })),
      createChoice(eventSelections, (selection) => changeEventFilter({ selection })),
    ];
    this.#chartCards = [
      createCard("Ranks", [...this.#heatMapControls, this.#stragglerLegend, this.#spanChoice], this.#heatMap.element),
      createCard("Step time", [legend], this.#stepChart.element),
    ];
    this.elements = [
      this.#tiles, this.#note, this.#details, ...this.#chartCards,
      createElement("div.columns", {}, this.#accountCard, createCard("Events", eventControls, this.#events)),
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
    if (this.#span !== wholeLife) this.#columns.push(...reply.columns.map(convertColumn));
    this.#note.textContent = describeJob(reply.job);
    this.#note.hidden = !this.#note.textContent;
    this.#note.classList.toggle("failed", reply.job.state === "failed");
    updateChildren(this.#tiles, createTiles(reply));
    updateChildren(this.#details, [createDetails(reply)]);
    updateChildren(this.#account, createAccount(reply.job));
    this.#accountCard.hidden = !getTotalSeconds(reply.job);
    this.#showEvents();
    this.#drawCharts();
  }

  #showEvents() {
    const { selection, text } = this.#eventFilter;
    const events = this.#reply.events.filter((event) => selection.matches(event) && `${event.type.replaceAll("_", " ")} ${event.message}`.toLowerCase().includes(text));
    updateChildren(this.#events, createEventTable(events, events.length));
  }

  #drawCharts() {
    const { job, events, rank_hosts: rankHosts } = this.#reply;
    const hasTimings = ["running", "paused", "recovering"].includes(job.state);
    const showsWholeLife = this.#span === wholeLife || !hasTimings;
    this.#chartCards.forEach((card) => { card.hidden = job.is_batch || !job.start_milliseconds; });
    if (this.#chartCards[0].hidden) return;
    this.#heatMapControls.forEach((control) => { control.hidden = showsWholeLife; });
    [this.#stragglerLegend.hidden, this.#spanChoice.hidden] = [!showsWholeLife, !hasTimings];
    const scene = { rankHosts, rankCount: job.rank_count, field: this.#field.name, ...(showsWholeLife ? this.#getWholeLife() : this.#getRecentTimings()) };
    scene.events = events.filter((event) => markerNames[event.type] && event.time_milliseconds >= scene.startTime && event.time_milliseconds <= scene.endTime);
    this.#stepChart.draw({ ...scene, stragglers: [] });
    this.#heatMap.draw(showsWholeLife ? { ...scene, columns: [], notice: "No rank was named as a straggler." } : scene);
  }

  #getWholeLife() {
    const { job, events, history, history_milliseconds: columnDuration, time_milliseconds: now } = this.#reply;
    const endTime = Math.max(job.end_milliseconds || now, job.start_milliseconds + 1000);
    return {
      startTime: job.start_milliseconds, endTime, columnDuration: columnDuration || endTime - job.start_milliseconds, columns: history.map(convertColumn),
      stragglers: listStragglers(events, endTime), notice: "The job reported no step time.",
    };
  }

  #getRecentTimings() {
    const { job, time_milliseconds: now, timeline_error: error } = this.#reply;
    const columnDuration = this.#columnDuration;
    const alignTime = (time) => Math.floor(time / columnDuration) * columnDuration;
    const endTime = Math.max(alignTime(now), (this.#columns.at(-1)?.time ?? 0) + columnDuration);
    const startTime = Math.max(endTime - this.#span.milliseconds, Math.min(alignTime(job.start_milliseconds), endTime - minColumnCount * columnDuration));
    this.#columns = this.#columns.filter((column) => column.time >= startTime);
    return { startTime, endTime, columnDuration, columns: this.#columns, stragglers: [], notice: error || "No timings yet." };
  }
}
