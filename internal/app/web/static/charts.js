// The charts of one job. Both draw a scene: {startTime, endTime, columnDuration, columns, events,
// rankCount, rankHosts, field, notice, stragglers}, with times in Unix milliseconds.
import { attachTooltip, createElement } from "./elements.js";
import { formatClock, formatDuration } from "./format.js";
import { eventColors } from "./jobs.js";

const margin = { left: 64, right: 8, top: 14, bottom: 22 };
const tickSeconds = [5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 14400, 43200, 86400];
const maxPercent = 100;

export const markerNames = {
  checkpoint_committed: "checkpoint", migration_completed: "move", straggler_detected: "straggler", zone_throttled: "throttle", job_restarted: "restart",
  job_preempted: "preemption",
};

// Lightness rises along the ramp, so that it reads without color vision.
const rampStops = [[16, 24, 52], [30, 72, 128], [38, 130, 142], [110, 190, 120], [253, 231, 90]];
export const rampGradient = `linear-gradient(90deg, ${rampStops.map((stop) => `rgb(${stop})`)})`;
const rampPixels = Array.from({ length: maxPercent + 1 }, (_, percent) => {
  const position = (percent / maxPercent) * (rampStops.length - 1);
  const index = Math.min(Math.floor(position), rampStops.length - 2);
  return [...rampStops[index].map((low, channel) => low + (position - index) * (rampStops[index + 1][channel] - low)), 255];
});

const isRestart = (event) => event.type === "job_restarted";

const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

// Chart is a canvas with a time axis. Subclasses implement getHeight, drawData and describePoint.
class Chart {
  element = createElement("canvas", { role: "img" });
  context = this.element.getContext("2d");

  constructor(label) {
    this.element.setAttribute("aria-label", label);
    attachTooltip(this.element, ({ offsetX, offsetY }) => this.scene && this.describePoint(offsetX, offsetY));
  }

  draw(scene) {
    const { element, context } = this;
    this.scene = scene;
    this.width = Math.max(element.clientWidth - margin.left - margin.right, 1);
    this.height = this.getHeight();
    element.style.height = `${this.height + margin.top + margin.bottom}px`;
    element.width = element.clientWidth * devicePixelRatio;
    element.height = element.clientHeight * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = `11px ${getComputedStyle(element).fontFamily}`;
    context.textBaseline = "middle";
    this.drawTimeAxis();
    this.drawData();
    if (scene.columns.length === 0 && !scene.stragglers?.length) this.drawText(scene.notice, margin.left + this.width / 2, margin.top + this.height / 2, "center");
  }

  getX(time) {
    return margin.left + (this.width * (time - this.scene.startTime)) / (this.scene.endTime - this.scene.startTime);
  }

  findColumn(x) {
    return this.scene.columns.find(({ time }) => this.getX(time) <= x && x < this.getX(time + this.scene.columnDuration));
  }

  drawText(text, x, y, alignment) {
    Object.assign(this.context, { fillStyle: getColor("muted"), textAlign: alignment }).fillText(text, x, y);
  }

  drawRectangle(color, x, y, width, height) {
    Object.assign(this.context, { fillStyle: getColor(color) }).fillRect(x, y, width, height);
  }

  drawTimeAxis() {
    const { startTime, endTime } = this.scene;
    const minSpacing = Math.min(90, Math.max(this.width / 5, 52));
    const step = 1000 * (tickSeconds.find((seconds) => this.getX(startTime + 1000 * seconds) - margin.left >= minSpacing) ?? tickSeconds.at(-1));
    for (let time = Math.ceil(startTime / step) * step; this.getX(time) < this.getX(endTime) - 16; time += step) {
      this.drawRectangle("line", Math.round(this.getX(time)), margin.top + this.height, 1, 5);
      this.drawText(formatClock(time), this.getX(time), margin.top + this.height + 14, "center");
    }
  }
}

export class HeatMap extends Chart {
  getHeight() {
    const { rankCount } = this.scene;
    return rankCount <= 16 ? Math.max(22 * rankCount, 66) : Math.min(rankCount * Math.ceil(320 / rankCount), 512);
  }

  getY(rank) { return margin.top + (this.height * rank) / this.scene.rankCount; }

  // createImage has one pixel per column and row. A row of several ranks shows the highest value.
  createImage() {
    const { startTime, endTime, columnDuration, columns, rankCount, field } = this.scene;
    const image = new ImageData(Math.round((endTime - startTime) / columnDuration), Math.min(rankCount, this.height));
    for (const column of columns) {
      const rows = new Int16Array(image.height).fill(-1);
      column[field].forEach((percent, rank) => {
        const row = Math.floor((rank * image.height) / rankCount);
        if (percent <= maxPercent) rows[row] = Math.max(rows[row], percent);
      });
      const x = Math.round((column.time - startTime) / columnDuration);
      rows.forEach((percent, row) => percent >= 0 && image.data.set(rampPixels[percent], 4 * (row * image.width + x)));
    }
    const canvas = new OffscreenCanvas(image.width, image.height);
    canvas.getContext("2d").putImageData(image, 0, 0);
    return canvas;
  }

