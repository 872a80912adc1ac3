// A frame's variables. What is inside one is read when it is opened.

import { call } from "./api.js";
import { el, fill, inferredMark, loading, note } from "./dom.js";

/** @param {Scope} scope */
export function variables(scope) {
  const expr = el("input", { id: "expression", placeholder: "Go expression", ariaLabel: "Go expression", required: true, spellcheck: false });
  const result = el("div", { id: "result" });
  const form = el("form", "row", expr, el("button", "", "Evaluate"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const asked = expr.value; // the box may have another by the time of the answer
    fill(result, loading(async () => [item(scope, { ...(await call("eval", { ...scope, expr: asked })), name: asked })]));
  };
  const list = loading(async () => {
    const all = (await call("locals", scope)).variables ?? [];
    return all.length > 0 ? all.map((variable) => item(scope, variable)) : [note("None here.")];
  });
  return el("div", { id: "variables" }, list, form, result);
}

/**
 * @param {Scope} scope
 * @param {Variable} variable
 * @returns {HTMLElement}
 */
function item(scope, variable) {
  const { name, type, value, unavailable, inferred, nested } = variable;
  const line = [el("b", { title: type }, name), el("span", "faint", " = "), el("span", unavailable ? "faint" : "", value)];
  if (inferred) {
    line.push(inferredMark());
  }
  if (!nested) {
    return el("div", "variable", ...line);
  }
  const details = el("details", "variable", el("summary", "", ...line));
  details.addEventListener("toggle", () => details.append(children(scope, variable, 0)), { once: true });
  return details;
}

/**
 * @param {Scope} scope
 * @param {Variable} variable
 * @param {number} start
 * @returns {HTMLElement}
 */
function children(scope, variable, start) {
  return loading(async () => {
    const { expr, indexed, len = 0 } = variable;
    const page = (expr ? await call("eval", { ...scope, expr, start }) : variable).children ?? [];
    const end = start + page.length;
    if (!expr && (page.length === 0 || (indexed && end < len))) {
      return [...page.map((child) => item(scope, child)), note("No expression names this value, so no more of it can be read.")];
    }
    if (page.length === 0) {
      return [note("No more of it was recorded.")];
    }
    const more = el("button", "", `${(len - end).toLocaleString("en")} more`);
    more.onclick = () => more.replaceWith(children(scope, variable, end));
    return [...page.map((child) => item(scope, child)), Boolean(expr && indexed) && end < len && more];
  });
}
