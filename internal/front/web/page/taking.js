// Buttons that take a snapshot now, with no breakpoint, and open it.

import { link } from "./address.js";
import { call } from "./api.js";
import { el } from "./dom.js";
import { redraw } from "./readings.js";
import { hasRole } from "./session.js";
import { failure } from "./widgets.js";

let underWay = ""; // the request, as JSON
/** @type {{at: string, error: unknown} | undefined} */
let refusal;

/** @param {Methods["take-snapshot"][0]} request */
async function take(request) {
  const at = location.hash;
  [underWay, refusal] = [JSON.stringify(request), undefined];
  redraw();
  try {
    const { hit } = await call("take-snapshot", request);
    if (location.hash === at) { // or else the user has gone on, and finds it among their hits
      location.assign(link("hit", hit.id));
    }
  } catch (error) {
    refusal = { at, error };
  }
  underWay = "";
  redraw();
}

/** @param {Methods["take-snapshot"][0]} request @param {string} text */
export const snapshotButton = (request, text, className = "") => hasRole("snapshot") &&
  el("button", { className, ariaDisabled: String(underWay !== ""), onclick: () => underWay || take(request) }, underWay === JSON.stringify(request) ? "Copying…" : text);

/** Says why the last one failed, until the user goes elsewhere. */
export const snapshotFailure = () => refusal?.at === location.hash && failure(refusal.error);
