// Variables and expressions. What is inside a value is read when it is opened, and stays open through steps and in other hits.

import { el } from "./dom.js";
import { askAt, redraw } from "./readings.js";
import { basisMark, form, inferredMark, note, show } from "./widgets.js";

/** A string of more bytes than this may be cut short in its line. */
const shortString = 64;
const longestLine = 1000;

/**
 * How many pages of children each open value shows, by its path.
 * @type {Map<string, number>}
 */
const opened = new Map();

/** @type {Set<string>} */
const watched = new Set();

/**
 * @param {Context} context
 * @param {string} owner the frame's function
 * @param {Variable[]} returned
 */
export const locals = (context, owner, returned) => show(askAt(context, "locals", "locals", {}), ({ variables }) => [
  returned.map((result) => item(context, owner, { ...result, name: `(returned) ${result.name}` })),
  variables?.length ? variables.map((variable) => item(context, owner, variable)) : note("None here."),
]);

/**
 * Draws the value of an expression.
 * @param {Context} context
 * @param {string} name
 * @param {string} expr
 */
export function valueOf(context, name, expr) {
  const { data, error, isStale } = askAt(context, `= ${expr}`, "eval", { expr });
  const value = data && !error ? data : { type: "", value: error?.message ?? "…", unavailable: true };
  return el("div", { key: expr, className: "reading", ariaBusy: String(isStale && !error) }, item(context, "", { ...value, name }));
}

/**
 * Draws the box for expressions, and each one that has been typed into it.
 * @param {Context} context
 */
export function expressions(context) {
  /** @param {Record<string, string>} fields @param {HTMLFormElement} element */
  const add = ({ expr }, element) => {
    if (expr) {
      watched.delete(expr);
      watched.add(expr);
    }
    element.reset();
    element.scrollIntoView({ block: "center" }); // the result comes below it
  };
  return [
    form({ className: "row" }, add,
      el("input", { id: "expression", name: "expr", placeholder: "Go expression", ariaLabel: "Go expression", required: true, spellcheck: false, autocomplete: "off" }),
      el("button", "", "Evaluate")),
    el("div", { id: "result" }, [...watched].reverse().map((expr) => el("div", { key: expr, className: "watch" }, valueOf(context, expr, expr),
      el("button", { className: "remove", ariaLabel: `Remove ${expr}`, onclick: () => { watched.delete(expr); redraw(); } })))),
  ];
}

/**
 * @param {Context} context
 * @param {string} parent the path of what holds the value
 * @param {Variable} variable
 * @returns {Description}
 */
function item(context, parent, variable) {
  const { name, type, value, unavailable, inferred, basis, nested, expr, len = 0 } = variable;
  const isLongString = !nested && !unavailable && expr && len > shortString;
  const text = isLongString ? value.slice(0, longestLine) : value; // the line ends in an ellipsis long before that
  // The basis comes before a value that may be cut off at the end of its line.
  const [before, after] = nested || isLongString ? [basisMark(basis), null] : [null, basisMark(basis)];
  const line = [el("b", { title: type }, name), before, el("span", "faint", " = "), el("span", unavailable ? "faint" : "", text), inferred && inferredMark(), after];
  if (!nested && !isLongString) {
    return el("div", { key: name, className: "variable" }, line);
  }
  const path = `${parent}\n${name}`;
  /** @param {Event} event */
  const ontoggle = ({ target }) => {
    if (/** @type {HTMLDetailsElement} */ (target).open) {
      opened.set(path, opened.get(path) ?? 1);
    } else {
      opened.delete(path);
    }
    redraw();
  };
  return el("details", { key: path, className: "variable", open: opened.has(path), ontoggle }, el("summary", "", line),
    opened.has(path) && (isLongString
      ? show(askAt(context, `${path} ${expr}`, "eval", { expr }), (whole) => el("pre", { className: "whole", tabIndex: 0 }, whole.value))
      : children(context, path, variable, 0, 1)));
}

/**
 * @param {Context} context
 * @param {string} path
 * @param {Variable} variable
 * @param {number} start the first child's index
 * @param {number} pageNumber from 1
 * @returns {Content}
 */
function children(context, path, variable, start, pageNumber) {
  const { expr, indexed, len = 0 } = variable;
  /** @param {Variable} read */
  const draw = ({ children: page = [], basis }) => {
    const end = start + page.length;
    const items = page.map((child) => item(context, path, { ...child, basis })); // they were judged together
    const hasMore = Boolean(indexed) && end < len;
    if (!expr) {
      return [items, (page.length === 0 || hasMore) && note("No expression names this value, so no more of it can be read.")];
    }
    if (page.length === 0) {
      return note("No more of it was recorded.");
    }
    const onclick = () => { opened.set(path, pageNumber + 1); redraw(); };
    return [items, hasMore && (pageNumber < (opened.get(path) ?? 0)
      ? children(context, path, variable, end, pageNumber + 1)
      : el("button", { className: "small", onclick }, `${(len - end).toLocaleString("en")} more`))];
  };
  return expr ? show(askAt(context, `${path} ${expr} ${start}`, "eval", { expr, start }), draw) : draw(variable);
}
