// Who is logged in, and the fleet's state as the coordinator last gave it.

import { access, call, callInSession, isSession, leaveSession, loggedIn, logOut } from "./api.js";
import { drawWith, redraw } from "./readings.js";
import { sentence } from "./text.js";

/** Twice the longest that a coordinator takes to answer a watch. */
const watchLimitMs = 6000;
/** The rest between two watches. Near a hold it is short, since each step changes the state twice, and its user waits for the second change. */
const restMs = 200, heldRestMs = 2, nearHoldMs = 1000;
const coordinatorsEveryMs = 3000;
const roles = ["look", "snapshot", "debug", "admin"];

/** @type {Session} */
export let session = {};
let visit = new AbortController(); // ends at logout
let firstUser = ""; // since the page was loaded

/** @param {string} role */
export const hasRole = (role) => roles.indexOf(session.user?.role ?? "") >= roles.indexOf(role);

/** Returns a text that changes whenever what was read from a stopped process may no longer be so. */
export const moment = () => [session.isLost, session.state?.version, session.state?.sets].join();

/** @param {unknown} [problem] for the login form to show */
export function endSession(problem) {
  visit.abort();
  logOut();
  session = { problem };
  redraw();
}

/** Keeps the next user from finding anything that the last one typed. */
function loadAfresh() {
  drawWith(() => {});
  visit.abort();
  location.reload();
}

export async function leave() {
  visit.abort();
  await leaveSession();
  logOut();
  loadAfresh();
}

export async function beginSession() {
  if (!loggedIn()) {
    endSession();
    return;
  }
  visit.abort();
  visit = new AbortController();
  session = {};
  const [{ signal }, own] = [visit, session];
  while (!signal.aborted) {
    if (!own.state || !document.hidden || isSession()) { // a user hides the tab to send a request
      await watch(own, AbortSignal.any([signal, AbortSignal.timeout(watchLimitMs)])).catch(() => { own.isLost = true; });
      redraw();
    }
    const isNearHold = !own.isLost && performance.now() < (own.heldAt ?? -Infinity) + nearHoldMs;
    await new Promise((resolve) => setTimeout(resolve, isNearHold ? heldRestMs : restMs));
  }
}

/** @param {Session} own @param {AbortSignal} signal */
async function watch(own, signal) {
  own.user ??= await call("whoami", {}, signal);
  firstUser ||= own.user.name;
  if (own.user.name !== firstUser) {
    loadAfresh();
  }
  if (performance.now() > (own.coordinatorsDue ?? 0)) {
    own.coordinatorsDue = performance.now() + coordinatorsEveryMs;
    call("lead", null, signal).then(({ addresses }) => { own.coordinators = addresses ?? []; }, () => {}); // the watch reports an outage
  }
  const state = await (isSession() ? callInSession : call)("watch", { after: own.isLost ? 0 : own.state?.version ?? 0 }, signal);
  if (state.holds || own.state?.holds) {
    own.heldAt = performance.now();
  }
  if (state.holds) {
    own.ending = own.keptStop = undefined;
  } else if (own.state?.holds || own.ending && state.notice) { // the next snapshot clears the notice, so the page remembers it
    [own.ending, own.keptStop] = [whyEnded(own, state), state.kept_stop];
  }
  [own.state, own.isLost] = [state, false];
}

/** @param {Session} before @param {FleetState} state */
function whyEnded(before, state) {
  if (state.notice) {
    return sentence(state.notice);
  }
  if (before.isLost) {
    return "The hold ended while the coordinator did not answer. No pause outlasts its coordinator.";
  }
  const owners = before.state?.holds?.map(({ owner }) => owner).join(" and ");
  return state.stop === before.state?.stop ? `The hold ended: ${owners} continued.` : `The hold of ${owners} has ended.`;
}

access.addEventListener("refused", (event) => {
  if (!visit.signal.aborted) {
    endSession(/** @type {CustomEvent} */ (event).detail);
  }
});
access.addEventListener("changed", beginSession);
