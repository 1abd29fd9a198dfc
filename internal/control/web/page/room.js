// @ts-check
// Draws view.json once a second. The wording and the judgement of what is good or
// bad come from Go's package view, whose types these mirror.
import { byId, html, show } from "./dom.js";
import { spectrum, trend, trendS } from "./plots.js";

/** @typedef {{label: string, text: string, detail: string, tone: string, value: number, limit?: number}} Figure */
/** @typedef {{severity: string, message: string, action: string}} Alarm */
/** @typedef {{name: string, rate: string, saved: string, drop_rate: string, dropped: string}} Stream */
/** @typedef {{name: string, state: string, detail: string}} Cell */
/** @typedef {{name: string, summary: string, racks: Array<{number: number, nodes: Cell[]}>}} Role */
/**
 * @typedef {object} View
 * @property {string} headline
 * @property {string} tone
 * @property {string} run
 * @property {string} menu
 * @property {string} leader
 * @property {Alarm[]} [alarms]
 * @property {Figure[]} flow
 * @property {Figure[]} health
 * @property {Stream[]} [streams]
 * @property {Role[]} [roles]
 * @property {import("./plots.js").Bin[]} [masses]
 */
/** @typedef {{view: View|null, age_s: number, stale_s: number}} Reply */

const crowdedAbove = 200;

/** @type {{view: View, atS: number, staleS: number} | null} */
let last = null;
let reachable = true;
/** @type {Map<string, import("./plots.js").Point[]>} */
const history = new Map();

/** @returns {number} Wall time, which unlike performance.now goes on while a laptop sleeps. */
const nowS = () => Date.now() / 1000;

/** @returns {Promise<void>} */
async function poll() {
  try {
    const response = await fetch("view.json", { signal: AbortSignal.timeout(4000) });
    /** @type {Reply} */
    const reply = await response.json();
    reachable = true;
    if (reply.view) {
      const atS = nowS() - reply.age_s;
      if (!last || Math.abs(atS - last.atS) > 0.5) draw(reply.view, atS);
      last = { view: reply.view, atS, staleS: reply.stale_s };
    }
  } catch {
    reachable = false;
  }
  drawBanner();
  setTimeout(poll, 1000);
}

/**
 * Runs on a timer of its own, so that the page goes stale even if a request hangs.
 * @returns {void}
 */
function drawBanner() {
  const ageS = last ? nowS() - last.atS : Infinity;
  const live = last && ageS < last.staleS ? last.view : null;
  const headline = live?.headline ?? (last ? `Stale: these figures are ${Math.round(ageS)} s old` : "No status yet");
  const why = reachable
    ? "No control leader answers. The beam goes on without one; bring back the control nodes that are down."
    : "This control node does not answer. Try the page of another.";
  document.body.classList.toggle("stale", !live);
  document.title = `${headline} · Kestrel`;
  byId("banner").className = live?.tone ?? "idle";
  show(byId("headline"), [headline]);
  show(byId("age"), [live ? `Kestrel control room, live from ${live.leader}` : why]);
}

/**
 * @param {View} view
 * @param {number} atS
 * @returns {void}
 */
function draw({ run, menu, flow, health, alarms = [], streams = [], roles = [], masses = [] }, atS) {
  show(byId("run"), [run]);
  show(byId("menu"), [menu]);
  show(byId("alarms"), alarms.map((a) => html("li", a.severity, html("b", "", a.severity), a.message, html("p", "", a.action))));
  show(byId("health"), health.map((f) => figure(f, atS)));
  show(byId("flow"), flow.map((f) => figure(f, atS)));
  show(byId("streams"), streams.map((s) => html("tr", "", ...[s.name, s.rate, s.saved, s.drop_rate, s.dropped].map((text) => html("td", "", text)))));
  show(byId("masses"), spectrum(masses));
  const pairs = masses.reduce((sum, bin) => sum + bin.count, 0);
  show(byId("pairs"), [`${pairs.toLocaleString("en")} pairs in saved events, since each farm node started`]);
  const cells = roles.flatMap((role) => role.racks.flatMap((rack) => rack.nodes));
  byId("nodes").classList.toggle("crowded", cells.length > crowdedAbove);
  show(byId("nodes"), roles.map(roleMap));
}

/**
 * @param {Figure} f
 * @param {number} atS
 * @returns {HTMLElement}
 */
function figure(f, atS) {
  const points = [...(history.get(f.label) ?? []).filter((p) => p.atS > atS - trendS), { atS, value: f.value }];
  history.set(f.label, points);
  return html("div", `figure ${f.tone}`, html("h3", "", f.label), html("strong", "", f.text), html("p", "", f.detail), trend(points, f.limit ?? 0));
}

/**
 * @param {Role} role
 * @returns {HTMLElement}
 */
function roleMap(role) {
  const racks = role.racks.map((rack) => html("div", "rack", html("span", "", String(rack.number)), ...rack.nodes.map(cell)));
  return html("div", "", html("h3", "", html("b", "", role.name), role.summary), html("div", "racks", ...racks));
}

/**
 * @param {Cell} node
 * @returns {HTMLElement}
 */
function cell(node) {
  const element = html("i", `node ${node.state}`);
  element.title = `${node.name} is ${node.state}: ${node.detail}`;
  return element;
}

void poll();
setInterval(drawBanner, 1000);
