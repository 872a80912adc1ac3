// One hit: its stack across services, a frame's source and variables, and the request's calls.

import { address, here, link, numberIn } from "./address.js";
import { call } from "./api.js";
import { callTimeline, callTree } from "./calls.js";
import { el } from "./dom.js";
import { liveControls } from "./holding.js";
import { copyControls, lineBasis, outputPanel, snapshotOf } from "./private.js";
import { globalsTab, goroutinesTab } from "./processes.js";
import { ask, askAt, read, readEarly } from "./readings.js";
import { moment, session } from "./session.js";
import { sourceFile } from "./source.js";
import { failedFrame, sameFrame, stackList } from "./stack.js";
import { clockTime, failureAt, gapText, position, shortFunction } from "./text.js";
import { expressions, locals } from "./variables.js";
import { failure, inferredMark, kindMark, note, panel, show } from "./widgets.js";

/** @typedef {Stack & {id: string, moment: string}} Shown a stack, the hit that it is of, and the moment at which a live one was read */

/** The hit at which the fleet was last seen stopped. */
let followed = /** @type {Hit | undefined} */ (undefined);

/** The hit that this page has put in the address of the stop. */
let addressed = "";

/** The frame that was last drawn while it could be read. */
let lastRead = 0;

/** The steps of the open record. They share a name, so that going from one to the next keeps the user's place. */
let record = { name: "", steps: /** @type {Hit[]} */ ([]) };

/** The frames of the last stacks that were drawn, so that a frame's number in one can be turned into the same call's in another. */
const drawnStacks = /** @type {Map<string, Frame[]>} */ (new Map());
const mostDrawnStacks = 200;

/** Returns the hit that the address is of. The end of a step has an id too, though it is not stored. */
const addressedHit = () => address().query.step || address().subject;

/**
 * Returns the address's query for a link to another hit. A frame's number means something only in its own stack, so `of` names that.
 * @param {string} id
 * @param {string} step is the id again, if the hit is the end of a step
 */
function queryFor(id, step = "") {
  const { query } = address();
  const of = query.of || addressedHit();
  return Object.assign({ step }, query, { step, of: query.frame && of !== id ? of : "" }); // the step comes before its frame
}

/** Returns the address of the stop, once it has come to a hit. @param {Hit} hit @param {string} stop at which its steps began */
const stopLink = (hit, stop) => link("stop", stop, queryFor(hit.id, hit.id === stop ? "" : hit.id));

/** A private step takes the place of the last in the history, so that Back leaves the snapshot. @type {import("./private.js").Place} */
const placeOfSteps = {
  current: () => (address().view === "hit" ? address().subject : ""),
  open: (id) => location.replace(link("hit", id, { ...queryFor(id), goroutine: "", process: "" })),
};

/** @param {Context} context */
const callsTab = (context) => panel("Finished calls", el("span", "faint", "kept if the breakpoint picks its requests"),
  show(askAt({ ...context, scope: { hit: snapshotOf(context.scope.hit) } }, "calls", "calls", {}), callTimeline));

/** @type {Map<string, (context: Context, processes: string[]) => Content>} */
const otherTabs = new Map(Object.entries({ calls: callsTab, goroutines: goroutinesTab, globals: globalsTab }));

/**
 * Shows wherever the fleet is stopped, through each step and each later stop. Its address names the hit and any step, so a copy opens that later.
 * @param {string} id
 */
export function stopView(id) {
  const current = session.state?.hit;
  if (id && id !== addressed && addressedHit() !== current?.id) {
    return draw(id, id, false);
  }
  if (current) {
    [followed, addressed] = [current, session.state?.stepped_from ?? current.id]; // the end of a step is not stored
  }
  if (!followed) {
    return el("div", { id: "hit" }, note("The fleet is not stopped at a hit. This view will show the next stop, and follow its steps."));
  }
  if (id !== addressed || addressedHit() !== followed.id) {
    history.replaceState(null, "", stopLink(followed, addressed));
  }
  return draw("stop", followed.id, !current && followed.kind === "step");
}

/** @param {string} id */
export function hitView(id) {
  const snapshot = snapshotOf(id);
  if (!record.steps.some((step) => step.id === snapshot) && record.name !== snapshot) {
    record = { name: snapshot, steps: [] };
  }
  return id ? draw(record.name, id, false) : stopView("");
}

/**
 * @param {string} name is the same for the hits that follow one another by steps
 * @param {string} id
 * @param {boolean} isGone says that nothing more can be read, since the end of a step is not stored
 */
