import { createBadge, createElement, createNote, createSVGElement } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";

const plot = { left: 48, right: 632, top: 8, bottom: 140 };

/** Returns the smallest even axis maximum of the form m * 10^n that is at least `value`. */
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value) * magnitude;
}

/** Draws a stacked area chart of `getValue(sample, name)` for each of `names`, from the bottom up. */
export function createChart(samples, names, getValue) {
  if (samples.length < 2) return createNote("Collecting samples");
  const times = samples.map((sample) => Date.parse(sample.time));
  const levels = [samples.map(() => 0)];
  for (const name of names) levels.push(levels.at(-1).map((sum, index) => sum + (getValue(samples[index], name) ?? 0)));
  const maximum = getAxisMaximum(Math.max(...levels.at(-1)));
  const duration = times.at(-1) - times[0];
  const getX = (time) => (plot.left + ((plot.right - plot.left) * (time - times[0])) / duration).toFixed(1);
  const getY = (value) => (plot.bottom - ((plot.bottom - plot.top) * value) / maximum).toFixed(1);
  const outlines = levels.map((level) => level.map((value, index) => `${getX(times[index])},${getY(value)}`));

  const valueAxis = [0, maximum / 2, maximum].flatMap((value) => [
    createSVGElement("line", { x1: plot.left, x2: plot.right, y1: getY(value), y2: getY(value) }),
    createSVGElement("text", { x: plot.left - 6, y: getY(value), dy: 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const time = times[0] + (duration * index) / 2;
    return createSVGElement("text", { x: getX(time), y: plot.bottom + 15, "text-anchor": anchor }, formatTime(time));
  });
  const areas = names.map((name, index) =>
    createSVGElement("path", { class: name, d: `M${outlines[index + 1].join(" ")} ${outlines[index].toReversed().join(" ")}Z` }));
  const legend = names.map((name) => createElement("span", {}, createBadge(name), ` ${formatNumber(getValue(samples.at(-1), name) ?? 0)}`));
  return [
    createSVGElement("svg", { viewBox: "0 0 640 162", role: "img", "aria-label": `${names.join(", ")} over time` }, valueAxis, timeAxis, areas),
    createElement("div", { class: "legend" }, legend),
  ];
}
