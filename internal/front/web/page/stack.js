// A stack across services, with a heading at each hop, and library frames folded.

import { el } from "./dom.js";
import { redraw } from "./readings.js";
import { count, failureAt, functionOf, gapText, isOwn, position } from "./text.js";
import { inferredMark, reveal } from "./widgets.js";

/**
 * Returns the index in a new stack of the frame that was picked in an old one, or 0 if that call has returned.
 * A step changes the inner end of a stack, so of several calls of the function, the one at the same height is meant.
 * @param {Frame[]} before
 * @param {number} index
 * @param {Frame[]} after
 */
export function sameFrame(before, index, after) {
  const picked = before[index];
  const level = index + after.length - before.length;
  const alike = [...after.keys()].filter((i) => after[i].process === picked?.process && after[i].function === picked.function);
  return index === 0 ? 0 : alike.sort((a, b) => Math.abs(a - level) - Math.abs(b - level))[0] ?? 0;
}

/**
 * Returns the program's own frame that answered with an error or panicked. It is 0 for other hits, and if the handler has returned.
 * @param {Frame[]} frames
 */
export function failedFrame(frames) {
  const [top] = frames;
  return top && failureAt(top) ? Math.max(0, frames.findIndex((frame) => isOwn(frame) && frame.process === top.process && frame.hop === top.hop)) : 0;
}

/** The folds that have been opened, by their height in the stack. Library frames are most of a stack, so the others are not drawn. @type {Set<number>} */
const openedFolds = new Set();

// A radio button gets the same click from an arrow key as from the pointer.
let isArrowDown = false;
addEventListener("keydown", ({ key }) => { isArrowDown = /^Arrow/.test(key); });
addEventListener("keyup", () => { isArrowDown = false; });

/** What was being handled, by the tie that leads to its sender. */
const handled = new Map([["sent by", "a message"], ["sent earlier by", "a message"], ["proposed by", "an entry"], ["handed over by", "a job"]]);

/** @param {string} [tie] */
const heading = (tie = "called by") => handled.has(tie) ? `while handling ${handled.get(tie)} ${tie}` : tie;

/** @param {Frame} frame @param {boolean} isFirst */
const hopHeading = (frame, isFirst) => el("p", "hop",
  !isFirst && el("span", "faint", `${heading(frame.tie)} `), el("b", "service", frame.process),
  el("span", "faint", ` ${frame.group} on ${frame.host}`, frame.forwarded && ", through a proxy", frame.unproven && " (not proven to be this request)",
    (frame.tie === "for the request of" || frame.tie === "handed over by") && ", which is now at"));

/**
 * @param {Frame[]} frames
 * @param {number} picked
 * @param {(index: number, isPassing: boolean) => void} pick is told if the user is only moving through the frames, by arrow keys
 */
export function stackList(frames, picked, pick) {
  /** @type {(Description | number[])[]} */
  const parts = []; // an array is a run of library frames
  /** @param {number} index */
  const choice = (index, frame = frames[index]) =>
    el("label", { key: frames.length - index, className: "frame", title: `${frame.function}\n${frame.file}:${frame.line}` },
      el("input", { type: "radio", name: "frame", value: String(index), checked: index === picked, onclick: () => pick(index, isArrowDown) }),
      el("span", "number", String(index)), el("code", "name", functionOf(frame)), el("span", "faint", position(frame), frame.line_inferred && inferredMark("line inferred")));
  frames.forEach((frame, index) => {
    const before = frames[index - 1];
    if (frame.gap) {
      parts.push(el("p", "hop warning", gapText(frame)));
      return;
    }
    if (!before || before.gap || before.hop !== frame.hop || before.process !== frame.process || before.tie !== frame.tie) {
      parts.push(hopHeading(frame, !before));
    }
    const last = parts.at(-1);
    if (isOwn(frame) || index === 0) {
      parts.push(choice(index));
    } else if (Array.isArray(last)) {
      last.push(index);
    } else {
      parts.push([index]);
    }
  });
  if (frames.at(-1)?.may_be_fetched) {
    parts.push(el("p", "hop faint", "No call led here, though this process may have fetched the work itself."));
  }
  /** @param {number[]} run */
  const fold = (run, hasPicked = run.includes(picked), key = frames.length - run[0]) =>
    el("details", { key, ontoggle: () => { openedFolds.add(key); redraw(); }, effect: { on: hasPicked, run: (details) => { details.open ||= hasPicked; } } },
      el("summary", "faint", count(run.length, "library frame")), (hasPicked || openedFolds.has(key)) && run.map((index) => choice(index)));
  return el("div", { id: "stack", effect: { on: picked, run: (box) => reveal(box, ".frame:has(:checked)") } }, parts.map((part) => (Array.isArray(part) ? fold(part) : part)));
}
