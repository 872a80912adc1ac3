// The form that sets a breakpoint, and what came of the last one. A stop is the tab's own, and ends with it.

import { link } from "./address.js";
import { call, callInSession, isInDoubt } from "./api.js";
import { kindOf, picks, placeOf, readBreakpoints, warningsOf } from "./breakpoints.js";
import { el } from "./dom.js";
import { readHits } from "./hits.js";
import { redraw, refresh } from "./readings.js";
import { hasRole, session } from "./session.js";
import { clockTime, count } from "./text.js";
import { failure, form, kindMark, note } from "./widgets.js";

const kinds = [
  { name: "snapshot", role: "snapshot", times: "1", about: "Copies each of the request's processes whole, and lets the request go on. You can then step through the copy." },
  { name: "capture", role: "snapshot", times: "10", about: "Copies the request's stack and its variables, with no pause." },
  { name: "logpoint", role: "snapshot", times: "", about: "Lists a message each time, with no pause." },
  { name: "record", role: "debug", times: "1", about: "Takes a snapshot at each of the next steps. The fleet is paused until the last." },
  { name: "stop", role: "debug", times: "1", about: "Stops the whole fleet until you continue. If you close this tab, the stop is kept as a snapshot and the fleet goes on." },
];

let kind = kinds[0];
let requests = ""; // all, "mine", or one of the picks
let isSending = false;
/** @type {{place: string, error: unknown} | undefined} */
let refusal;
/** @type {{breakpoint: Breakpoint, wasListed: boolean} | undefined} */
let latest;

/**
 * @param {string} group
 * @param {string} place a location, or empty to have the user type one
 * @param {() => void} [close]
 */
export function breakpointForm(group, place, close) {
  /** @param {Record<string, string>} fields */
  async function submit({ location = place, condition, log, steps, times, pair, everywhere }) {
    if (isSending) {
      return;
    }
    [isSending, refusal] = [true, undefined];
    try {
      const breakpoint = await (kind.name === "stop" ? callInSession : call)("break", {
        group: everywhere ? "*" : group, location, condition, log, times: Number(times), record: Number(steps ?? 0),
        mine: requests === "mine", ...(pair && { [requests]: pair }),
        snapshot: kind.name === "snapshot", checkpoints: kind.name === "snapshot", capture: kind.name === "capture",
      });
      latest = { breakpoint, wasListed: false };
      close?.();
    } catch (error) {
      refusal = { place, error };
    }
    isSending = false;
    refresh("breakpoints");
    redraw();
  }
  /** @param {KeyboardEvent} event */
  const onkeydown = (event) => {
    if (event.key === "Escape") {
      close?.();
    }
  };
  /** @param {HTMLElement} element */
  const enter = (element) => {
    if (refusal) { // it is from the last time that the form was open
      refusal = undefined;
      redraw();
    }
    if (close) {
      element.scrollIntoView({ block: "nearest" });
      /** @type {HTMLElement | null} */ (element.querySelector(":checked, button"))?.focus({ preventScroll: true });
    }
  };
  const cancel = close && el("button", { type: "button", onclick: close }, "Cancel");
  return form({ id: "setting", onkeydown, effect: { on: place, run: enter } }, submit, hasRole("snapshot") ? [
    el("div", "row", el("div", { className: "choices", role: "radiogroup", ariaLabel: "Kind" }, kinds.map(choice)), el("span", "faint", kind.about)),
    el("div", "fields",
      !place && field("Where", { name: "location", required: true, placeholder: "a function, file.go:42, error or panic" }),
      kind.name === "logpoint" && field("Message", { name: "log", required: true, placeholder: "text with {expressions}" }),
      field("Only if", { name: "condition", placeholder: "a Go expression (optional)" }),
      kind.name === "record" && field("Steps", { name: "steps", type: "number", min: "1", max: "1000", required: true, value: "10" }),
      field("Hits", { name: "times", type: "number", min: "1", value: kind.times, placeholder: kind.times === "1" ? "1" : "all" })),
    el("div", "fields",
      el("label", "field", "Requests", el("select", { name: "requests", value: requests, onchange: pickRequests },
        el("option", { value: "" }, "all"), el("option", { value: "mine" }, `mine, with Lull-Tag: ${session.user?.name}`), picks.map((value) => el("option", { value }, `by ${value}`)))),
      requests !== "" && requests !== "mine" && field("As it entered the fleet", { name: "pair", required: true, pattern: "[^=]+=.*", placeholder: "NAME=VALUE" }),
      el("div", "row", el("button", { className: "primary", ariaDisabled: String(isSending) }, isSending ? "Arming…" : `Set ${kind.name}`), cancel)),
    !place && el("label", "faint", el("input", { type: "checkbox", name: "everywhere" }), " in every group. At ", el("code", "", "error"), ", this finds the service that fails first."),
    refusal?.place === place && el("div", { effect: { on: refusal, run: (box) => box.scrollIntoView({ block: "nearest" }) } },
      failure(refusal.error), isInDoubt(refusal.error) && note("The breakpoint may have been set. Look at the list before you try again.")),
  ] : el("div", "row", el("span", "warning", `Your role is ${session.user?.role}. Ask an administrator for the role snapshot, which may set breakpoints.`), cancel));
}

/** @param {Event} event */
function pickRequests(event) {
  requests = /** @type {HTMLSelectElement} */ (event.target).value;
  redraw();
}

/** @param {string} label @param {Properties<HTMLInputElement>} properties */
const field = (label, properties) => el("label", `field ${properties.type ? "short" : "long"}`, label, el("input", { spellcheck: false, autocomplete: "off", ...properties }));

/** @param {typeof kind} option */
const choice = (option) => el("label", { title: hasRole(option.role) ? option.about : `It needs the role ${option.role}.` },
  el("input", { type: "radio", name: "kind", value: option.name, checked: option === kind, disabled: !hasRole(option.role), onchange: () => { kind = option; redraw(); } }),
  option.name);

/**
 * Says whether the last breakpoint that the user set in a group has been hit.
 * @param {string} group
 */
export function outcome(group) {
  if (!latest || ![group, "*"].includes(latest.breakpoint.group) || latest.breakpoint.owner !== session.user?.name) {
    return hasRole("snapshot") && note("Click a line to set a snapshot, a capture or a logpoint on it.");
  }
  const { breakpoint } = latest;
  const { id, armed } = breakpoint;
  const hit = readHits({ breakpoint: id }, 1).data?.rows[0];
  const isListed = Boolean(readBreakpoints().data?.breakpoints.some((b) => b.id === id));
  latest.wasListed ||= isListed;
  const state = hit ? `${hit.kind === "undecided" ? "may have been" : "was"} hit at ${clockTime(hit.time)}. `
    : latest.wasListed && !isListed ? "has ended." : `waits in ${count(armed, "process")}.`;
  return el("p", "", kindMark(kindOf(breakpoint)), ` Breakpoint ${id} at ${placeOf(breakpoint)} ${state}`,
    hit && el("a", { className: "button primary small", href: hit.kind === "log" ? link("hits", "", { breakpoint: id }) : link("hit", hit.id) },
      hit.kind === "log" ? "List the messages" : "Open the hit"),
    warningsOf(breakpoint));
}
