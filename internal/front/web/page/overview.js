// The fleet at a glance: its hits and breakpoints, beside its groups and hosts.

import { call } from "./api.js";
import { el, failure, fill, inferredMark, note, panel, redrawer, repeat, table } from "./dom.js";
import { fleetPanels } from "./fleet.js";
import { clockTime, hitLink, position } from "./text.js";
import { timeline } from "./timeline.js";

const hitsAtFirst = 25;
const mostHits = 1000;

/** @param {AbortSignal} signal */
export function overview(signal) {
  const fleet = fleetPanels();
  const [problem, stops, breakpoints] = [el("div", ""), el("div", ""), el("div", "scroll")];
  const [drawStops, drawBreakpoints] = [redrawer(stops, timeline), redrawer(breakpoints, breakpointTable)];
  repeat(signal, 2000, async () => {
    try {
      const [status, stopped, list] = await Promise.all([call("status", {}, signal), call("timeline", {}, signal), call("breakpoints", {}, signal)]);
      fleet.draw(status);
      drawStops(stopped.hosts ?? []);
      drawBreakpoints(list.breakpoints);
      fill(problem);
    } catch (error) {
      fill(problem, failure(error));
    }
  });
  return el("div", { id: "overview" }, problem, fleet.summary,
    el("div", "columns",
      el("div", "", hitsPanel(signal), panel("Breakpoints", breakpoints), panel("How each host stopped in the latest pause", stops)),
      el("div", "", fleet.groups, fleet.hosts)));
}

/** @param {AbortSignal} signal */
function hitsPanel(signal) {
  let latest = hitsAtFirst;
  const list = el("div", { id: "hits", className: "scroll" });
  const mine = el("input", { type: "checkbox", onchange: () => refresh() });
  const older = el("button", { onclick: () => { latest = Math.min(mostHits, latest * 4); refresh(); } }, "Show older hits");
  const draw = redrawer(list, (/** @type {Hit[]} */ hits) => hits.length === 0 ? [note("No hits yet.")] : [
    table(["Fleet time", "Kind", "Process", "Where", "Owner"], hits.toSorted((a, b) => Date.parse(b.time) - Date.parse(a.time)).map(hitRow)),
    hits.length === latest && (latest < mostHits ? older : note("For older hits, run: lull hits")),
  ]);
  const held = el("span", "faint");
  // Rows that moved under the pointer would have a click open another hit.
  const isAimedAt = () => list.querySelector("table:hover, a:focus-visible") !== null;
  async function refresh(mustWait = () => false) {
    // The header says so if the coordinator does not answer.
    await call("hits", { latest, mine: mine.checked, undecided: true }, signal).then(({ hits }) => {
      if (mustWait()) {
        fill(held, "held while you pick ");
      } else {
        fill(held);
        draw(hits ?? []);
      }
    }, () => {});
  }
  repeat(signal, 1000, () => refresh(isAimedAt));
  return panel("Hits", el("span", "tool wide", held, el("label", "", mine, " only mine")), list);
}

/** @param {Hit} hit */
const hitRow = (hit) => [
  clockTime(hit.time),
  el("span", `kind ${hit.kind}`, hit.kind),
  hit.process,
  el("span", "",
    hit.kind === "log" ? position(hit) : el("a", { href: hitLink(hit) }, position(hit)), // a logpoint has no stack to open
    hit.message && el("code", "aside", hit.message),
    hit.inferred && inferredMark(),
    hit.note && el("span", "aside warning", hit.note),
    hit.warning && el("span", "aside warning", hit.warning)),
  hit.owner,
];

/** @param {Breakpoint} breakpoint */
function unarmed({ unarmed: members = [] }) {
  const named = 5;
  return [...new Set(members.map(({ reason }) => reason))].map((reason) => {
    const names = members.filter((member) => member.reason === reason).map(({ process }) => process);
    return `not armed in ${names.slice(0, named).join(", ")}${names.length > named ? ` and ${names.length - named} more` : ""}: ${reason}`;
  });
}

/** @param {Breakpoint[]} breakpoints */
function breakpointTable(breakpoints) {
  if (breakpoints.length === 0) {
    return [note("None. Set one with: lull break GROUP FILE:LINE")];
  }
  return [table(["ID", "Kind", "Group", "Where", "Armed", "Hits", "Owner"], breakpoints.map((b) => {
    const kind = b.capture ? "capture" : b.log ? "log" : b.snapshot || b.record ? "snapshot" : "stop";
    return [
      String(b.id),
      el("span", `kind ${kind}`, kind),
      b.group === "*" ? "any" : b.group,
      el("span", "",
        b.file ? position({ file: b.file, line: b.line ?? 0 }) : b.location,
        b.condition && el("code", "aside", `if ${b.condition}`),
        b.hit_condition && el("code", "aside", `hit count ${b.hit_condition}`),
        ...unarmed(b).map((text) => el("span", "aside warning", text)),
        b.warning && el("span", "aside warning", b.warning),
        ...(b.faults ?? []).map((fault) => el("span", "aside warning", `not evaluated ${fault.passes}×: ${fault.reason}`)),
        b.mine && el("span", "aside", "its owner's requests only"),
        b.trace && el("span", "aside", `trace ${b.trace} only`)),
      b.disabled ? "disabled" : b.pending ? "pending" : String(b.armed),
      `${b.hits}${b.skipped ? ` (${b.skipped} skipped)` : ""}${b.undecided ? ` (${b.undecided} undecided)` : ""}`,
      b.owner,
    ];
  }))];
}