function draw(name, id, isGone) {
  const { tab = "", process } = address().query;
  const goroutine = tab ? 0 : numberIn("goroutine");
  const start = goroutine ? { process, goroutine } : {};
  const early = !goroutine && readEarly("stack", { hit: id });
  /** @param {{process?: string, goroutine?: number}} from @returns {Reading<Shown>} */
  const readStack = (from) => read(`stack ${name} ${JSON.stringify(from)}`, id, async (signal) => {
    const asked = moment();
    const stack = await call("stack", { hit: id, ...from }, signal);
    return { ...stack, id, moment: stack.live ? asked : "" };
  }, { isOutdated: (stack) => stack.live && !isGone && stack.moment !== moment(), ready: early ? { ...early, id, moment: "" } : undefined });
  const own = readStack({});
  const stack = own.data;
  if (!stack) {
    return el("div", { id: "hit" }, show(own, () => null));
  }
  const reading = goroutine ? readStack(start) : own;
  const isOld = isGone || Boolean(own.error);
  const isStepOver = isOld && stack.live && stack.hit?.kind === "step";
  const names = stack.processes ?? [...new Set(stack.frames.filter((frame) => !frame.gap).map((frame) => frame.process))];
  /** @type {Context} */
  const context = { slot: name, moment: stack.moment, scope: { hit: stack.id, process: process ?? stack.hit?.process ?? names[0] } };
  const body = otherTabs.get(tab)?.(context, names) ??
    show({ ...reading, error: goroutine ? reading.error : undefined }, (shown) => request(`${name} ${JSON.stringify(start)}`, shown, start, isStepOver));
  return el("div", { id: "hit" },
    stack.hit && heading(stack.hit, isOld && stack.live ? "This is how it was last seen." : situation(stack, name)),
    stack.hit && lineBasis(stack.hit),
    own.error && failure(own.error),
    name !== "stop" && address().query.step &&
      el("p", "warning", "This address is of a later step, which is over and was not stored. Here is the stop at which the steps began."),
    stack.lacks?.map((lack) => el("p", "warning", `Note: ${lack}.`)),
    el("div", "tabs",
      tabs(tab, goroutine ? `Goroutine ${goroutine} of ${process}` : "", stack.live || Boolean(stack.snapshot)),
      stack.snapshot && name !== "stop" && stepLinks(id)),
    stack.live ? liveControls(id) : stack.snapshot && controls(id, goroutine ? 0 : lastRead),
    el("div", { className: "reading", ariaBusy: String(isGone) }, body));
}

/** @param {string} id of a snapshot or a private step @param {number} frame */
const controls = (id, frame) => (address().view === "hit" ? copyControls(placeOfSteps, frame, record.steps.length > 1 && id === snapshotOf(id))
  : el("p", "", el("a", { href: link("hit", id) }, "Open the kept stop"), " to step on in a private copy."));

/** @param {Shown} stack @param {string} name */
function situation({ hit, live, running }, name) {
  const now = session.state?.hit;
  const follow = name !== "stop" && now && now.owner === hit?.owner && (live || hit.kind === "stop" && now.kind === "step");
  return [
    live ? "The request is stopped here. " : hit?.basis ? "A private copy: it holds up no request. " : "A recording: it holds up no request. ",
    running && "Other goroutines ran while it was copied, so shared objects may be of different moments. ",
    name === "stop" && "This view follows each step and stop. ",
    follow && el("a", { href: link("stop", "", queryFor("")) }, `Follow ${now.owner}'s steps`),
  ];
}

/** @param {Hit} hit @param {Content} state */
const heading = (hit, state) => el("div", "heading",
  el("h1", "", failureAt(hit) ?? shortFunction(hit.function), el("span", "faint", ` in ${hit.process}`)),
  el("p", "",
    kindMark(hit.kind), " ",
    hit.breakpoint ? [el("a", { href: link("hits", "", { breakpoint: hit.breakpoint }) }, `Breakpoint ${hit.breakpoint}`), " of"] : "By",
    ` ${hit.owner}, at ${clockTime(hit.time)}`,
    hit.trace && [", in trace ", el("a", { href: link("hits", "", { trace: hit.trace }), title: hit.trace }, hit.trace.slice(0, 8))], ". ", state,
    [hit.warning, hit.note].map((text) => text && el("span", "warning", ` ${text}`))),
  [hit.message, hit.error].map((text) => text && el("p", "", el("code", "", text))));

/**
 * @param {string} current
 * @param {string} goroutine names the one whose stack is open, if that is not the hit's
 * @param {boolean} hasProcesses says that whole processes can be read, which a capture lacks
 */
