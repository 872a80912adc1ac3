// Parts that several views have.

import { address, link } from "./address.js";
import { isPassing } from "./api.js";
import { el } from "./dom.js";
import { redraw } from "./readings.js";

/**
 * @param {Content} title
 * @param {Content} tools beside the title
 * @param {Content[]} children
 */
export const panel = (title, tools, ...children) =>
  el("section", "panel", el("div", "title", el("h2", "", title), el("div", "tools", tools)), el("div", "content", ...children));

/** @param {Content[]} text */
export const note = (...text) => el("p", "faint", ...text);

/** @param {unknown} error */
export const failure = (error) => el("p", { className: "warning", role: "alert" }, error instanceof Error ? error.message : String(error));

/** @param {string} kind of a hit or a breakpoint */
export const kindMark = (kind) => el("span", `kind ${kind}`, kind);

/** It follows a value or a line that lull has worked out from optimised code. */
export const inferredMark = (text = "inferred") => el("span", { className: "warning", title: "Worked out from optimised code, so in rare cases it is wrong" }, ` (${text})`);

const bases = {
  earlier: "This is as the snapshot has it, and other goroutines may have changed it since",
  predicted: "The real request may have had another value",
  "what-if": "This follows from your change",
};

/** It follows a value of a private step that is not known to have happened. @param {Basis} [basis] */
export const basisMark = (basis) => basis && basis !== "happened" && el("span", { className: "warning", title: bases[basis] }, ` (${basis})`);

/** The folds that the user has opened, which stay so when Back returns to them. @type {Set<string>} */
const openFolds = new Set();

/**
 * Describes a line that opens to show more.
 * @param {string} key names it on the whole page
 * @param {Content} summary
 * @param {() => Content} draw
 */
export function fold(key, summary, draw) {
  /** @param {Event} event */
  const ontoggle = ({ target }) => {
    openFolds[/** @type {HTMLDetailsElement} */ (target).open ? "add" : "delete"](key);
    redraw();
  };
  return el("details", { key, open: openFolds.has(key), ontoggle }, el("summary", "", summary), openFolds.has(key) && draw());
}

/** @param {string[]} heading @param {Content[]} rows */
export const table = (heading, rows) => el("table", "", el("thead", "", el("tr", "", heading.map((text) => el("th", "", text)))), el("tbody", "", rows));

/** @param {string | number} key @param {Content[]} cells */
export const row = (key, ...cells) => el("tr", { key }, cells.map((cell) => el("td", "", cell)));

/**
 * Shows a reading. Stale data is dimmed, and stays through an error that may pass.
 * @template Data
 * @param {Reading<Data>} reading
 * @param {(data: Data) => Content} draw
 */
export const show = ({ data, error, isStale }, draw) => el("div", { className: "reading", ariaBusy: String(isStale && data !== undefined && (!error || isPassing(error))) },
  error && failure(error),
  data === undefined ? !error && el("p", "faint loading", "Loading…") : (!error || isPassing(error)) && [draw(data)]);

/** Returns a box that filters a list as the user types. Its text lasts as long as the page. */
export function filterBox() {
  const box = {
    text: "",
    /** @param {string} label */
    draw: (label, placeholder = "Filter") => el("input", { type: "search", placeholder, ariaLabel: label, value: box.text, spellcheck: false, oninput }),
  };
  /** @param {Event} event */
  function oninput(event) {
    box.text = /** @type {HTMLInputElement} */ (event.target).value;
    redraw();
  }
  return box;
}

/**
 * Describes a form, whose fields go to a function by their names.
 * @param {Properties<HTMLFormElement>} properties
 * @param {(fields: Record<string, string>, form: HTMLFormElement) => void} submit
 * @param {Content[]} children
 */
export function form(properties, submit, ...children) {
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const element = /** @type {HTMLFormElement} */ (event.target);
    submit(Object.fromEntries([...new FormData(element)].map(([name, value]) => [name, String(value).trim()])), element);
    redraw();
  };
  return el("form", { ...properties, onsubmit }, ...children);
}

/**
 * Describes a form whose fields are a filter in the address. It shows what is applied, and says so while the user has typed anything else.
 * @param {string} view
 * @param {Content[]} children
 */
export function filterForm(view, ...children) {
  /** @param {HTMLFormElement} element */
  const showApplied = (element) => {
    const { query } = address();
    for (const field of element.querySelectorAll("input, select")) {
      if (field instanceof HTMLInputElement && field.type === "checkbox") {
        field.checked = Boolean(query[field.name]);
      } else if (field instanceof HTMLInputElement) {
        field.value = query[field.name] ?? "";
      } else if (field instanceof HTMLSelectElement) {
        field.value = query[field.name] ?? field.options[0].value;
      }
    }
    element.classList.remove("edited");
  };
  /** @param {Event} event */
  const oninput = (event) => /** @type {Element} */ (event.currentTarget).classList.add("edited");
  /** A link to the same address causes no drawing. @param {MouseEvent} event */
  const onclick = (event) => {
    if (event.target instanceof HTMLAnchorElement) {
      showApplied(/** @type {HTMLFormElement} */ (event.currentTarget));
    }
  };
  /** @param {Record<string, string>} fields @param {HTMLFormElement} element */
  const submit = (fields, element) => {
    location.assign(link(view, "", fields));
    showApplied(element);
  };
  return form({ id: "filter", className: "fields", oninput, onclick, effect: { on: location.hash, run: showApplied } }, submit,
    ...children, el("span", "warning unapplied", "Not applied yet: press Enter."));
}

/**
 * Describes the options of a filter. One that only the address has is added, since it is applied too.
 * @param {[string, string][]} options their values and texts
 * @param {string} applied
 */
export const filterOptions = (options, applied, text = applied) =>
  [...options, ...(options.some(([value]) => value === applied) ? [] : [[applied, text]])].map(([value, label]) => el("option", { value }, label));

/** @type {Map<string, {question: string, rows: any}>} */
const steadied = new Map();

/**
 * Returns the rows that a list had when the pointer or the keyboard came to it. Rows that moved would have a click pick another one.
 * @template Rows
 * @param {string} id of the list's element
 * @param {string} question whose change is the user's own doing
 * @param {Rows} rows
 * @returns {Rows}
 */
export function steady(id, question, rows) {
  const last = steadied.get(id);
  if (last?.question === question && document.querySelector(`#${id} tbody:hover, #${id} tbody :focus-visible`)) {
    return last.rows;
  }
  steadied.set(id, { question, rows });
  return rows;
}

/**
 * Scrolls a box, and not the page, so that an element in it is in the middle, unless that is in sight already.
 * @param {HTMLElement} box
 * @param {string} selector
 */
export function reveal(box, selector) {
  const [outer, inner] = [box.getBoundingClientRect(), box.querySelector(selector)?.getBoundingClientRect()];
  if (inner && (inner.top < outer.top || inner.bottom + inner.height > outer.bottom)) {
    box.scrollTop += inner.top - outer.top - (outer.height - inner.height) / 2;
  }
}
