// Text forms of numbers and times.

export const formatCount = (count) => count.toLocaleString("en-US");

export const countNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatPercent = (share, digitCount = 0) => `${(100 * share).toFixed(digitCount)}%`;

export const formatClock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

// formatTime adds the date, unless it is today.
export function formatTime(milliseconds) {
  const isToday = new Date(milliseconds).toDateString() === new Date().toDateString();
  return isToday ? formatClock(milliseconds) : formatDateTime(milliseconds);
}

export const formatDateTime = (milliseconds) => `${new Date(milliseconds).toLocaleDateString("sv-SE")} ${formatClock(milliseconds)}`;

export function formatDuration(seconds) {
  if (seconds > 0 && seconds < 1) return `${Number((1000 * seconds).toFixed(seconds < 0.1 ? 1 : 0))} ms`;
  if (seconds < 60) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  const minutes = Math.floor(seconds / 60);
  const text = minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return text.replace(/ 0 \w+$/, "");
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

export const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
