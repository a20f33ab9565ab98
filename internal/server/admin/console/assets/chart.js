import { createBadge, createElement, createNote, createSVGElement } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";

const plot = { left: 48, right: 632, top: 8, bottom: 140 };
// Samples are a second apart. A longer interval means that the node was not running.
const maxSampleIntervalMs = 2500;

const minuteMs = 60_000;
// The number of series classes in console.css.
const seriesColorCount = 6;

const isComplete = (sample) => sample.missing_shard_count === 0;

/** Returns the first and last index of each run of consecutive, complete samples. Nothing is drawn between runs. */
function listKnownRuns(samples, times) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (!isComplete(sample)) return;
    const run = runs.at(-1);
    if (run?.[1] === index - 1 && times[index] - times[index - 1] <= maxSampleIntervalMs) run[1] = index;
    else runs.push([index, index]);
  });
  return runs;
}

/** Returns the smallest even axis maximum of the form m * 10^n that is at least `value`. */
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value) * magnitude;
}

/** Returns the baseline, and then the running sum after each of `series`. */
function stackValues(series) {
  const levels = [series[0].map(() => 0)];
  for (const values of series) levels.push(levels.at(-1).map((sum, index) => sum + values[index]));
  return levels;
}

/** Returns the elements of both axes, and the coordinates of a time and of a value. */
function createAxes(startTime, endTime, maxValue) {
  const maximum = getAxisMaximum(maxValue);
  const duration = endTime - startTime;
  const getX = (time) => (plot.left + ((plot.right - plot.left) * (time - startTime)) / duration).toFixed(1);
  const getY = (value) => (plot.bottom - ((plot.bottom - plot.top) * value) / maximum).toFixed(1);
  const valueAxis = [0, maximum / 2, maximum].flatMap((value) => [
    createSVGElement("line", { x1: plot.left, x2: plot.right, y1: getY(value), y2: getY(value) }),
    createSVGElement("text", { x: plot.left - 6, y: getY(value), dy: 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const time = startTime + (duration * index) / 2;
    return createSVGElement("text", { x: getX(time), y: plot.bottom + 15, "text-anchor": anchor }, formatTime(time));
  });
  return { getX, getY, axes: [...valueAxis, ...timeAxis] };
}

/** Draws a stacked bar for each minute of `times`. Each of `series` has a `label`, and `values` for those times. */
export function createBarChart(times, series, emptyText) {
  if (series.length === 0) return createNote(emptyText);
  const levels = stackValues(series.map(({ values }) => values));
  const { getX, getY, axes } = createAxes(times[0], times.at(-1) + minuteMs, Math.max(...levels.at(-1)));
  const getColor = (index) => `series-${index % seriesColorCount}`;
  const bars = series.map((_, index) => {
    const traceBar = (time, position) => `M${getX(time)},${getY(levels[index][position])}` +
      `V${getY(levels[index + 1][position])}H${getX(time + 0.85 * minuteMs)}V${getY(levels[index][position])}Z`;
    return createSVGElement("path", { class: getColor(index), d: times.map(traceBar).join("") });
  });
  const legend = series.map(({ label }, index) => createElement("bdi", { class: `badge ${getColor(index)}` }, label));
  return [
    createSVGElement("svg", { viewBox: "0 0 640 162", class: "wide", role: "img", "aria-label": "counts by minute" },
      axes, bars),
    createElement("div", { class: "legend" }, legend),
  ];
}

/** Draws a stacked area chart of `getValue(sample, name)` for each of `names`, from the bottom up. */
export function createChart(samples, names, getValue) {
  if (samples.length < 2) return createNote("Collecting samples");
  const times = samples.map((sample) => Date.parse(sample.time));
  const levels = stackValues(names.map((name) => samples.map((sample) => getValue(sample, name) ?? 0)));
  const { getX, getY, axes } = createAxes(times[0], times.at(-1), Math.max(...levels.at(-1)));
  const outlines = levels.map((level) => level.map((value, index) => `${getX(times[index])},${getY(value)}`));

  const runs = listKnownRuns(samples, times);
  const areas = names.map((name, index) => {
    const traceRun = ([first, last]) => {
      const [lower, upper] = [outlines[index], outlines[index + 1]].map((points) => points.slice(first, last + 1));
      return `M${upper.join(" ")} ${lower.toReversed().join(" ")}Z`;
    };
    return createSVGElement("path", { class: name, d: runs.map(traceRun).join("") });
  });
  const edges = [0, ...runs.flat(), samples.length - 1].map((index) => getX(times[index]));
  const gaps = Array.from({ length: runs.length + 1 }, (_, index) => edges.slice(2 * index, 2 * index + 2))
    .filter(([left, right]) => left !== right)
    .map(([left, right]) => createSVGElement("rect",
      { class: "no_data", x: left, width: right - left, y: plot.top, height: plot.bottom - plot.top }));
  const newest = samples.at(-1);
  const legend = names.map((name) => createElement("span", {},
    createBadge(name), " ", isComplete(newest) ? formatNumber(getValue(newest, name) ?? 0) : "unknown"));
  return [
    createSVGElement("svg", { viewBox: "0 0 640 162", role: "img", "aria-label": `${names.join(", ")} over time` },
      gaps, axes, areas),
    createElement("div", { class: "legend" }, legend, gaps.length > 0 && createBadge("no_data")),
  ];
}
