// @ts-check
// The panel of live histograms.
import { byId, field, html, show, svg } from "./dom.js";
import { Feed } from "./feed.js";

/** @typedef {{column: string, scale?: number, bins: number, low: number, high: number, uneven?: number[]}} Axis */
/** @typedef {{events: number, cells: number[]}} Counts Each axis has a cell for underflow before its bins, and one for overflow after them. */
/** @typedef {Counts & {spec: {name: string, axes: Axis[], reference?: number}, eligible?: number, reference?: Counts & {run: number}}} Histogram */
/** @typedef {{run: number, histograms: Histogram[], titles: string[], matching: number, kept: number[]}} Found */

const frame = { width: 400, height: 190, left: 46, right: 384, top: 8, bottom: 152 };
// narrowMap is the most bins across with which a map and its reference fit in one column of the panel.
const narrowMap = 150;
const choosers = ["run", "reference", "recent", "find"];

/** @type {(n: number) => string} */
const whole = (n) => n.toLocaleString("en");
/** @type {(n: number) => string} */
const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @type {(values: number[]) => number} Math.max cannot take so many arguments. */
const greatest = (values) => values.reduce((a, b) => Math.max(a, b), 0);
/** @type {(values: number[]) => number} */
const sum = (values) => values.reduce((a, b) => a + b, 0);
/** @type {(axis: Axis) => string} */
const labelOf = (axis) => (axis.scale && axis.scale !== 1 ? `${axis.column} × ${axis.scale}` : axis.column);
/**
 * @param {Axis} axis
 * @param {number} i
 * @returns {string}
 */
function edgeOf(axis, i) {
  const edge = axis.uneven?.[i] ?? (axis.low * (axis.bins - i) + axis.high * i) / axis.bins;
  return Math.abs(edge) < 1e5 ? String(Number(edge.toPrecision(5))) : brief(edge);
}
/** @type {(count: number, most: number) => number} From 0 to 1. On the log scale, a single entry still shows. */
const heightOf = (count, most) => (field("histogram-scale").value === "log" ? Math.max(0, Math.log(2 * count)) / Math.log(2 * most) : count / most);

const feed = new Feed(() => `histograms.json?${new URLSearchParams(choosers.map((key) => [key, field(`histogram-${key}`).value]))}`, 2, draw);

/**
 * @param {Found} found
 * @returns {void}
 */
function draw({ run, histograms, titles, matching, kept }) {
  byId("histogram-panel").hidden = kept.length === 0;
  offerRuns("histogram-run", "newest", kept);
  offerRuns("histogram-reference", "as declared", kept);
  show(byId("histogram-summary"), [`run ${run}, estimates`]);
  show(byId("histograms"), histograms.map((h, i) => figureOf(h, titles[i] ?? "")));
  histograms.forEach((h, i) => {
    const canvases = byId("histograms").children[i]?.querySelectorAll("canvas") ?? [];
    if (h.spec.axes.length === 2) paintMaps(h, [...canvases]);
  });
  const more = matching > histograms.length ? `${whole(matching - histograms.length)} more: type part of a name to find them.` : "";
  show(byId("more-histograms"), [matching ? more : "No histogram has that in its name."]);
}

/**
 * @param {string} id
 * @param {string} usual
 * @param {number[]} runs
 * @returns {void}
 */
function offerRuns(id, usual, runs) {
  const chosen = field(id).value;
  show(byId(id), [new Option(usual, ""), ...runs.toReversed().map((run) => new Option(`run ${run}`, String(run)))]);
  field(id).value = runs.includes(Number(chosen)) ? chosen : "";
}

/**
 * Returns the counts inside the bins, and the reference's too, scaled to as many events.
 * @param {Histogram} h
 * @returns {number[][]}
 */
function seriesOf({ spec, events, cells, reference }) {
  const [x, y] = spec.axes;
  const stride = y ? y.bins + 2 : 1;
  /** @type {(_: number, cell: number) => boolean} */
  const inside = (_, cell) => cell >= stride && cell < stride * (x.bins + 1) && (!y || (cell % stride > 0 && cell % stride <= y.bins));
  const scaled = reference ? [reference.cells.filter(inside).map((count) => (count * (events || reference.events)) / reference.events)] : [];
  return [cells.filter(inside), ...scaled];
}

/**
 * @param {Histogram} h
 * @param {string} title
 * @returns {HTMLElement}
 */
function figureOf(h, title) {
  const series = seriesOf(h);
  const entries = sum(h.cells);
  const outside = entries - sum(series[0]);
  const among = h.eligible && h.eligible > h.events ? ` of ${whole(h.eligible)}` : "";
  const counted = `${whole(entries)} entries in ${whole(h.events)}${among} events${outside ? `, ${whole(outside)} outside the bins` : ""}.`;
  const flat = h.spec.axes.length === 1;
  const wanted = field("histogram-reference").value || h.spec.reference;
  const none = wanted ? `No reference, since control has no counts of it from run ${wanted}.` : "No reference.";
  const compared = h.reference ? `${flat ? "The line" : "The right one"} is run ${h.reference.run}, scaled to as many events.` : none;
  const picture = flat ? outlines(h.spec.axes[0], series, title) : maps(h.spec.axes, series, title);
  const figure = html("figure", !flat && h.spec.axes[0].bins > narrowMap ? "many-bins" : "", html("h3", "", html("b", "", h.spec.name), ` ${title}`), picture, html("figcaption", "quiet", `${counted} ${compared}`));
  figure.dataset.key = h.spec.name;
  return figure;
}

