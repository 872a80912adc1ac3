// The list of breakpoints, in which a user can clear their own.

import { link } from "./address.js";
import { call } from "./api.js";
import { el } from "./dom.js";
import { ask, redraw, refresh } from "./readings.js";
import { hasRole, session } from "./session.js";
import { count, position } from "./text.js";
import { failure, kindMark, note, row, show, steady, table } from "./widgets.js";

const everyMs = 2000;

/** What a breakpoint can pick requests by. */
export const picks = /** @type {const} */ (["header", "query", "baggage"]);

/** @type {unknown} */
let problem; // with the last attempt to clear one
/** Those that the user has cleared. Their rows stay until the pointer leaves, or a second click would clear the next one. @type {Set<number>} */
const cleared = new Set();

export const readBreakpoints = () => ask("breakpoints", "breakpoints", {}, everyMs);

/** @param {Breakpoint} b */
export const kindOf = (b) => (b.capture ? "capture" : b.log ? "log" : b.snapshot || b.record ? "snapshot" : "stop");

/** @param {Breakpoint} b */
export const placeOf = (b) => (b.file && b.location !== "error" ? position(b) : b.location);

/** @param {number} id */
async function clear(id) {
  problem = await call("clear", { id }).then(() => { cleared.add(id); }, (error) => error);
  refresh("breakpoints");
  redraw();
}

/** @param {Breakpoint} breakpoint */
export function warningsOf({ unarmed = [], unreached, warning, faults = [] }) {
  const named = 5;
  return [
    ...[...Map.groupBy(unarmed, ({ reason }) => reason)].map(([reason, members]) =>
      `not armed in ${members.slice(0, named).map(({ process }) => process).join(", ")}${members.length > named ? ` and ${members.length - named} more` : ""}: ${reason}`),
    unreached && `${count(unreached.length, "host")} may not have it yet`,
    warning,
    ...faults.map(({ members, passes, reason }) =>
      members ? `${count(members, "member")} started unarmed: ${reason}` : `${count(passes, "pass")} in doubt: ${reason}`,
    ),
  ].map((text) => text && el("span", "aside warning", text));
}

/** @param {Breakpoint} b */
function where(b) {
  const text = placeOf(b);
  return [
    b.file && b.location !== "error" && b.group !== "*" ? el("a", { href: link("code", b.group, { file: b.file, line: b.line }) }, text) : text,
    [b.condition && `if ${b.condition}`, b.hit_condition && `hit count ${b.hit_condition}`, b.log].map((option) => option && el("code", "aside", option)),
    picks.map((pick) => b[pick] && el("code", "aside", `${pick} ${b[pick]}`)),
    warningsOf(b),
    b.only_in_windows && el("span", "aside", "stops only in a window"),
    b.always_ready && el("span", "aside", "always ready"),
    b.mine && el("span", "aside", "its owner's requests only"),
    b.trace && el("span", "aside", `trace ${b.trace} only`),
  ];
}

/** @param {Breakpoint} b @param {boolean} isNarrow */
function breakpointRow(b, isNarrow) {
  const isCleared = cleared.has(b.id);
  const armed = b.disabled ? "disabled" : b.idle ? "idle" : b.pending ? "pending" : `${isNarrow ? "armed in " : ""}${b.armed}`;
  const hits = [
    el("a", { href: link("hits", "", { breakpoint: b.id }) }, isNarrow ? count(b.hits, "hit") : String(b.hits)),
    b.skipped ? ` (${b.skipped} skipped)` : "", b.undecided ? ` (${b.undecided} undecided)` : "",
  ];
  const mayClear = hasRole("admin") || hasRole("snapshot") && b.owner === session.user?.name;
  const button = mayClear && el("button",
    { className: "small", disabled: isCleared, ariaLabel: isCleared ? `Breakpoint ${b.id} is cleared` : `Clear breakpoint ${b.id}`, onclick: () => clear(b.id) }, "Clear");
  return isNarrow
    ? row(b.id, kindMark(kindOf(b)), el("div", "wraps", where(b), el("span", "aside faint", `${b.owner}, ${armed}, `, hits)), button)
    : row(b.id, String(b.id), kindMark(kindOf(b)), b.group === "*" ? "any" : b.group, el("div", "wraps", where(b)), armed, el("div", "", hits), b.owner, button);
}

/**
 * @param {(breakpoint: Breakpoint) => boolean} isListed
 * @param {boolean} isNarrow leaves out the columns that a side panel has no room for
 */
export const breakpointList = (isListed, isNarrow = false) => el("div", { id: "breakpoints", className: "scroll" },
  show(readBreakpoints(), ({ breakpoints }) => {
    const rows = steady("breakpoints", "", breakpoints);
    cleared.forEach((id) => rows.some((b) => b.id === id) || cleared.delete(id));
    const listed = rows.filter(isListed);
    return listed.length === 0 ? note("None.")
      : table(isNarrow ? [] : ["ID", "Kind", "Group", "Where", "Armed", "Hits", "Owner", ""], listed.map((b) => breakpointRow(b, isNarrow)));
  }),
  problem !== undefined && failure(problem));
