// @ts-check
// The timeline and the log of the hours before.
import { byId, field, html, show, svg, withCode } from "./dom.js";

/** @typedef {{kind: string, from: number, to: number, title: string, text: string, tone: string, loss?: boolean}} Entry */
/** @typedef {{points: Array<[number, number, number]>, range: string}} Trend */
/** @typedef {{from: number, to: number, step: number, trends: Record<string, Trend>, log: Entry[]}} Past */

/** @type {Array<[string, string]>} */
const lanes = [["run", "Runs"], ["change", "Changes"], ["alarm", "Alarms"]];

/**
 * @param {number} unixS
 * @returns {string}
 */
export const dated = (unixS) =>
  new Date(1000 * unixS).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" }).replace(",", "");

/**
 * @param {Past} past
 * @returns {void}
 */
export function drawHistory(past) {
  const [kind, words] = [field("log-kind").value, field("log-filter").value.trim().toLowerCase()];
  const log = past.log.filter((e) => (!kind || e.kind === kind || (kind === "loss" && e.loss)) && `${e.title} ${e.text}`.toLowerCase().includes(words));
  show(byId("log-count"), [kind || words ? `${log.length.toLocaleString("en")} of ${past.log.length.toLocaleString("en")} entries` : ""]);
  show(byId("period"), [`and trends, from ${dated(past.from)} to ${dated(past.to)}`]);
  show(byId("timeline"), lanes.flatMap(([ofLane, label]) => [html("span", "quiet", label), lane({ ...past, log }, ofLane)]));
  /** @type {(e: Entry) => Array<Node|string>} A change may quote what a user has typed. */
  const textOf = (e) => (e.kind === "change" ? [e.text] : withCode(e.text));
  show(byId("log"), log.map((e) => html("li", e.tone, html("time", "quiet", dated(e.from)), html("b", "", e.title), html("span", "", ...textOf(e)))));
}

/**
 * @param {Past} past
 * @param {string} kind
 * @returns {SVGElement}
 */
function lane({ from, to, log }, kind) {
  const width = 1000;
  const thinnest = 3;
  /** @type {(unixS: number) => number} */
  const x = (unixS) => Math.min(width - thinnest, Math.max(0, (width * (unixS - from)) / (to - from)));
  const tones = ["warning", "critical"];
  const worstOnTop = log.filter((e) => e.kind === kind).sort((a, b) => tones.indexOf(a.tone) - tones.indexOf(b.tone));
  const bars = worstOnTop.map((e) =>
    svg("rect", { class: `${kind} ${e.tone}`, x: x(e.from), width: x(e.to) - x(e.from) + thinnest, height: 1 }, svg("title", {}, `${dated(e.from)} ${e.title}: ${e.text}`)));
  return svg("svg", { viewBox: `0 0 ${width} 1`, preserveAspectRatio: "none" }, ...bars);
}
