// Generic elements. Strings always become text nodes, never markup.
import { formatCount } from "./format.js";

// createElement takes "tag.class1.class2". Attributes that start with "--" are CSS properties.
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

// updateChildren makes parent's children equal to children. It keeps the nodes that it can, so that a
// refresh does not interrupt a click, a selection or the keyboard focus.
export function updateChildren(parent, children) {
  const current = [...parent.childNodes];
  current.slice(children.length).forEach((node) => node.remove());
  children.forEach((child, index) => {
    const node = current[index];
    if (!node) parent.append(child);
    else if (node.isEqualNode(child)) return;
    else if (node.hasChildNodes() && node.cloneNode().isEqualNode(child.cloneNode())) updateChildren(node, [...child.childNodes]);
    else node.replaceWith(child);
  });
}

// A color is the name of a CSS property of the root element.
const useColor = (color) => ({ "--color": `var(--${color})` });

export const createBadge = (text, color) => createElement("span.badge", useColor(color), text);

export const createLegendEntry = (text, color) => createElement("span", {}, createElement("span.swatch", useColor(color)), text);

// createBar takes segments of the form {share, color}.
export function createBar(segments, selector = "div.bar") {
  return createElement(selector, {}, ...segments.map(({ share, color }) => {
    const segment = createElement("span", useColor(color));
    segment.style.width = `${(100 * Math.min(share || 0, 1)).toFixed(2)}%`;
    return segment;
  }));
}

export const createMeter = (text, segments) => createElement("div.meter", {}, text, createBar(segments));

export function createTile(title, value, detail, segments) {
  return createElement("div.card.tile", {}, createElement("div.muted", {}, title), createElement("strong", {}, value),
    createElement("div.muted", {}, detail), segments ? createBar(segments) : "");
}

export function createCard(title, controls, ...children) {
  return createElement("section.card", {}, createElement("div.card-header", {}, createElement("h2", {}, title), ...controls), ...children);
}

export function createTable(headers, rows, emptyText) {
  if (rows.length === 0) return createElement("p.muted", {}, emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))));
}

// createLimitedTable shows the first maxRowCount of totalCount items, and says if there are more.
export function createLimitedTable({ headers, items, createRow, emptyText, maxRowCount, totalCount = items.length, advice }) {
  const rows = items.slice(0, maxRowCount).map(createRow);
  const notice = rows.length < totalCount ? `${formatCount(rows.length)} of ${formatCount(totalCount)} are shown. ${advice}` : "";
  return [createElement("p.muted.notice", {}, notice), createTable(headers, rows, emptyText)];
}

export function createSearchBox(placeholder, label, onInput, value = "") {
  const input = createElement("input", { type: "search", placeholder, "aria-label": label, value });
  input.addEventListener("input", () => onInput(input.value.trim().toLowerCase()));
  return input;
}

// createChoice returns a group of buttons, one for each option's label, of which one is selected.
export function createChoice(options, onSelect, selected = options[0]) {
  const buttons = options.map((option) => {
    const button = createElement("button", { "aria-pressed": option === selected }, option.label);
    button.addEventListener("click", () => {
      buttons.forEach((other) => other.setAttribute("aria-pressed", other === button));
      onSelect(option);
    });
    return button;
  });
  return createElement("div.choice", {}, ...buttons);
}

// attachTooltip shows getText(event) beside the pointer, unless it is empty.
export function attachTooltip(element, getText) {
  const tooltip = document.getElementById("tooltip");
  element.addEventListener("pointerleave", () => { tooltip.hidden = true; });
  element.addEventListener("pointermove", (event) => {
    tooltip.textContent = getText(event) ?? "";
    tooltip.hidden = !tooltip.textContent;
    tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${Math.min(event.clientY + 14, innerHeight - tooltip.offsetHeight - 4)}px`;
  });
}
