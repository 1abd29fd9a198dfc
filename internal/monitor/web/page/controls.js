// @ts-check
// An operator's controls. The server checks the credentials of every request.
import { byId, field, html, show, withCode } from "./dom.js";
import { Feed, Refusal, request } from "./feed.js";
import { dated } from "./history.js";

/** @typedef {{version: string, label: string, added: number, added_by: string, in_force: boolean}} Menu */

/** The run that the page shows as taking beam, or 0. */
let running = 0;
/** The nodes that are down, and without which a run can start. */
let missing = "";
/** The timer that clears the last action's outcome. */
let clearing = 0;

/**
 * Asks in a dialog of the page's own, since the browser's would stop the figures behind it.
 * @param {string} question
 * @returns {Promise<boolean>}
 */
function confirmed(question) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("confirmation"));
  show(byId("question"), [question]);
  byId("yes").onclick = () => dialog.close("yes");
  byId("no").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

/**
 * @param {string} text
 * @param {string} tone
 * @param {number} forS how long it stays, so that it is not taken for the outcome of something later
 * @returns {void}
 */
function tell(text, tone, forS) {
  const outcome = byId("outcome");
  outcome.className = tone;
  show(outcome, withCode(text));
  clearTimeout(clearing);
  clearing = setTimeout(() => show(outcome, []), 1000 * forS);
}

/**
 * @param {string} action
 * @param {object} details
 * @param {string} [question] asked first
 * @returns {Promise<void>}
 */
export async function act(action, details, question) {
  if (question && !(await confirmed(question))) return;
  tell("Asking control…", "", 60);
  try {
    tell(await (await request(`do/${action}`, 20, details)).text(), "", 10);
  } catch (error) {
    tell(error instanceof Refusal ? error.message : "No answer. It may have been done all the same: look before you try again.", "critical", 60);
  }
}

/**
 * @param {boolean} synthetic whether the site has a generator
 * @returns {void}
 */
export function offerControls(synthetic) {
  const [menus, source, board] = [field("menus"), field("source"), field("board")];
  const chosen = () => menus.querySelector(":checked")?.textContent ?? "";
  // Control refuses real boards a menu that is in force by default. Any other menu that the question names is chosen by the answer.
  let picked = false;
  menus.onchange = () => (picked = true);
  source.value = synthetic ? "generator" : "boards";
  new Feed(() => "menus.json", 3, drawMenus);
  byId("start").onclick = () =>
    act(
      "start",
      { token: crypto.randomUUID(), menu: picked || menus.value !== inForce ? menus.value : "", boards: source.value === "boards", partial: missing !== "" },
      `Start a run from the ${source.value}${missing && `, without ${missing}`}, with menu ${chosen()}?`,
    );
  byId("stop").onclick = () => act("stop", { run: running }, `Stop run ${running}?`);
  byId("next").onclick = () => act("next", { run: running }, `End run ${running} and begin the next, with no beam lost?`);
  byId("switch").onclick = () => act("switch", { menu: menus.value }, `Switch to menu ${chosen()}?`);
  byId("mask").onclick = () => act("mask", { board: board.value }, board.value && `Take boards out of the detector: ${board.value}?`);
  byId("unmask").onclick = () => act("unmask", { board: board.value }, board.value && `Put boards back: ${board.value}?`);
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
  const options = list.map((m) => new Option(`${m.label}, ${dated(m.added)}, from ${m.added_by} (${m.version.slice(0, 12)})`, m.version));
  show(menus, options.length ? options : [new Option("none stored: use kestrel menu switch FILE", "")]);
  if (choice) menus.value = choice;
}

/**
 * @param {{running: number, stopping?: boolean, missing?: string} | null} view null while the page is stale
 * @returns {void}
 */
export function followRun(view) {
  [running, missing] = [view?.running ?? 0, view?.missing ?? ""];
  byId("actions").toggleAttribute("disabled", view === null);
  byId("start").toggleAttribute("disabled", running !== 0);
  byId("stop").toggleAttribute("disabled", running === 0);
  byId("next").toggleAttribute("disabled", running === 0 || view?.stopping === true);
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
