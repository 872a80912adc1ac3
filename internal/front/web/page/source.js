// A source file, whose lines can be picked with the mouse, or with the arrow keys and Enter.

import { call } from "./api.js";
import { el } from "./dom.js";
import { read } from "./readings.js";
import { reveal, show } from "./widgets.js";

const keywords = "break|case|chan|const|continue|default|defer|else|fallthrough|for|func|go|goto|if|import|interface|map|package|range|return|select|struct|switch|type|var";
const token = new RegExp([
  /(?<comment>\/\/.*|\/\*[^]*?(?:\*\/|$))/.source,
  /(?<string>"(?:[^"\\\n]|\\.)*"?|'(?:[^'\\\n]|\\.)*'?|`[^`]*`?)/.source,
  /\b(?<constant>\d[\w.]*|true|false|nil|iota)\b/.source,
  `\\b(?<keyword>${keywords})\\b`,
].join("|"), "g");

/** A longer file is drawn so many lines at a time. */
const mostLines = 5000;

/** @type {Record<string, number>} */
const moves = { ArrowUp: -1, ArrowDown: 1, PageUp: -20, PageDown: 20, Home: -Infinity, End: Infinity };

/**
 * @typedef {object} Line
 * @property {Description} text
 * @property {boolean} hasCode
 * @property {Listing} [listing] that it was last drawn in
 * @property {{look: string, row: Description}} [drawn]
 */

/**
 * Splits Go source into coloured lines.
 * @param {string} source
 */
function colour(source) {
  /** @type {Line[]} */
  const lines = [];
  const begin = () => lines.push({ text: el("code", ""), hasCode: false });
  /** @param {string} text @param {string} [look] */
  const add = (text, look) => text.split(/\r?\n/).forEach((part, i) => {
    if (i > 0) {
      begin();
    }
    const line = lines[lines.length - 1];
    line.text.children.push(look ? el("span", look, part) : part);
    line.hasCode ||= look !== "comment" && part.trim() !== "";
  });
  begin();
  let end = 0;
  for (const { 0: text, index, groups = {} } of source.matchAll(token)) {
    add(source.slice(end, index));
    add(text, Object.keys(groups).find((name) => groups[name]));
    end = index + text.length;
  }
  add(source.slice(end));
  return lines;
}

/** @param {KeyboardEvent} event */
function onkeydown(event) {
  const numbers = [.../** @type {HTMLElement} */ (event.currentTarget).querySelectorAll("button")].filter((button) => button.matches(".number"));
  const at = numbers.findIndex((button) => button === event.target);
  if (at >= 0 && event.key in moves) {
    event.preventDefault();
    numbers[Math.max(0, Math.min(numbers.length - 1, at + moves[event.key]))].focus();
  }
}

/**
 * @typedef {object} Listing
 * @property {number} line the current one, or 0
 * @property {string} hint says what picking a line does
 * @property {(line: number) => void} pick
 * @property {Map<number, string>} [marks] the kind of breakpoint on a line
 * @property {Content} [below] the current line
 */

/**
 * Describes a line. It gives the same description until the line looks different, so `patch` passes over most of a long file.
 * @param {Line} own
 * @param {number} n
 * @param {boolean} isTabStop
 * @param {Listing} listing
 */
function rowOf(own, n, isTabStop, listing) {
  const { line, hint, marks } = listing;
  const className = `line ${n === line ? "current" : ""} ${marks?.has(n) ? `marked ${marks.get(n)}` : ""}`;
  const look = `${className} ${isTabStop} ${hint}`;
  own.listing = listing;
  if (own.drawn?.look !== look) {
    const canPick = own.hasCode || n === line;
    /** @param {MouseEvent} event */
    const onclick = (event) => {
      if (canPick && (event.target instanceof HTMLButtonElement || own.listing?.marks && getSelection()?.isCollapsed)) {
        own.listing?.pick(n);
      }
    };
    const number = canPick ? el("button", { className: "number", value: String(n), tabIndex: isTabStop ? 0 : -1, title: hint }, String(n)) : el("span", "number", String(n));
    own.drawn = { look, row: el("div", { className, onclick }, number, own.text) };
  }
  return own.drawn.row;
}

/** @param {Line[]} lines @param {Listing} listing */
function draw(lines, listing) {
  const { line, below } = listing;
  const skipped = Math.max(0, Math.min(line - mostLines / 2, lines.length - mostLines));
  const tabStop = lines[line - 1] ? line : 1 + lines.findIndex(({ hasCode }, i) => hasCode && i >= skipped);
  const rows = lines.slice(skipped, skipped + mostLines).map((own, i) => {
    const n = skipped + i + 1;
    return [rowOf(own, n, n === tabStop, listing), n === line && below];
  });
  return [
    lines.length > mostLines && el("p", "faint", `Lines ${skipped + 1} to ${skipped + mostLines} of ${lines.length}. For others, type FILE:LINE in the Code view.`),
    el("div", { id: "source", onkeydown, effect: { on: line, run: (box) => reveal(box, ".current") } }, rows),
  ];
}

/**
 * @param {string} build names the build whose file it is. The file is read once, whichever process or hit it is asked for through.
 * @param {Methods["source"][0]} request
 * @param {Listing} listing
 */
export function sourceFile(build, request, listing) {
  const reading = read(`source ${build} ${request.file}`, request.process, async (signal) => {
    const source = await call("source", request, signal);
    return { ...source, lines: colour(source.text.trimEnd()) };
  });
  return el("div", { key: request.file }, show(reading, ({ lines, notice, unchecked }) => {
    const remark = notice ?? (listing.line > lines.length ? `the file has no line ${listing.line}, so it may be shorter than the one that was built` : unchecked);
    return [remark && el("p", "warning", `Note: ${remark}.`), draw(lines, listing)];
  }));
}
