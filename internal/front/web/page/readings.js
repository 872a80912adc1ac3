// What views read from the coordinator. A view asks for all that it needs each time it is drawn, and gets what has come so far.
// A reading has a slot, which names its place on the page. It ends with the first drawing that does not ask for it.

import { call, conflict, isPassing } from "./api.js";

const retryMs = 1000;
/** A read counts as its user being at work, which keeps their hold from yielding, so a refusal is not asked about for ever. */
const mostConflicts = 3;

/** @typedef {Reading<any> & {question: string, isDue: boolean, isUsed: boolean, isBusy: boolean, conflicts: number, ending: AbortController}} Slot */

/** @type {Map<string, Slot>} */
const slots = new Map();
let draw = () => {};
let isScheduled = false;

/** @param {() => void} drawPage */
export function drawWith(drawPage) {
  draw = drawPage;
  redraw();
}

/** Draws the page soon, once however often it is called until then. */
export function redraw() {
  if (isScheduled) {
    return;
  }
  isScheduled = true;
  setTimeout(() => {
    isScheduled = false;
    draw();
    early.clear();
    for (const [name, slot] of slots) {
      if (!slot.isUsed) {
        slot.ending.abort();
        slots.delete(name);
      }
      slot.isUsed = false;
    }
  });
}

document.addEventListener("visibilitychange", redraw);

/**
 * Reads a slot again now, after the user has changed what it shows.
 * @param {string} name
 */
export function refresh(name) {
  const slot = slots.get(name);
  if (slot) {
    slot.isDue = true;
    redraw();
  }
}

/** The answers that the next drawing may take, by their calls. @type {Map<string, any>} */
const early = new Map();

/** @param {string} name @param {object} request */
const callKey = (name, request) => JSON.stringify([name, Object.entries(request).sort()]);

/**
 * Makes, all at once, the calls that a view is about to ask for one after another. It is then drawn once, and not after each.
 * @param {[keyof Methods, any][]} calls
 */
export async function readAhead(...calls) {
  const answers = await Promise.allSettled(calls.map(([name, request]) => call(name, request))); // the view asks again for one that has failed
  answers.forEach((answer, i) => answer.status === "fulfilled" && early.set(callKey(...calls[i]), answer.value));
}

/**
 * @template {keyof Methods} Name
 * @param {Name} name
 * @param {object} request
 * @returns {Methods[Name][1] | undefined}
 */
export const readEarly = (name, request) => early.get(callKey(name, request));

/**
 * Returns a slot's data. When the question changes, the old data stays, marked as stale, until the new has come.
 * @template Data
 * @param {string} name of the slot
 * @param {unknown} question
 * @param {(signal: AbortSignal, last: Data | undefined) => Promise<Data>} load
 * @param {ReadOptions<Data>} options
 * @returns {Reading<Data>}
 */
export function read(name, question, load, { againMs, isOutdated, ready } = {}) {
  const slot = slots.get(name) ?? { question: "", isStale: false, isDue: false, isUsed: true, isBusy: false, conflicts: 0, ending: new AbortController() };
  slots.set(name, slot);
  slot.isUsed = true;
  const text = JSON.stringify([question]);
  const hasChanged = text !== slot.question || Boolean(!slot.isBusy && !slot.error && isOutdated?.(slot.data));
  if (!hasChanged && !(slot.isDue && !document.hidden)) {
    return slot;
  }
  slot.ending.abort();
  Object.assign(slot, { question: text, isStale: slot.isStale || hasChanged, isDue: false, isBusy: true, ending: new AbortController() });
  if (ready) {
    return Object.assign(slot, { data: ready, error: undefined, isStale: false, isBusy: false });
  }
  const { signal } = slot.ending;
  /** @param {Reading<Data>} outcome @param {number | undefined} restMs */
  const settle = (outcome, restMs) => {
    if (signal.aborted) {
      return;
    }
    Object.assign(slot, outcome, { isBusy: false });
    if (restMs !== undefined) {
      setTimeout(() => signal.aborted || refresh(name), restMs);
    }
    redraw();
  };
  load(signal, slot.data).then(
    (data) => settle({ data, error: undefined, isStale: false }, againMs?.(data)),
    (error) => {
      slot.conflicts = error.status === conflict && !hasChanged ? slot.conflicts + 1 : 0;
      settle({ error, isStale: true }, isPassing(error) && slot.conflicts < mostConflicts ? retryMs : undefined);
    });
  return slot;
}

/**
 * Reads the answer to one call.
 * @template {keyof Methods} Name
 * @param {string} slot
 * @param {Name} name
 * @param {Methods[Name][0]} request
 * @param {number} [everyMs] how often to ask again
 * @returns {Reading<Methods[Name][1]>}
 */
export const ask = (slot, name, request, everyMs) => read(slot, request, (signal) => call(name, request, signal), { againMs: () => everyMs });

/**
 * Reads the answer to a call about a stopped process, again whenever the context's moment changes.
 * @template {keyof Methods} Name
 * @param {Context} context
 * @param {string} part names the slot within the context
 * @param {Name} name
 * @param {Omit<Methods[Name][0], keyof Scope>} more of the request
 * @returns {Reading<Methods[Name][1]>}
 */
export function askAt({ slot, moment, scope, isOver }, part, name, more) {
  const reading = read(`${slot} ${part}`, [moment, scope, more], (signal) => call(name, /** @type {Methods[Name][0]} */ ({ ...scope, ...more }), signal),
    { ready: readEarly(name, { ...scope, ...more }) });
  return isOver && reading.data !== undefined ? { ...reading, error: undefined } : reading; // what was last seen stays, dimmed if it is stale
}