function tabs(current, goroutine, hasProcesses) {
  /** @param {string} tab @param {string} text */
  const tabLink = (tab, text) =>
    el("a", { href: here({ tab, goroutine: "", ...(goroutine && { frame: "", of: "" }) }), ariaCurrent: tab === current && !goroutine ? "page" : null }, text);
  return el("nav", { ariaLabel: "Parts of the hit" }, tabLink("", "Stack"), tabLink("calls", "Calls"),
    hasProcesses && [tabLink("goroutines", "Goroutines"), tabLink("globals", "Globals")],
    goroutine && el("a", { href: location.hash, ariaCurrent: "page" }, goroutine));
}

/** @param {string} id */
function stepLinks(id) {
  record.steps = ask(`steps ${record.name}`, "steps", { hit: record.name }).data?.steps ?? record.steps;
  const { steps } = record;
  const at = steps.findIndex((step) => step.id === id);
  /** @param {number} to @param {string} text */
  const stepLink = (to, text) => el("a", { className: "button small", href: link("hit", steps[to]?.id ?? id, queryFor(steps[to]?.id ?? id)), ariaDisabled: String(!steps[to]) }, text);
  return steps.length > 1 && at >= 0 && el("div", { id: "steps" }, stepLink(at - 1, "← Back"), ` Step ${at} of ${steps.length - 1} `, stepLink(at + 1, "Forward →"));
}

/**
 * Returns the frame that the address names, or else the stack's opening one.
 * If the address has the frame's number in another stack, the same call is picked, and the address gets its number in this one.
 * @param {Shown} stack which is still the last hit's while the address's own is read
 * @param {{process?: string, goroutine?: number}} start
 */
function pickedFrame({ id, frames, opening = 0 }, start) {
  /** @param {string} hit */
  const keyOf = (hit) => `${hit} ${JSON.stringify(start)}`;
  drawnStacks.delete(keyOf(id));
  drawnStacks.set(keyOf(id), frames);
  if (drawnStacks.size > mostDrawnStacks) {
    drawnStacks.delete([...drawnStacks.keys()][0]);
  }
  const { frame, of } = address().query;
  const named = frame ? drawnStacks.get(keyOf(of || addressedHit())) : undefined;
  const index = named && (named === frames ? numberIn("frame") : sameFrame(named, numberIn("frame"), frames));
  if (of && id === addressedHit()) {
    history.replaceState(null, "", here({ frame: index === undefined ? "" : String(index), of: "" }));
  }
  return index ?? (opening || failedFrame(frames));
}

/** @param {string} slot @param {Shown} stack @param {{process?: string, goroutine?: number}} start @param {boolean} isStepOver */
function request(slot, stack, start, isStepOver) {
  const { id, hit, frames, moment: readAt } = stack;
  const index = pickedFrame(stack, start);
  const frame = frames.at(index);
  lastRead = isStepOver ? lastRead : index;
  const tree = askAt({ slot, moment: readAt, scope: { hit: start.goroutine ? id : snapshotOf(id), ...start } }, "tree", "tree", {});
  return el("div", "request",
    panel("Stack", null, stackList(frames, index, (to, isPassing) => location[isPassing ? "replace" : "assign"](here({ frame: String(to), of: id === addressedHit() ? "" : id })))),
    el("div", "",
      index !== lastRead ? panel("No frame", null, note("The request has gone on, and the end of a step is not stored.")) : frame && !frame.gap
        ? framePanels(frame, { slot: `${slot} ${frames.length - index} ${frame.function}`, moment: readAt, scope: { hit: id, ...start, frame: index }, isOver: isStepOver }, index === 0 ? hit?.returned : [])
        : panel("No frame", null, note(frame ? gapText(frame) : `This stack has no frame ${index}.`)),
      outputPanel(id),
      panel("Calls of this request", el("span", "faint", hit?.basis && !start.goroutine ? "those in flight at the snapshot" : "those in flight"), show(tree, callTree))));
}

/** @param {Frame} frame @param {Context} context @param {Variable[]} returned by the function that a step has just left */
function framePanels(frame, context, returned = []) {
  const { process, group, file, line, source_sum: sum } = frame;
  const failed = failureAt(frame);
  return [
    failed ? panel(`${failed} in ${process}`, null, note("This frame is lull's own, and its variables describe the failure. Pick another frame to see your code.")) :
    panel([`${position(frame)} in ${process}`, frame.line_inferred && inferredMark("line inferred")], el("a", { href: link("code", group, { file, line }) }, "Open in Code"),
      sourceFile(sum ?? process, { hit: context.scope.hit, process, file, sum },
        { line, hint: "Set a breakpoint here", pick: (n) => location.assign(link("code", group, { file, line: n, set: 1 })) })),
    panel("Variables", null, el("div", { id: "variables" },
      context.isOver && el("p", "warning", "Dimmed values were read earlier, and may have changed before this line."),
      locals(context, frame.function, returned), expressions(context))),
  ];
}
