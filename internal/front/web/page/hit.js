// One hit: its stack across services, a frame's source and variables, and the request's calls.

import { call } from "./api.js";
import { el, fill, loading, panel } from "./dom.js";
import { clockTime, count, gapText, position, shortFunction } from "./text.js";
import { variables } from "./variables.js";

/** Lines of source shown on each side of a frame's line. */
const radius = 200;

/**
 * @param {string} asked a hit's ID, or empty for the hit at which the fleet is stopped
 * @param {AbortSignal} signal
 * @param {EventTarget} fleet fires "changed" when what was read from a stopped process may no longer be so
 */
export function hitView(asked, signal, fleet) {
  const body = el("div", "");
  let shown = { isRecording: false };
  let picked = { id: "", frame: 0 };

  /** @param {typeof shown} reading */
  async function read(reading) {
    const { hit, frames, live, running, snapshot, lacks = [] } = await call("stack", { hit: asked });
    const id = hit?.id ?? asked; // so that nothing is read from a later stop
    reading.isRecording = asked !== "" && !live;
    const [source, values] = [el("div", ""), el("div", "")];
    /** @param {number} index */
    const select = (index) => {
      picked = { id, frame: index };
      fill(source, sourcePanel(frames[index], id));
      fill(values, panel("Variables", variables({ hit: id, frame: index })));
    };
    const stack = stackList(frames, select);
    const again = picked.id === id && stack.querySelector(`input[value="${picked.frame}"]`);
    /** @type {HTMLElement | null} */ (again || stack.querySelector("input"))?.click();
    const tree = loading(async () => [el("ul", "tree", callItem(await call("tree", { hit: id })))]);
    return [
      hit && heading(hit, live, running),
      ...lacks.map((lack) => el("p", "warning", `Note: ${lack}.`)),
      snapshot && loading(async () => [stepLinks(id, (await call("steps", { hit: id })).steps)]),
      el("div", "columns stacked", el("div", "", panel("Stack", stack)), el("div", "", source, values, panel("Calls of this request", tree))),
    ];
  }
  function load() {
    if (!shown.isRecording) {
      shown = { isRecording: false };
      fill(body, loading(() => read(shown)));
    }
  }
  fleet.addEventListener("changed", load, { signal });
  load();
  return el("div", { id: "hit" }, el("p", "", el("a", { href: "#/" }, "← The fleet")), body);
}

/** @param {string} id @param {Hit[]} steps */
function stepLinks(id, steps) {
  const at = steps.findIndex((step) => step.id === id);
  /** @param {number} to @param {string} text */
  const link = (to, text) => steps[to] && el("a", { href: `#/hit/${encodeURIComponent(steps[to].id)}` }, text);
  return el("p", { id: "steps" }, link(at - 1, "← Back"), steps.length > 1 && ` Step ${at} of ${steps.length - 1} `, link(at + 1, "Forward →"));
}

/** @param {Hit} hit @param {boolean} live @param {boolean} [running] */
const heading = (hit, live, running) => el("div", "heading",
  el("h1", "", shortFunction(hit.function), el("span", "faint", ` in ${hit.process}`)),
  el("p", "",
    el("span", `kind ${hit.kind}`, hit.kind),
    ` Breakpoint ${hit.breakpoint} of ${hit.owner}, at ${clockTime(hit.time)}. `,
    live ? "The request is stopped here." : "A recording: the request has moved on. ",
    running && "Other goroutines ran while it was copied, so shared objects may be of different moments. ",
    hit.warning && el("span", "warning", hit.warning),
    hit.note && el("span", "warning", hit.note)));

/** @param {Frame} frame */
const service = (frame) => [el("b", "service", frame.process), el("span", "faint", ` ${frame.group} on ${frame.host}`)];

/**
 * @param {Frame[]} frames
 * @param {(index: number) => void} select
 */
function stackList(frames, select) {
  const list = el("div", { id: "stack" });
  /** @type {HTMLDetailsElement | undefined} */
  let fold;
  frames.forEach((frame, index) => {
    const before = frames[index - 1];
    if (frame.gap) {
      list.append(el("p", "hop warning", gapText(frame)));
      return;
    }
    if (!before || before.gap || before.hop !== frame.hop || before.process !== frame.process || before.tie !== frame.tie) {
      const caveats = el("span", "faint", frame.forwarded && ", through a proxy", frame.unproven && " (not proven to be this request)",
        (frame.tie === "for the request of" || frame.tie === "handed over by") && ", which is now at");
      list.append(el("p", "hop", before && el("span", "faint", `${frame.tie ?? "called by"} `), ...service(frame), caveats));
      fold = undefined;
    }
    const choice = el("input", { type: "radio", name: "frame", value: String(index), onclick: () => select(index) });
    const row = el("label", { className: "frame", title: `${frame.function}\n${frame.file}:${frame.line}` }, choice,
      el("span", "number", String(index)), el("code", "name", frame.name ?? shortFunction(frame.function)), el("span", "faint", position(frame)));
    if (!frame.library || index === 0) {
      list.append(row);
      fold = undefined;
      return;
    }
    fold ??= list.appendChild(el("details", "", el("summary", "faint")));
    fold.append(row);
    fill(fold.children[0], count(fold.children.length - 1, "library frame"));
  });
  return list;
}

/** @param {Frame} frame @param {string} hit */
function sourcePanel(frame, hit) {
  return panel(`${position(frame)} in ${frame.process}`, loading(async () => {
    const source = await call("source", { hit, process: frame.process, file: frame.file, sum: frame.source_sum });
    const lines = source.text.trimEnd().split("\n");
    const first = Math.max(1, frame.line - radius);
    const rows = lines.slice(first - 1, frame.line + radius).map((text, i) =>
      el("div", first + i === frame.line ? "current" : "", el("span", "number", String(first + i)), text));
    const listing = el("pre", { id: "source", tabIndex: 0 }, ...rows);
    requestAnimationFrame(() => {
      listing.scrollTop = (rows[frame.line - first]?.offsetTop ?? 0) - listing.clientHeight / 2;
    });
    const notice = source.notice ?? (frame.line > lines.length ? "the file is shorter than the one that was built" : source.unchecked);
    return [notice ? el("p", "warning", `Note: ${notice}.`) : false, listing];
  }));
}

/**
 * @param {Call} node
 * @returns {HTMLElement}
 */
function callItem({ frames, title, on_path: onPath, tie, calls = [] }) {
  const frame = frames?.[title];
  return el("li", onPath ? "on-path" : "",
    tie === "started by" && el("span", "warning", "(only started by the request above) "),
    frame && (frame.gap
      ? el("span", "warning", gapText(frame))
      : el("span", "", el("b", "service", frame.process), " ", el("code", "", frame.name ?? shortFunction(frame.function)), el("span", "faint", ` ${position(frame)}`))),
    calls.length > 0 && el("ul", "", ...calls.map(callItem)));
}
