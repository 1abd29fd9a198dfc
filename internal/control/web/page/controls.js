// @ts-check
// An operator's controls. The server checks the credentials of every request.
import { byId, field, html, show } from "./dom.js";
import { Feed, Refusal, request } from "./feed.js";

/** @typedef {{version: string, label: string, in_force: boolean}} Menu */

/** The run that the page shows as taking beam, or 0. */
let running = 0;

/**
 * @param {string} action
 * @param {object} details
 * @param {string} [question] asked first
 * @returns {Promise<void>}
 */
export async function act(action, details, question) {
  if (question && !confirm(question)) return;
  const outcome = byId("outcome");
  outcome.className = "";
  show(outcome, ["Asking control…"]);
  try {
    show(outcome, [await (await request(`do/${action}`, 20, details)).text()]);
  } catch (error) {
    outcome.className = "critical";
    show(outcome, [error instanceof Refusal ? error.message : "No answer. It may have been done all the same: look before you try again."]);
  }
}

/**
 * @param {boolean} synthetic whether the site has a generator
 * @returns {void}
 */
export function offerControls(synthetic) {
  const [menus, source, board] = [field("menus"), field("source"), field("board")];
  const chosen = () => menus.querySelector(":checked")?.textContent ?? "";
  source.value = synthetic ? "generator" : "boards";
  new Feed(() => "menus.json", 3, drawMenus);
  byId("start").onclick = () =>
    act("start", { token: crypto.randomUUID(), menu: menus.value, boards: source.value === "boards" }, `Start a run from the ${source.value}, with menu ${chosen()}?`);
  byId("stop").onclick = () => act("stop", { run: running }, `Stop run ${running}?`);
  byId("switch").onclick = () => act("switch", { menu: menus.value }, `Switch to menu ${chosen()}?`);
  const number = () => (board.value === "" ? null : Number(board.value));
  byId("mask").onclick = () => act("mask", { board: number() }, `Take board ${board.value} out of the detector?`);
  byId("unmask").onclick = () => act("unmask", { board: number() }, `Put board ${board.value} back?`);
  byId("controls").hidden = false;
}

/** The version in force when the list was last drawn. */
let inForce = "";

/**
 * Keeps the operator's choice, until another menu comes into force.
 * @param {Menu[]} list
 * @returns {void}
 */
function drawMenus(list) {
  const menus = field("menus");
  const now = list.find((m) => m.in_force)?.version ?? "";
  const choice = now === inForce ? menus.value : now;
  inForce = now;
  const options = list.map((m) => new Option(m.label, m.version));
  show(menus, options.length ? options : [new Option("none stored: use kestrel menu put", "")]);
  if (choice) menus.value = choice;
}

/**
 * @param {number | null} run as `running`, or null while the page is stale
 * @returns {void}
 */
export function followRun(run) {
  running = run ?? 0;
  byId("actions").toggleAttribute("disabled", run === null);
  byId("start").toggleAttribute("disabled", running !== 0);
  byId("stop").toggleAttribute("disabled", running === 0);
}

/**
 * @param {string} alarm
 * @returns {HTMLElement}
 */
export function acknowledgeButton(alarm) {
  const button = html("button", "", "Acknowledge");
  button.dataset.alarm = alarm;
  button.ariaLabel = `Acknowledge ${alarm}`;
  return button;
}

byId("alarms").onclick = ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.alarm) void act("acknowledge", { alarm: target.dataset.alarm });
};
