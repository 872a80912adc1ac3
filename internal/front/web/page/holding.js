// Steps and continues for the user who holds the fleet. The tab is then a session, as an editor is: if it vanishes, its stop is kept and the fleet goes on.

import { link } from "./address.js";
import { callInSession } from "./api.js";
import { el } from "./dom.js";
import { stepButtons } from "./keys.js";
import { redraw } from "./readings.js";
import { hasRole, session } from "./session.js";
import { failure } from "./widgets.js";

/** The stop from which a step is under way, or has ended unseen. @type {number | undefined} */
let steppedFrom;
/** Why the last command failed, until the fleet is next stopped at a hit. @type {{stop: number, error: unknown} | undefined} */
let refusal;

const holdsFleet = () => hasRole("debug") && !session.isLost && Boolean(session.state?.holds?.some(({ owner }) => owner === session.user?.name));

/**
 * Each command names the stop that is on show, so it never acts on one that the user has not seen.
 * @param {(stop: number) => Promise<FleetState>} command
 */
async function atShownStop(command) {
  const stop = session.state?.stop ?? 0;
  refusal = undefined;
  try {
    const state = await command(stop);
    if (state.kept) {
      location.assign(link("hit", state.kept.id));
    }
  } catch (error) {
    refusal = { stop, error };
  }
  redraw();
}

/** @param {string} kind */
async function step(kind) {
  if (steppedFrom !== session.state?.stop) {
    steppedFrom = session.state?.stop;
    await atShownStop((stop) => callInSession("step", { kind, stop }));
    steppedFrom = refusal ? undefined : steppedFrom;
  }
}

/** @param {boolean} keep */
const resume = (keep) => atShownStop((stop) => callInSession("continue", { stop, keep }));

/** It is in the header, since a hold keeps everyone waiting. */
export const continueButton = () => holdsFleet() && el("button", { id: "continue", className: "small primary", onclick: () => resume(false) }, "Continue");

/** Says why a step or a continue has failed. */
export const holdingFailure = () => refusal && (!session.state?.hit || session.state.stop === refusal.stop) && holdsFleet() && failure(refusal.error);

/** @param {string} id of the hit on show */
export const liveControls = (id) => holdsFleet() && session.state?.hit?.id === id && session.state.hit.owner === session.user?.name &&
  el("div", { id: "stepping" }, el("div", "row",
    stepButtons(["next", "step", "stepout", "remote"], (kind) => {
      if (!location.hash.startsWith("#/stop")) {
        location.replace(link("stop")); // which follows the steps
      }
      step(kind);
    }),
    el("button", { className: "small", title: "Let the fleet go on, and step on in a private copy", onclick: () => resume(true) }, "Keep as a snapshot"),
    el("span", "warning", "The whole fleet waits for you.")));
