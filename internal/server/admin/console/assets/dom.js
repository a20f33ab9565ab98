// Element builders. Strings always become text nodes, never HTML.

import { formatEnum } from "./format.js";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== undefined && child !== false));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createLink(route, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(route)}` }, ...children);
}

/** Shows an API enum value with its color. */
export function createBadge(value) {
  return createElement("span", { class: `badge ${value}` }, formatEnum(value));
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

export function createSection(title, ...children) {
  return createElement("section", { "aria-label": title }, createElement("h2", {}, title), ...children);
}

export function createColumns(...sections) {
  return createElement("div", { class: "columns" }, sections);
}

export function createBar(value, maximum, label) {
  const fill = createElement("span", {});
  fill.style.width = `${Math.min(100, (100 * value) / (maximum || 1))}%`;
  return [createElement("span", { class: "bar" }, fill), label];
}

/** `columns` maps each heading to a function that returns a row's cell. */
export function createTable(rows, columns, emptyText = "None") {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement("tbody", {},
      rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row))))));
}

/** Replaces only the nodes that differ, which preserves focus, selection and clicks in progress. */
export function updateChildren(parent, children) {
  if (parent.childNodes.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current.isEqualNode(child)) return;
    if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
}
