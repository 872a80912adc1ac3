// Building blocks. A string only ever becomes a text node, never markup.

/** @typedef {Node | string | false | null | undefined} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> | string} properties or just the class
 * @param {Content[]} children
 */
export function el(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  fill(element, ...children);
  return element;
}

/**
 * @param {Element} element
 * @param {Content[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren(...children.flatMap((child) => (child ? [child] : [])));
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export const panel = (title, ...children) => el("section", "panel", el("h2", "", title), ...children);

/** @param {string} text */
export const note = (text) => el("p", "faint", text);

/** @param {unknown} error */
export const failure = (error) => el("p", "warning", error instanceof Error ? error.message : String(error));

/**
 * @param {string[]} heading
 * @param {Content[][]} rows
 */
export const table = (heading, rows) =>
  el("table", "",
    el("thead", "", el("tr", "", ...heading.map((text) => el("th", "", text)))),
    el("tbody", "", ...rows.map((row) => el("tr", "", ...row.map((cell) => el("td", "", cell))))));

/**
 * Returns an element that shows what load gives, or else its error.
 * @param {() => Promise<Content[]>} load
 */
export function loading(load) {
  const element = el("div", "loading", note("Loading…"));
  load().catch((error) => [failure(error)]).then((children) => {
    element.className = "";
    fill(element, ...children);
  });
  return element;
}

/**
 * Returns a function that redraws an element, unless its data is unchanged.
 * That keeps the user's selection and focus.
 * @template Data
 * @param {Element} element
 * @param {(data: Data) => Content[]} draw
 */
export function redrawer(element, draw) {
  let drawn = "";
  return (/** @type {Data} */ data) => {
    const text = JSON.stringify(data);
    if (text !== drawn) {
      drawn = text;
      fill(element, ...draw(data));
    }
  };
}

/**
 * Runs work again and again until the signal fires. A hidden tab waits.
 * @param {AbortSignal} signal
 * @param {number} restMs
 * @param {() => Promise<void>} work
 */
export async function repeat(signal, restMs, work) {
  for (let first = true; !signal.aborted; first = false) {
    if (first || !document.hidden) {
      await work();
    }
    await new Promise((resolve) => setTimeout(resolve, restMs));
  }
}

/** It follows a value that lull has worked out from optimised code. */
export const inferredMark = () => el("span", { className: "warning", title: "Worked out from optimised code, so in rare cases it is wrong" }, " (inferred)");