  drawData() {
    const { context, scene } = this;
    this.drawRectangle("track", margin.left, margin.top, this.width, this.height);
    context.imageSmoothingEnabled = false;
    context.drawImage(this.createImage(), margin.left, margin.top, this.width, this.height);
    const labelStep = 2 ** Math.max(0, Math.ceil(Math.log2((20 * scene.rankCount) / this.height)));
    for (let rank = 0; rank < scene.rankCount; rank += labelStep) this.drawText(`rank ${rank}`, margin.left - 8, this.getY(rank + 0.5), "right");
    for (const { rank, startTime, endTime } of scene.stragglers) {
      const x = this.getX(Math.max(startTime, scene.startTime));
      this.drawRectangle("straggler", x, this.getY(rank), Math.max(this.getX(endTime) - x, 3), Math.max(this.height / scene.rankCount, 3));
    }
    Object.assign(context, { fillStyle: getColor("migration"), strokeStyle: "#fff", lineWidth: 1.5 });
    for (const event of scene.events.filter(({ type }) => type === "migration_completed")) {
      context.beginPath();
      context.arc(this.getX(event.time_milliseconds), this.getY(event.rank + 0.5), 4.5, 0, 2 * Math.PI);
      context.fill();
      context.stroke();
    }
  }

  describePoint(x, y) {
    const column = this.findColumn(x);
    const rank = Math.floor(((y - margin.top) * this.scene.rankCount) / this.height);
    if (!(column?.compute[rank] <= maxPercent)) {
      const isNear = (straggler) => Math.abs(this.getY(straggler.rank + 0.5) - y) <= 4 + this.height / this.scene.rankCount / 2 &&
        this.getX(straggler.startTime) - 3 <= x && x <= this.getX(straggler.endTime) + 3;
      return this.scene.stragglers.find(isNear)?.message ?? "";
    }
    const host = this.scene.rankHosts[rank];
    return `Rank ${rank} at ${formatClock(column.time)}${host ? `, now on ${host}` : ""}\n` +
      `${column.compute[rank]}% outside MPI, ${column.delay[rank]}% waiting for a CPU`;
  }
}

// selectTickStep returns 1, 2 or 5 times a power of ten that divides maximum into at most 4 parts.
function selectTickStep(maximum) {
  const power = 10 ** Math.floor(Math.log10(maximum / 4));
  return power * [1, 2, 5, 10].find((factor) => 4 * factor * power >= maximum);
}

export class StepChart extends Chart {
  getHeight() { return 150; }

  drawData() {
    const { context, scene } = this;
    const columns = scene.columns.filter((column) => column.stepSeconds > 0);
    const sorted = columns.map((column) => column.stepSeconds).sort((a, b) => a - b);
    // One long pause must not flatten the rest, so the axis ends near four times the median.
    const peak = sorted.length ? 1.05 * Math.min(sorted.at(-1), 4 * sorted[sorted.length >> 1]) : 0.1;
    const tickStep = selectTickStep(peak);
    const tickCount = Math.ceil(peak / tickStep);
    const getY = (seconds) => margin.top + this.height * (1 - Math.min(seconds / (tickStep * tickCount), 1));
    for (let tick = 0; tick <= tickCount; tick++) {
      this.drawRectangle("line", margin.left, Math.round(getY(tick * tickStep)), this.width, 1);
      this.drawText(formatDuration(tick * tickStep), margin.left - 8, getY(tick * tickStep), "right");
    }
    // Checkpoints are drawn only where they leave room for the incidents.
    const isRoutine = (event) => event.type === "checkpoint_committed";
    const checkpoints = scene.events.filter(isRoutine);
    if (10 * checkpoints.length < this.width) checkpoints.forEach((event) => this.drawMarker(event));
    scene.events.filter((event) => !isRoutine(event)).sort((a, b) => isRestart(a) - isRestart(b)).forEach((event) => this.drawMarker(event));

    context.beginPath();
    columns.forEach((column, index) => {
      const maxGap = scene.columnDuration + 2000 * column.stepSeconds;
      const [x, y] = [this.getX(column.time + scene.columnDuration / 2), getY(column.stepSeconds)];
      if (index === 0 || column.time - columns[index - 1].time > maxGap) context.moveTo(x - 0.5, y);
      context.lineTo(x, y);
    });
    Object.assign(context, { strokeStyle: getColor("text"), lineWidth: 1.5, lineJoin: "round", lineCap: "round" }).stroke();
  }

  drawMarker(event) {
    const x = Math.round(this.getX(event.time_milliseconds));
    this.context.globalAlpha = 0.55;
    this.drawRectangle(eventColors[event.type], x, margin.top - 4, 1, this.height + 4);
    this.context.globalAlpha = 1;
    this.context.fill(new Path2D(`M${x - 4} ${margin.top - 11}h9l-4.5 8z`));
  }

  describePoint(x) {
    const column = this.findColumn(x);
    const nearby = this.scene.events.filter((event) => Math.abs(this.getX(event.time_milliseconds) - x) <= 5).slice(0, 6);
    return [...(column?.stepSeconds ? [`${formatClock(column.time)}: ${formatDuration(column.stepSeconds)} per step`] : []),
      ...nearby.map((event) => event.message)].join("\n");
  }
}
