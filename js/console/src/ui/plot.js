// A plot of the last few minutes. The drawing stretches to its box; its labels are ordinary text.

import { h, svg } from "../lib/dom.js";
import { compact } from "../lib/format.js";

/**
 * A reading has no value when there was nothing to measure.
 * @typedef {{ ageSeconds: number, value: number | null }} Reading
 * @typedef {{ label: string, unit?: string, readings: Reading[] }} Series
 */

/** The time axis grows through these, so that a new plot is not all blank. */
const SPANS_SECONDS = [30, 60, 120, 300];
export const MAX_SPAN_SECONDS = Math.max(...SPANS_SECONDS);

/** Readings further apart than this are not joined: nobody was measuring between them. */
const MAX_GAP_SECONDS = 5;

const SIZE = 100;

/**
 * @param {string} title
 * @param {Series[]} series one or two, oldest reading first
 */
export function plot(title, series) {
  const readings = series.flatMap((each) => each.readings);
  const top = roundUp(Math.max(...readings.map((reading) => reading.value ?? 0)));
  const span =
    SPANS_SECONDS.find((seconds) => seconds >= readings[0].ageSeconds) ?? MAX_SPAN_SECONDS;
  const drawing = svg(
    "svg",
    { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", "aria-hidden": "true" },
    svg("path.grid", { d: [0, SIZE / 2, SIZE].map((y) => `M0 ${y}H${SIZE}`).join("") }),
    series
      .map((each, i) =>
        svg(
          `g.series-${i}`,
          runs(each.readings).map((run) => line(run, span, top)),
        ),
      )
      .toReversed(),
  );
  return h(
    "section.card.plot",
    { "aria-label": title },
    h("h2", title),
    h("div.legend", series.map(latest)),
    h(
      "div.axes",
      h(
        "div.y",
        [top, top / 2, 0].map((tick) => h("span", compact(tick))),
      ),
      drawing,
      h("div.x", h("span", `${span} s ago`), h("span", "now")),
    ),
  );
}

/**
 * @param {Series} series
 * @param {number} index
 */
function latest({ label, unit, readings }, index) {
  const value = readings.at(-1)?.value ?? null;
  const figure = value === null ? "–" : [compact(value), h("small", unit)];
  return h(`div.series-${index}`, h("strong", figure), h("span", label));
}

/**
 * Returns a round number that is at least n, and whose half is whole.
 * @param {number} n
 */
function roundUp(n) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(n, 1)));
  return Math.max(Math.ceil(n / magnitude / 2), 1) * 2 * magnitude;
}

/**
 * Splits readings where there is a gap.
 * @param {Reading[]} readings
 */
function runs(readings) {
  /** @type {Reading[][]} */
  const found = [];
  readings.forEach((reading, i) => {
    if (reading.value === null) return;
    const before = readings[i - 1];
    const joined =
      before && before.value !== null && before.ageSeconds - reading.ageSeconds <= MAX_GAP_SECONDS;
    if (joined) found[found.length - 1].push(reading);
    else found.push([reading]);
  });
  return found;
}

/**
 * @param {Reading[]} run
 * @param {number} span
 * @param {number} top
 */
function line(run, span, top) {
  const points = run.map(({ ageSeconds, value }) => [
    SIZE * (1 - ageSeconds / span),
    SIZE * (1 - (value ?? 0) / top),
  ]);
  // The last step has no length, and makes a lone reading show as a dot.
  const d = `M${points.map((point) => point.join(" ")).join("L")}h0`;
  return [svg("path.area", { d: `${d}V${SIZE}H${points[0][0]}Z` }), svg("path.line", { d })];
}
