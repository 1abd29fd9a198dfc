// @ts-check
// The fills, the loads, the lines, the streams, the transfers, and the maps of boards and nodes.
import { byId, field, html, show, withCode } from "./dom.js";
import { dated } from "./history.js";

/** @typedef {{name: string, state: string, passed: string, usual: string, saved: string}} Line */
/** @typedef {{summary: string, rows: Line[]}} Lines */
/** @typedef {{name: string, rate: string, saved: string, drop_rate: string, dropped: string, unexamined_rate: string, dropping?: boolean}} Stream */
/**
 * @typedef {{name: string, recorded: string, events: string, dead: string, incomplete: string, masked: string,
 *   prescaled: string, unexamined: string, basis: string, tone: string}} Fill
 */
/** @typedef {{label: string, text: string, nodes: string, share: number, tone: string}} Load */
/** @typedef {{summary: string, rows: Array<{name: string, waiting: string, behind: string, state: string, tone: string}>}} Transfers */
/** @typedef {{name: string, state: string, detail?: string, drain_ends?: number}} Cell */
/** @typedef {{name: string, summary: string, groups: Array<{name: string, cells?: Cell[]}>}} CellMap */

/** More rows than this are reached by the filter. */
const mostRows = 100;
const crowdedAbove = 200;
const mostLabels = 100;

/**
 * One of the states that the field suggests finds just the rows in that state, since "hot" is also a part of "photon".
 * @template {{name: string, state: string}} Row
 * @param {Row[]} rows
 * @param {string} filterId
 * @returns {{shown: Row[], more: string}}
 */
function filtered(rows, filterId) {
  const wanted = field(filterId).value.trim().toLowerCase();
  const isState = [.../** @type {HTMLInputElement} */ (field(filterId)).list?.options ?? []].some((option) => option.value === wanted);
  const found = rows.filter((r) => (isState ? r.state === wanted || r.name.toLowerCase() === wanted : `${r.name} ${r.state}`.toLowerCase().includes(wanted)));
  if (found.length === 0 && isState) return { shown: [], more: `None is ${wanted}` };
  if (found.length === 0 && wanted) return { shown: [], more: `Nothing has “${field(filterId).value}” in its name or state` };
  return { shown: found.slice(0, mostRows), more: found.length > mostRows ? `${(found.length - mostRows).toLocaleString("en")} more: find them by name or state` : "" };
}

/**
 * @param {string} className
 * @param {HTMLElement} first
 * @param {string[]} rest
 * @returns {HTMLElement}
 */
const row = (className, first, rest) => html("tr", className, first, ...rest.map((text) => html("td", "", text)));

/**
 * @param {Fill[]} fills
 * @returns {void}
 */
export function drawFills(fills) {
  show(byId("fills"), fills.map((f) => {
    const losses = [f.dead, f.incomplete, f.masked, f.prescaled, f.unexamined].map((text) => html("td", text === "0" ? "" : "warning", text));
    return html("tr", "", html("td", "", f.name), html("td", `share ${f.tone}`, f.recorded), html("td", "", f.events), ...losses, html("td", "off", f.basis));
  }));
}

/**
 * @param {Lines} lines
 * @returns {void}
 */
export function drawLines({ summary, rows }) {
  const { shown, more } = filtered(rows, "line-filter");
  show(byId("line-summary"), [summary]);
  show(byId("lines"), shown.map((l) => row(l.state, html("td", "", l.name, html("b", "", l.state)), [l.passed, l.usual, l.saved])));
  show(byId("more-lines"), [more]);
}

/**
 * @param {Load[]} loads
 * @returns {void}
 */
export function drawLoads(loads) {
  show(byId("loads"), loads.map((l) => {
    const bar = html("progress", "");
    bar.setAttribute("value", String(l.share));
    bar.ariaHidden = "true"; // the text says the same
    return html("li", l.tone, html("span", "", html("b", "", `${l.label} ${l.text}`), html("small", "", l.nodes)), bar);
  }));
}

/**
 * @param {Stream[]} streams
 * @returns {void}
 */
export function drawStreams(streams) {
  show(byId("streams"), streams.map((s) => row(s.dropping ? "dropping" : "", html("td", "", s.name), [s.rate, s.drop_rate, s.unexamined_rate, s.saved, s.dropped])));
}

/**
 * @param {Transfers | undefined} transfers
 * @returns {void}
 */
export function drawTransfers(transfers) {
  show(byId("transfer-summary"), [transfers?.summary ?? ""]);
  show(byId("transfers"), (transfers?.rows ?? []).map((d) =>
    html("tr", d.tone, html("td", "", d.name), html("td", "", d.waiting), html("td", "", d.behind), html("td", "", ...withCode(d.state)))));
}

/**
 * @param {CellMap[]} maps
 * @returns {Cell[]}
 */
const cellsOf = (maps) => maps.flatMap((map) => map.groups.flatMap((group) => group.cells ?? []));

/**
 * @param {string} id
 * @param {CellMap[]} maps
 * @returns {void}
 */
export function drawMaps(id, maps) {
  byId(id).classList.toggle("crowded", cellsOf(maps).length > crowdedAbove);
  show(byId(id), maps.map(({ name, summary, groups }) => {
    /** @type {(group: {name: string}) => HTMLElement[]} */
    const label = (group) => (groups.length > mostLabels ? [] : [html("span", "", group.name.replace(/^\D+/, ""))]);
    const cells = html("div", "groups", ...groups.map((g) => html("div", "group", ...label(g), ...(g.cells ?? []).map(cell))));
    cells.ariaHidden = "true"; // the summary says the same
    return html("div", "", html("h3", "", html("b", "", name), summary), cells);
  }));
}

/**
 * @param {Cell} c
 * @returns {HTMLElement}
 */
function cell(c) {
  const element = html("i", `cell ${c.state}`);
  element.title = c.name + standing(c);
  return element;
}

/**
 * @param {Cell} c
 * @returns {string} the words that follow its name
 */
const standing = ({ state, detail, drain_ends }) => ` is ${state}${drain_ends ? ` until ${dated(drain_ends)}` : ""}${detail ? `: ${detail}` : ""}`;

/**
 * Gives what the cells' tooltips do, to those who have no pointer.
 * @param {CellMap[]} roles
 * @returns {void}
 */
export function drawNodeList(roles) {
  const { shown, more } = filtered(cellsOf(roles), "node-filter");
  const items = shown.map((n) => html("li", "", html("b", "", n.name), standing(n)));
  show(byId("node-list"), [...items, html("li", "quiet", more)]);
}
