// An SVG line chart over time.

import { createSvgElement } from "./dom.js";
import { formatCompactNumber, formatNumber, formatTimeOfDay } from "./format.js";

/** @import { Point } from "../api.js" */
/** @typedef {{ className: string, points: Point[] }} Series */
/** @typedef {{ startTime: number, endTime: number }} TimeRange Unix times in milliseconds. */
/** @typedef {(value: number) => number} Scale */

const WIDTH = 600;
const HEIGHT = 150;
const PLOT = { left: 40, right: WIDTH - 4, top: 6, bottom: HEIGHT - 20 };
const MAX_VALUE_INTERVALS = 4;
const MAX_TIME_INTERVALS = 6;
const TIME_STEPS_MS = [15_000, 30_000, 60_000];
const LONGEST_TIME_STEP_MS = 120_000;

/**
 * @param {string} label
 * @param {Series[]} seriesList
 * @param {TimeRange} timeRange
 */
export function renderChart(label, seriesList, timeRange) {
  const valueTicks = computeValueTicks(Math.max(MAX_VALUE_INTERVALS, ...seriesList.flatMap(({ points }) => points.map(([, value]) => value))));
  const scaleTime = createScale([timeRange.startTime, timeRange.endTime], [PLOT.left, PLOT.right]);
  const scaleValue = createScale([0, Math.max(...valueTicks)], [PLOT.bottom, PLOT.top]);
  const valueAxis = valueTicks.flatMap((value) => [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: scaleValue(value), y2: scaleValue(value) }),
    createSvgElement("text", { x: PLOT.left - 8, y: scaleValue(value) + 4, "text-anchor": "end" }, formatCompactNumber(value)),
  ]);
  const timeAxis = computeTimeTicks(timeRange).map((time) =>
    createSvgElement("text", { x: scaleTime(time), y: HEIGHT - 3, "text-anchor": "middle" }, formatTimeOfDay(time)),
  );
  const lines = seriesList.map((series) => renderSeries(series, scaleTime, scaleValue));
  const attributes = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label };
  return createSvgElement("svg", attributes, createSvgElement("g", {}, ...valueAxis, ...timeAxis), ...lines);
}

/** @type {(domain: [number, number], range: [number, number]) => Scale} */
function createScale([domainStart, domainEnd], [rangeStart, rangeEnd]) {
  return (value) => rangeStart + ((value - domainStart) / (domainEnd - domainStart)) * (rangeEnd - rangeStart);
}

/**
 * Returns multiples of 1, 2 or 5 times a power of ten, from 0 to at least maxValue.
 * @param {number} maxValue
 */
function computeValueTicks(maxValue) {
  const minStep = maxValue / MAX_VALUE_INTERVALS;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return Array.from({ length: Math.ceil(maxValue / step) + 1 }, (_, index) => index * step);
}

/** @param {TimeRange} timeRange */
function computeTimeTicks({ startTime, endTime }) {
  const step = TIME_STEPS_MS.find((candidate) => candidate * MAX_TIME_INTERVALS >= endTime - startTime) ?? LONGEST_TIME_STEP_MS;
  const ticks = [];
  // A label within a quarter step of the end would overflow the chart.
  for (let time = Math.ceil(startTime / step) * step; time <= endTime - step / 4; time += step) {
    ticks.push(time);
  }
  return ticks;
}

/**
 * @param {Series} series
 * @param {Scale} scaleTime
 * @param {Scale} scaleValue
 */
function renderSeries({ className, points }, scaleTime, scaleValue) {
  const coordinates = points.map(([time, value]) => `${scaleTime(time).toFixed(1)},${scaleValue(value).toFixed(1)}`);
  const tooltips = points.map(([time, value]) => {
    const title = createSvgElement("title", {}, `${formatNumber(value)} at ${formatTimeOfDay(time)}`);
    return createSvgElement("circle", { cx: scaleTime(time), cy: scaleValue(value), r: 4 }, title);
  });
  // The final segment of length 0 draws a series of one point as a dot.
  const path = createSvgElement("path", { class: className, d: points.length > 0 ? `M${coordinates.join("L")}h0` : "" });
  return createSvgElement("g", { class: className }, path, ...tooltips);
}
