// @ts-check
import { svg } from "./dom.js";

/** @typedef {{low: number, high: number, count: number}} Bin masses in MeV */

/**
 * Draws the band between a figure's lowest and highest, from zero up to limit or its peak.
 * @param {Array<[number, number, number]>} points time, lowest, highest
 * @param {{from: number, to: number, step: number}} span
 * @param {number} limit
 * @returns {SVGElement}
 */
export function trend(points, { from, to, step }, limit) {
  const top = Math.max(limit, ...points.map(([, , high]) => high)) || 1;
  /** @type {(unixS: number, value: number) => string} */
  const at = (unixS, value) => `${((100 * (Math.min(Math.max(unixS, from), to) - from)) / (to - from)).toFixed(2)} ${(100 - (100 * value) / top).toFixed(1)}`;
  /** @type {Array<typeof points>} A time without a point is left blank. */
  const stretches = [];
  points.forEach((point, i) => (i > 0 && point[0] - points[i - 1][0] <= step ? stretches[stretches.length - 1].push(point) : stretches.push([point])));
  const outlines = stretches.map((stretch) => {
    /** @type {(side: 1 | 2) => string[]} */
    const edge = (side) => stretch.flatMap((p) => [at(p[0], p[side]), at(p[0] + step, p[side])]);
    return `M${[...edge(2), ...edge(1).reverse()].join("L")}Z`;
  });
  return svg("svg", { class: "plot", viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" }, svg("path", { d: outlines.join("") }));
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
