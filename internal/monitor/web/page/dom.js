// @ts-check
// Everything on the page is built here, and strings only ever become text nodes.

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node|string)} children
 * @returns {HTMLElement}
 */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string|number>} attributes
 * @param {...(Node|string)} children
 * @returns {SVGElement}
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Sets the parts of a text that stand between backticks as code.
 * @param {string} text
 * @returns {Array<Node|string>}
 */
export const withCode = (text) => text.split(/`([^`]+)`/).map((part, i) => (i % 2 ? html("code", "", part) : part));

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLInputElement | HTMLSelectElement}
 */
export const field = (id) => /** @type {HTMLInputElement | HTMLSelectElement} */ (byId(id));

/**
 * @param {Node | string | undefined} node
 * @returns {string | undefined}
 */
const keyOf = (node) => (node instanceof HTMLElement ? node.dataset.key : undefined);

/**
 * Makes parent's children look like the given ones, keeping the nodes that it can, so that a tooltip or a selection
 * survives each refresh. A child with a data-key only ever takes the place of the one with that key, so the focus stays with its subject.
 * @param {Node} parent
 * @param {Array<Node|string>} children
 * @returns {void}
 */
export function show(parent, children) {
  const focused = document.activeElement;
  const keyed = new Map([...parent.childNodes].filter(keyOf).map((node) => [keyOf(node), node]));
  children.forEach((child, i) => {
    const wanted = typeof child === "string" ? document.createTextNode(child) : child;
    const there = parent.childNodes[i] ?? null;
    const have = keyOf(wanted) ? keyed.get(keyOf(wanted)) : there;
    if (!have || have !== there) parent.insertBefore(have ?? wanted, there);
    if (have instanceof Element && wanted instanceof Element && have.tagName === wanted.tagName) update(have, wanted);
    else if (have && !have.isEqualNode(wanted)) have.replaceWith(wanted);
  });
  for (const extra of [...parent.childNodes].slice(children.length)) extra.remove();
  if (keyed.size && focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true }); // moving a node blurs it
}

/**
 * @param {Element} have
 * @param {Element} wanted
 * @returns {void}
 */
function update(have, wanted) {
  for (const name of have.getAttributeNames()) if (!wanted.hasAttribute(name)) have.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (have.getAttribute(name) !== value) have.setAttribute(name, value);
  show(have, [...wanted.childNodes]);
}
