// @ts-check
import { svg } from "./dom.js";

/** @typedef {{low: number, high: number, count: number}} Bin masses in MeV */
/** @typedef {{atS: number, value: number}} Point */

/** How much history a trend shows. */
export const trendS = 120;
/** A longer wait between points is drawn as a gap. */
const gapS = 5;

/**
 * Draws the points of the last two minutes, from zero up to limit or their peak.
 * @param {Point[]} points
 * @param {number} limit
 * @returns {SVGElement}
 */
export function trend(points, limit) {
  const top = Math.max(limit, ...points.map((p) => p.value)) || 1;
  const startS = (points.at(-1)?.atS ?? 0) - trendS;
  const steps = points.map((p, i) => {
    const joined = i > 0 && p.atS - points[i - 1].atS < gapS;
    return `${joined ? "L" : "M"}${(p.atS - startS).toFixed(1)} ${(100 - (100 * p.value) / top).toFixed(1)}`;
  });
  return svg("svg", { viewBox: `0 0 ${trendS} 100`, preserveAspectRatio: "none", "aria-hidden": "true" }, svg("path", { d: steps.join("") }));
}

const frame = { left: 48, right: 750, top: 22, bottom: 212, lowMeV: 1000, highMeV: 200000 };
/** @type {Array<[string, number]>} */
const particles = [["J/ψ", 3097], ["Υ", 9460], ["Z", 91188]];

/**
 * Draws the mass spectrum on logarithmic axes, for a 760 by 250 box.
 * @param {Bin[]} all
 * @returns {SVGElement[]}
 */
export function spectrum(all) {
  const { left, right, top, bottom, lowMeV, highMeV } = frame;
  const bins = all.filter((b) => b.low >= lowMeV && b.high <= highMeV);
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(1, ...bins.map((b) => b.count)))));
  /** @type {(mev: number) => number} */
  const x = (mev) => left + ((right - left) * Math.log(mev / lowMeV)) / Math.log(highMeV / lowMeV);
  /** @type {(count: number) => number} The floor is below 1, so that a single pair shows. */
  const y = (count) => bottom - ((bottom - top) * (Math.log10(count) + 0.3)) / (decades + 0.3);

  const parts = [svg("line", { x1: left, x2: right, y1: bottom, y2: bottom })];
  for (let power = 0; power <= decades; power++) {
    const at = y(10 ** power);
    parts.push(svg("line", { x1: left, x2: right, y1: at, y2: at }));
    parts.push(svg("text", { class: "count", x: left - 6, y: at + 4 }, (10 ** power).toLocaleString("en", { notation: "compact" })));
  }
  for (const gev of [1, 2, 5, 10, 20, 50, 100]) parts.push(svg("text", { x: x(1000 * gev), y: bottom + 16 }, String(gev)));
  parts.push(svg("text", { x: (left + right) / 2, y: bottom + 34 }, "mass, GeV"));
  for (const [name, mev] of particles) {
    parts.push(svg("line", { x1: x(mev), x2: x(mev), y1: top - 4, y2: bottom }));
    parts.push(svg("text", { class: "particle", x: x(mev), y: top - 9 }, name));
  }
  for (const b of bins) {
    const label = svg("title", {}, `${b.count} from ${b.low / 1000} to ${b.high / 1000} GeV`);
    parts.push(svg("rect", { x: x(b.low), width: x(b.high) - x(b.low), y: y(b.count), height: bottom - y(b.count) }, label));
  }
  return parts;
}
