// Lists of hits, and the view that searches all of them.

import { address, here, link, numberIn } from "./address.js";
import { call } from "./api.js";
import { el } from "./dom.js";
import { read, redraw } from "./readings.js";
import { session } from "./session.js";
import { clockTime, count, failureAt, position } from "./text.js";
import { filterForm, filterOptions, inferredMark, kindMark, note, panel, row, show, steady, table } from "./widgets.js";

const pageSize = 50;
const everyMs = 500;
const kinds = ["snapshot", "capture", "log", "stop", "undecided"];

/** @typedef {{rows: (Hit & {index: number})[], next: Cursor, older?: number, notes: string[]}} Found */

/**
 * Reads the newest hits that pass a filter. One call searches only a part of the list, so this goes on until it has enough.
 * After that it asks only for what is new.
 * @param {HitFilter} filter
 * @param {number} size
 */
export function readHits(filter, size) {
  /** @param {Found} found */
  const isSearching = (found) => Boolean(found.older) && found.rows.length < size;
  /** @param {AbortSignal} signal @param {Found | undefined} last @returns {Promise<Found>} */
  async function load(signal, last) {
    const goesOn = last && isSearching(last);
    const range = goesOn ? { before: last.older, latest: size - last.rows.length } : { after: last?.next, latest: size };
    const page = await call("hits", { ...filter, ...range, back: true, undecided: true }, signal);
    const rows = (page.hits ?? []).map((hit, i) => ({ ...hit, index: page.indexes?.[i] ?? 0 }));
    const found = { rows, next: page.next, older: page.older, notes: [page.incomplete ?? [], page.notes ?? []].flat() };
    if (goesOn) {
      return { ...found, rows: [...last.rows, ...rows], next: last.next };
    }
    if (!last || page.older || page.restarted) {
      return found;
    }
    const all = [...rows, ...last.rows];
    return { ...found, rows: all.slice(0, size), older: all.length > size ? all[size - 1].index : last.older };
  }
  return read(`hits ${size} ${JSON.stringify(filter)}`, "", load, { againMs: (found) => (isSearching(found) ? 0 : filter.before ? undefined : everyMs) });
}

/** The list as it was when the user opened one of its hits. The history's entry has its number. @type {{entry: number, found: Found, scrolled: number, opened: string} | undefined} */
let left;

/** Returns that, if Back has come to it. */
const returnedTo = () => (left && history.state?.list === left.entry ? left : undefined);

/** @param {MouseEvent} event @param {Found | undefined} found */
function noteLeaving(event, found) {
  const opened = /** @type {Element} */ (event.target).closest("a")?.getAttribute("href");
  if (found && opened && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    left = { entry: performance.now(), found, scrolled: scrollY, opened };
    history.replaceState({ list: left.entry }, "");
  }
}

/** @param {HTMLElement} list */
function returnToPlace(list) {
  const kept = returnedTo();
  if (kept) {
    scrollTo(0, kept.scrolled);
    [...list.querySelectorAll("a")].find((a) => a.getAttribute("href") === kept.opened)?.focus({ preventScroll: true });
  }
}

function showNewest() {
  left = undefined;
  redraw();
}

/**
 * @param {HitFilter} filter
 * @param {number} size
 * @param {boolean} isNarrow leaves out the columns that a side panel has no room for
 */
export function hitList(filter, size, isNarrow = false) {
  const reading = readHits(filter, size);
  const kept = size === pageSize ? returnedTo() : undefined;
  const found = kept?.found ?? steady("hits", JSON.stringify([filter, Boolean(reading.data)]), reading.data);
  const none = found?.older ? "Searching older hits…" : Object.values(filter).some(Boolean) && !isNarrow ? "No hits match." : "No hits yet.";
  return {
    older: found && found.rows.length === size && found.older,
    remark: reading.data && found?.rows[0]?.id !== reading.data.rows[0]?.id &&
      (kept ? el("button", { className: "small", onclick: showNewest }, "Show newer hits") : el("span", "faint", "newer ones wait while you pick")),
    list: el("div", { id: "hits", onclick: (event) => noteLeaving(event, size === pageSize ? found : undefined), effect: { on: kept, run: returnToPlace } }, show({ ...reading, data: found }, ({ rows, notes }) => [
      rows.length === 0 ? note(none) : isNarrow ? table([], rows.map(narrowRow)) : table(["Fleet time", "Kind", "Process", "Where", "Owner"], rows.map(wideRow)),
      notes.map((text) => el("p", "warning", `Note: ${text}.`)),
    ])),
  };
}

/** @param {Hit} hit */
const place = (hit, text = failureAt(hit) ?? position(hit)) => (hit.kind === "log" ? text : el("a", { href: link("hit", hit.id) }, text)); // a logpoint has no stack to open

/** @param {Hit} hit */
const remarks = (hit) => [
  hit.message && el("code", "aside", hit.message, hit.inferred && inferredMark()),
  hit.error && el("code", "aside", hit.error),
  (hit.passes ?? 0) > 1 && el("span", "aside warning", `${count(hit.passes ?? 0, "pass")} up to ${clockTime(hit.until ?? hit.time)}:`),
  [hit.note, hit.warning].map((text) => text && el("span", "aside warning", text)),
];

/** @param {Hit} hit */
const time = (hit) => el("time", { dateTime: hit.time, title: hit.time }, clockTime(hit.time));

/** @param {Hit} hit */
const wideRow = (hit) => row(hit.id, time(hit), kindMark(hit.kind), hit.process, el("div", "wraps", place(hit), remarks(hit)), hit.owner);

/** @param {Hit} hit */
const narrowRow = (hit) => row(hit.id, kindMark(hit.kind), el("div", "wraps", place(hit), el("span", "aside faint", time(hit), ` in ${hit.process}`), remarks(hit)));

export function hitsView() {
  const { query } = address();
  const { owner, group, process, trace, kind } = query;
  const before = numberIn("before");
  const { list, remark, older } = hitList({ breakpoint: numberIn("breakpoint"), owner, group, process, trace, kind, before }, pageSize);
  /** @param {string} name @param {string} label @param {Properties<HTMLInputElement>} more */
  const field = (name, label, more = {}) => el("label", "field", label, el("input", { name, value: query[name] ?? "", spellcheck: false, ...more }));
  /** @param {Event} event */
  const onchange = (event) => /** @type {HTMLSelectElement} */ (event.target).form?.requestSubmit();
  return [
    filterForm("hits",
      el("label", "field", "Kind", el("select", { name: "kind", value: kind ?? "", onchange }, filterOptions([["", "any"], ...kinds.map((name) => /** @type {[string, string]} */ ([name, name]))], kind ?? ""))),
      field("breakpoint", "Breakpoint", { type: "number", min: "1" }), field("owner", "Owner"), field("group", "Group"), field("process", "Process"), field("trace", "Trace"),
      el("div", "row",
        el("button", "primary", "Filter"),
        el("a", { className: "button", href: here({ owner: session.user?.name, before: "" }) }, "Only mine"),
        el("a", { className: "button", href: link("hits") }, "All"))),
    panel(before ? "Older hits" : "Hits", [remark,
      before > 0 && el("a", { href: here({ before: "" }) }, "← Newest"),
      older ? el("a", { href: here({ before: older }) }, "Older →") : null], list),
  ];
}