/**
 * Draws a histogram with one axis. Uneven bins are drawn equally wide, without the empty ones at either end.
 * @param {Axis} axis
 * @param {number[][]} series
 * @param {string} title
 * @returns {SVGElement}
 */
function outlines(axis, series, title) {
  const { width, height, left, right, top, bottom } = frame;
  const used = series[0].map((_, bin) => series.some((counts) => counts[bin] > 0));
  const [first, end] = axis.uneven && used.includes(true) ? [used.indexOf(true), used.lastIndexOf(true) + 1] : [0, axis.bins];
  const most = Math.max(1, ...series.map(greatest));
  /** @type {(edge: number) => number} */
  const x = (edge) => Number((left + ((right - left) * (edge - first)) / (end - first)).toFixed(2));
  /** @type {(count: number) => number} */
  const y = (count) => Number((bottom - (bottom - top) * heightOf(count, most)).toFixed(2));
  const paths = series.map((counts, i) => {
    const steps = counts.slice(first, end).map((count, bin) => `V${y(count)}H${x(first + bin + 1)}`);
    return svg("path", { class: i ? "reference" : "live", d: `M${left} ${bottom}${steps.join("")}V${bottom}` });
  });
  const ticks = new Set([0, 1, 2, 3, 4].map((quarter) => first + Math.round((quarter * (end - first)) / 4)));
  const middle = field("histogram-scale").value === "log" ? Math.sqrt(most / 2) : most / 2;
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `Histogram of ${labelOf(axis)} of ${title}` },
    ...[0, middle, most].flatMap((count) => [
      svg("line", { x1: left, x2: right, y1: y(count), y2: y(count) }), svg("text", { class: "count", x: left - 5, y: y(count) + 4 }, brief(count)),
    ]),
    ...[...ticks].map((edge) => svg("text", { x: x(edge), y: bottom + 15 }, edgeOf(axis, edge))),
    svg("text", { x: (left + right) / 2, y: bottom + 32 }, labelOf(axis)), ...paths);
}

/**
 * Makes the canvases of a histogram with two axes. They have a pixel for each bin.
 * @param {Axis[]} axes
 * @param {number[][]} series
 * @param {string} title
 * @returns {HTMLElement}
 */
function maps([x, y], series, title) {
  const canvases = series.map(() => Object.assign(document.createElement("canvas"), { width: x.bins, height: y.bins, role: "img", ariaLabel: `Map of ${title}` }));
  /** @type {(axis: Axis) => string} */
  const range = (axis) => `${labelOf(axis)} from ${edgeOf(axis, 0)} to ${edgeOf(axis, axis.bins)}${axis.uneven ? `, in uneven bins, with ${edgeOf(axis, axis.bins >> 1)} in the middle` : ""}`;
  const key = `Across: ${range(x)}. Up: ${range(y)}. The brightest bin has ${brief(greatest(series.map(greatest)))}. Point at a bin to read it.`;
  return html("div", "", html("div", "canvases", ...canvases), html("p", "quiet", key));
}

/**
 * @param {Histogram} h
 * @param {HTMLCanvasElement[]} canvases
 * @returns {void}
 */
function paintMaps(h, canvases) {
  const [x, y] = h.spec.axes;
  const series = seriesOf(h);
  const most = Math.max(1, ...series.map(greatest));
  series.forEach((counts, i) => {
    const image = new ImageData(x.bins, y.bins);
    counts.forEach((count, bin) => {
      const level = heightOf(count, most);
      const pixel = (y.bins - 1 - (bin % y.bins)) * x.bins + Math.floor(bin / y.bins);
      if (count > 0) image.data.set([25 + 230 * level ** 2, 55 + 190 * level, 120 + 60 * level, 255], 4 * pixel);
    });
    canvases[i]?.getContext("2d")?.putImageData(image, 0, 0);
    if (canvases[i]) canvases[i].onmousemove = (event) => describeBin(event, h.spec.axes, counts);
    // A canvas that is shrunk loses whole rows and columns, such as that of a dead board.
    Object.assign(canvases[i]?.style ?? {}, { minWidth: `${x.bins}px`, minHeight: `${y.bins}px` });
  });
}

/**
 * Gives a map the edges and the count of the bin under the pointer, as its tip.
 * @param {MouseEvent} event
 * @param {Axis[]} axes
 * @param {number[]} counts
 * @returns {void}
 */
function describeBin({ currentTarget, clientX, clientY }, [x, y], counts) {
  const canvas = /** @type {HTMLCanvasElement} */ (currentTarget);
  const { left, bottom, width, height } = canvas.getBoundingClientRect();
  /** @type {(axis: Axis, share: number) => number} */
  const binAt = (axis, share) => Math.max(0, Math.min(axis.bins - 1, Math.floor(share * axis.bins)));
  /** @type {(axis: Axis, bin: number) => string} */
  const edges = (axis, bin) => `${labelOf(axis)} ${edgeOf(axis, bin)} to ${edgeOf(axis, bin + 1)}`;
  const [across, up] = [binAt(x, (clientX - left) / width), binAt(y, (bottom - clientY) / height)];
  canvas.title = `${edges(x, across)}, ${edges(y, up)}: ${whole(Math.round(counts[across * y.bins + up]))}`;
}

for (const key of choosers) byId(`histogram-${key}`).oninput = () => feed.refresh();
byId("histogram-scale").oninput = () => feed.view && draw(feed.view);
setInterval(() => byId("histograms").classList.toggle("old", !feed.current), 1000);
