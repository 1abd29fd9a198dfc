// @ts-check
// Draws the control room. The wording and the judgement of what is good or bad
// come from Go's package view, whose types these mirror.
import { acknowledgeButton, followRun, offerControls } from "./controls.js";
import { byId, field, html, show, withCode } from "./dom.js";
import { Feed, Refusal, request } from "./feed.js";
import { dated, drawHistory } from "./history.js";
import { spectrum, trend } from "./plots.js";
import { drawFills, drawLines, drawLoads, drawMaps, drawNodeList, drawStreams, drawTransfers } from "./tables.js";

/** @typedef {{key: string, label: string, text: string, detail: string, tone: string, limit?: number}} Figure */
/** @typedef {{name: string, severity: string, message: string, action: string, since?: string, acknowledged_by?: string}} Alarm */
/** @typedef {{user: string, operator: boolean, synthetic: boolean, pages: Record<string, string>}} Site */
/**
 * @typedef {object} View
 * @property {string} headline
 * @property {string} [detail]
 * @property {string} tone
 * @property {string} run
 * @property {string} [fill]
 * @property {import("./tables.js").Fill[]} [fills]
 * @property {number} running
 * @property {string} [missing]
 * @property {string} menu
 * @property {string} leader
 * @property {Alarm[]} [alarms]
 * @property {Figure[]} flow
 * @property {Figure[]} health
 * @property {import("./tables.js").Load[]} [loads]
 * @property {import("./tables.js").Stream[]} [streams]
 * @property {import("./tables.js").Transfers} [transfers]
 * @property {import("./tables.js").CellMap} boards
 * @property {import("./tables.js").CellMap[]} [roles]
 * @property {import("./plots.js").Bin[]} [masses]
 */

/** @type {Site | null} */
let site = null;
const past = new Feed(() => `past/${field("span").value}.json`, 5, drawHistory);
const lines = new Feed(() => "lines.json", 2, drawLines);
const status = new Feed(() => "view.json", 1, draw);

/** @returns {Promise<void>} */
async function meetSite() {
  try {
    site = /** @type {Site} */ (await (await request("site.json", 4)).json());
    if (site.operator) offerControls(site.synthetic);
  } catch {
    setTimeout(meetSite, 1000);
  }
}

/** @returns {string} */
function whyStale() {
  if (status.failure instanceof Refusal) return status.failure.message;
  if (status.failure) return "The server of this page does not answer.";
  if (!status.view && performance.now() < 5000) return ""; // the page has only just asked
  return "No control leader answers. The beam goes on without one; bring back the control nodes that are down.";
}

/**
 * Also runs on a timer of its own, so that the page goes stale even if a request hangs.
 * @returns {void}
 */
function drawBanner() {
  const live = status.current;
  const old = status.view ? `Stale: these figures are ${Math.round(status.ageS)} s old` : "No status yet";
  const headline = live?.headline ?? (status.failure instanceof Refusal ? "Access is refused" : old);
  document.body.classList.toggle("stale", !live);
  byId("line-table").classList.toggle("old", lines.view !== null && !lines.current);
  document.title = `${headline} · Kestrel`;
  byId("banner").className = live?.tone ?? "idle";
  show(byId("headline"), [headline]);
  show(byId("detail"), withCode(live ? (live.detail ?? "") : whyStale()));
  show(byId("announce"), [headline.split(/[:,;]/)[0]]); // a screen reader is spared the changing figures
  const others = Object.entries(site?.pages ?? {}).filter(([, url]) => !live && new URL(url).origin !== location.origin);
  show(byId("others"), others.map(([name, url]) => Object.assign(html("a", "", `Try ${name}`), { href: url })));
  followRun(live);
}

/**
 * @param {View} view
 * @returns {void}
 */
function draw({ run, menu, leader, flow, health, boards, transfers, fill = "", fills = [], alarms = [], loads = [], streams = [], roles = [], masses = [] }) {
  drawBanner();
  show(byId("fill"), [fill]);
  show(byId("run"), [run]);
  show(byId("menu"), [menu]);
  show(byId("alarms"), alarms.map(alarm));
  show(byId("health"), health.map(figure));
  show(byId("flow"), flow.map(figure));
  drawFills(fills);
  drawLoads(loads);
  drawStreams(streams);
  drawTransfers(transfers);
  drawMaps("boards", [boards]);
  drawMaps("nodes", roles);
  drawNodeList(roles);
  show(byId("masses"), spectrum(masses));
  const pairs = masses.reduce((sum, bin) => sum + bin.count, 0);
  show(byId("pairs"), [`${pairs.toLocaleString("en")} pairs saved since this run began`]);
  const who = site?.operator ? `Your acts are recorded under the name ${site.user}.` : "For the controls, run `kestrel room` with an operator's credentials.";
  show(byId("who"), withCode(`Kestrel control room, live from ${leader}. ${who}`));
}

/**
 * @param {Alarm} a
 * @returns {HTMLElement}
 */
function alarm(a) {
  const since = a.since ? `since ${dated(Date.parse(a.since) / 1000)}` : "";
  const seen = a.acknowledged_by ? `, acknowledged by ${a.acknowledged_by}` : "";
  const words = html("div", "", html("b", "", a.severity), ...withCode(a.message), html("small", "", since + seen), html("p", "", ...withCode(a.action)));
  const item = html("li", `${a.severity}${seen ? " seen" : ""}`, words, site?.operator && !seen ? acknowledgeButton(a.name) : "");
  item.dataset.key = a.name;
  return item;
}

/**
 * @param {Figure} f
 * @returns {HTMLElement}
 */
function figure(f) {
  const course = past.view?.trends[f.key];
  const plot = past.view && course ? trend(course.points, past.view, f.limit ?? 0) : html("div", "plot");
  return html("div", `figure ${f.tone}`, html("h3", "", f.label), html("strong", "", f.text), html("p", "", f.detail), plot, html("p", "range", course?.range ?? ""));
}

byId("span").onchange = () => past.refresh();
byId("log-kind").onchange = byId("log-filter").oninput = () => past.view && drawHistory(past.view);
byId("line-filter").oninput = () => lines.view && drawLines(lines.view);
byId("node-filter").oninput = () => drawNodeList(status.view?.roles ?? []);
void meetSite();
setInterval(drawBanner, 1000);
