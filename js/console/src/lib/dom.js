// The only way that the console makes elements. A string always becomes text, never markup.

/**
 * @typedef {Node | string | number | false | null | undefined | Child[]} Child
 * @typedef {Record<string, string | number | boolean | undefined | EventListener>} Attributes
 */

/**
 * Makes an element: h("a.brand", { href }, "Shapeshift"). A function is a listener, as in onclick,
 * and an attribute that starts with -- is a CSS variable.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag | `${Tag}.${string}`} selector
 * @param {(Attributes | Child)[]} contents
 */
export function h(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(/** @type {Tag} */ (tag)), classes, contents);
}

/**
 * Like h, for a part of a drawing.
 * @param {string} selector
 * @param {(Attributes | Child)[]} contents
 */
export function svg(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, contents);
}

/**
 * Replaces what an element holds.
 * @param {Element} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren(...nodes(children));
}

/**
 * @template {HTMLElement | SVGElement} E
 * @param {E} element
 * @param {string[]} classes
 * @param {(Attributes | Child)[]} contents
 */
function build(element, classes, contents) {
  element.classList.add(...classes);
  for (const content of contents) {
    if (!isAttributes(content)) element.append(...nodes(content));
    else for (const [name, value] of Object.entries(content)) set(element, name, value);
  }
  return element;
}

/**
 * @param {Attributes | Child} content
 * @returns {content is Attributes}
 */
const isAttributes = (content) => content?.constructor === Object;

/**
 * @param {HTMLElement | SVGElement} element
 * @param {string} name
 * @param {Attributes[string]} value
 */
function set(element, name, value) {
  if (value === undefined || value === false) return;
  if (typeof value === "function") element.addEventListener(name.slice("on".length), value);
  else if (name.startsWith("--")) element.style.setProperty(name, String(value));
  else element.setAttribute(name, value === true ? "" : String(value));
}

/**
 * @param {Child} child
 * @returns {(Node | string)[]}
 */
function nodes(child) {
  if (Array.isArray(child)) return child.flatMap(nodes);
  if (child === false || child === null || child === undefined) return [];
  return [child instanceof Node ? child : String(child)];
}
