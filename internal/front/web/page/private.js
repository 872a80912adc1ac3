// Private steps. The address has the step's id, so a reload, a copied link or another coordinator shows the same place.

import { call, isUnavailable } from "./api.js";
import { el } from "./dom.js";
import { stepButtons } from "./keys.js";
import { readAhead, redraw } from "./readings.js";
import { hasRole } from "./session.js";
import { count } from "./text.js";
import { basisMark, failure, form, panel } from "./widgets.js";

/** It is longer than it takes to elect a leader, or to restart a reader. */
const failoverMs = 15_000;
const retryMs = 200;
/** The buttons are dimmed once a step has taken so long. */
const slowMs = 200;

/** Returns the id of the snapshot that a hit's private steps began at. @param {string} id */
export const snapshotOf = (id) => id.split("~")[0];

/** The last step, and why it failed or what it found. @type {{id: string, error?: unknown, step?: CopyStep, kind?: string}} */
let last = { id: "" };
/** The steps that are under way or wait for their turn, so that no key is lost. */
let queue = Promise.resolve(), waiting = 0;
/** What each step has written, by its id. @type {Map<string, Output[]>} */
const written = new Map();

/** @typedef {{current: () => string, open: (id: string) => void}} Place the hit in the address, and how to put another there */

/** A step changes nothing, so it is safe to repeat. @param {Methods["step-copy"][0]} request */
async function outlast(request) {
  for (const began = performance.now(); ;) {
    try {
      return await call("step-copy", request);
    } catch (error) {
      if (!isUnavailable(error) || performance.now() - began > failoverMs) {
        throw error;
      }
    }
    await new Promise((resolve) => setTimeout(resolve, retryMs));
  }
}

/** @param {Place} place @param {Omit<Methods["step-copy"][0], "hit">} request */
function take(place, request) {
  const [snapshot, isQueued] = [snapshotOf(place.current()), waiting++ > 0];
  queue = queue.then(async () => {
    const hit = place.current();
    try {
      if (snapshotOf(hit) === snapshot && !(isQueued && last.error)) {
        const step = await outlast({ hit, ...request });
        if (waiting === 1) { // or else the user is past this step already
          await readAhead(["stack", { hit: step.hit.id }], ["locals", { hit: step.hit.id, frame: 0 }]);
        }
        last = { id: step.hit.id, step, kind: request.kind };
        if (step.output) {
          written.set(step.hit.id, step.output);
        }
        if (place.current() === hit) { // or else the user has gone elsewhere
          place.open(step.hit.id);
        }
      }
    } catch (error) {
      last = { id: hit, error };
    }
    waiting--;
    redraw();
  });
  setTimeout(() => waiting > 0 && redraw(), slowMs);
}

/** What can be asked in words. */
const asks = {
  until: { text: "Run to", example: "file.go:42, or a function" },
  set: { text: "What if", example: "total = 5" },
  changes: { text: "Next write of", example: "order.Total" },
  changed: { text: "Last write of", example: "order.Total" },
};
let asked = /** @type {keyof typeof asks} */ ("until");

/** @param {Place} place @param {number} frame in which the text is meant */
function askForm(place, frame) {
  /** @param {Record<string, string>} fields */
  const submit = ({ text }) => {
    const [, expr, value] = /^(.+?)\s*(?<![=!<>])=(?!=)\s*(.+)$/.exec(text) ?? [];
    if (asked === "until") {
      take(place, { kind: "until", group: "*", location: text });
    } else if (asked !== "set") {
      take(place, { kind: "changes", frame, expr: text, back: asked === "changed" });
    } else if (expr) {
      take(place, { kind: "set", frame, expr, value });
    } else {
      last = { id: place.current(), error: "Write VARIABLE = VALUE." };
    }
  };
  /** @param {Event} event */
  const onchange = (event) => { asked = /** @type {typeof asked} */ (/** @type {HTMLSelectElement} */ (event.target).value); redraw(); };
  return form({ className: "row" }, submit,
    el("select", { name: "ask", ariaLabel: "What to do", value: asked, onchange }, Object.entries(asks).map(([value, { text }]) => el("option", { value }, text))),
    el("input", { name: "text", ariaLabel: asks[asked].text, placeholder: asks[asked].example, required: true, spellcheck: false, autocomplete: "off" }),
    el("button", "small", "Go"));
}

/**
 * Draws the buttons that step a snapshot, and what the last step has to say.
 * @param {Place} place
 * @param {number} frame the one that is picked
 * @param {boolean} isRecord says that the hit has true steps after it, which its own links go through
 */
export function copyControls(place, frame, isRecord) {
  const { error, step, kind } = last.id === place.current() ? last : /** @type {typeof last} */ ({});
  return hasRole("snapshot") && el("div", { id: "stepping", ariaBusy: String(waiting > 0) },
    el("div", "row", !isRecord && stepButtons(["back", "next", "step", "stepout", "remote"], (name) => take(place, { kind: name })), askForm(place, frame)),
    error !== undefined && failure(error),
    kind === "changes" && step?.was && el("p", "", "This statement writes ", el("code", "", step.was.name), ", which is ", shown(step.was), step.now && [" and becomes ", shown(step.now)], "."));
}

/** @param {Variable} variable */
const shown = (variable) => [el("code", "", variable.value), basisMark(variable.basis)];

/** Says how a private step's line is known. @param {Hit} hit */
export const lineBasis = ({ basis, edge }) => basis && el("p", { id: "basis", className: basis === "happened" ? "faint" : "warning" },
  el("span", `kind ${basis}`, basis), " ",
  basis === "happened" ? "The real request came to this line." : basis === "predicted" ? `The real request may differ from where it ${edge}.` : "This follows from your change.");

const verbs = { log: "log", send: "send", file: "write" };

/** Lists what the services would have written during the step to a hit. @param {string} id */
export const outputPanel = (id) => written.has(id) && panel("What this step would write", el("span", "faint", "nothing was written"),
  el("div", { id: "output" }, written.get(id)?.map(({ process, kind, to, text, omitted }) => [
    el("p", "", el("b", "service", process), el("span", "faint", ` would ${verbs[kind]} to ${to}:`)),
    el("pre", { className: "whole", tabIndex: 0 }, text, omitted ? `… and ${count(omitted, "byte")} more` : ""),
  ])));
