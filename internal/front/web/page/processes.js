// Whole processes, of a snapshot or of the paused fleet: their goroutines and their globals.

import { here } from "./address.js";
import { el } from "./dom.js";
import { askAt, redraw } from "./readings.js";
import { byName, count, duration, functionOf, isOwn, matches, position, shortFunction } from "./text.js";
import { expressions, valueOf } from "./variables.js";
import { filterBox, fold, note, panel, show } from "./widgets.js";

const listedStacks = 200;
const listedIDs = 20, mostIDs = 1000;
const listedGlobals = 50;

const filters = { goroutines: filterBox(), globals: filterBox() };
let withLibraries = false;

/** @param {Context} context */
const inProcess = (context) => ({ ...context, slot: `${context.slot} ${context.scope.process}` });

/** @param {Context} context @param {string[]} names @param {Content} content */
const besideProcesses = ({ scope }, names, content) => el("div", "browse",
  panel("Processes", null, el("div", { id: "processes" }, names.toSorted(byName).map((name) =>
    el("a", { key: name, className: "name", href: here({ process: name }), ariaCurrent: name === scope.process ? "page" : null }, name)))),
  content);

/** @param {Context} context @param {string[]} names of the processes */
export function goroutinesTab(context, names) {
  const list = show(askAt(inProcess(context), "goroutines", "goroutines", {}), ({ stacks, errors }) => {
    const found = (stacks ?? []).filter(({ state, frames }) => matches(`${state} ${frames?.map((f) => `${f.function} ${f.file}:${f.line}`)}`, filters.goroutines.text));
    /** @param {GoroutineStack} stack */
    const isLibraries = (stack) => Number(!stack.frames?.some(isOwn));
    return [
      errors?.map((error) => el("p", "warning", error)),
      note(`${count(found.reduce((sum, stack) => sum + stack.count, 0), "goroutine")} with ${count(found.length, "stack")}. Pick a number to read its frames and its callers.`),
      found.sort((a, b) => isLibraries(a) - isLibraries(b)).slice(0, listedStacks).map(goroutineStack),
      found.length > listedStacks && note(`And ${found.length - listedStacks} more stacks. Filter by a function, a file or a state.`),
    ];
  });
  return besideProcesses(context, names, panel(`Goroutines of ${context.scope.process}`, filters.goroutines.draw("Filter goroutines"), el("div", { id: "goroutines" }, list)));
}

/** @param {GoroutineStack} stack */
function goroutineStack({ state, frames, count: total, members: [{ process, ids, goroutines = [] }] }) {
  const waitedMs = Math.max(0, ...goroutines.map((g) => g.waited_ms ?? 0));
  const calls = frames?.filter((frame) => !frame.gap) ?? [];
  const title = calls.find(isOwn) ?? calls.findLast((frame) => frame.function !== "runtime.goexit");
  /** @param {Frame} frame */
  const call = (frame) => [el("code", "", functionOf(frame)), " ", el("span", "faint", position(frame))];
  /** @param {number} id */
  const idLink = (id) => el("a", {
    href: here({ tab: "", frame: "", process, goroutine: id }), ariaLabel: `Goroutine ${id}`, title: goroutines.find((g) => g.id === id)?.operation ?? "",
  }, String(id));
  return el("div", { key: `${process} ${ids[0]}`, className: "goroutine" },
    fold(`stack ${process} ${ids[0]}`,
      [el("b", "", `${total.toLocaleString("en")} × `), title && call(title), " ", el("span", "kind log", state),
        waitedMs >= 1000 && el("span", "faint", ` for ${total > 1 ? "up to " : ""}${duration(waitedMs / 1000)}`)],
      () => calls.map((frame) => el("div", frame.library ? "call faint" : "call", call(frame)))),
    el("div", "ids", ids.slice(0, listedIDs).map(idLink),
      total > listedIDs && fold(`ids ${process} ${ids[0]}`, el("span", "faint", `and ${total - listedIDs} more`), () =>
        el("div", "ids", ids.slice(listedIDs, mostIDs).map(idLink), total > mostIDs && el("span", "faint", "For the rest, run: lull goroutines --json")))));
}

/**
 * Returns the expression for a global, whose package may have any import path.
 * @param {string} name
 */
const expressionOf = (name) => name.replace(/^.*(?=\.[^.]*$)/, (importPath) => JSON.stringify(importPath));

/** @param {Context} context @param {string[]} names of the processes */
export function globalsTab(context, names) {
  const inside = inProcess(context);
  const filter = `(?i)${filters.globals.text.trim().replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")}`;
  const list = show(askAt(inside, "globals", "symbols", { kind: "vars", own: !withLibraries, filter }), ({ names: globals, more = 0 }) => [
    globals.length === 0 && note("No globals match."),
    globals.slice(0, listedGlobals).map((name) => valueOf(inside, shortFunction(name), expressionOf(name))),
    globals.length > listedGlobals && note(`And ${(globals.length + more - listedGlobals).toLocaleString("en")} more. Type a part of the name.`),
  ]);
  const libraries = el("label", "faint", el("input", { type: "checkbox", checked: withLibraries, onchange: () => { withLibraries = !withLibraries; redraw(); } }), " with libraries");
  return besideProcesses(context, names,
    panel(`Globals of ${context.scope.process}`, [libraries, filters.globals.draw("Filter globals")], el("div", { id: "globals" }, list, expressions(inside))));
}
