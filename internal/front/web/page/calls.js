// The calls of a request.

import { el } from "./dom.js";
import { functionOf, gapText, position } from "./text.js";

/**
 * Draws the calls that are in flight.
 * @param {Call} root
 */
export const callTree = (root) => el("ul", "tree", callItem(root));

/**
 * @param {Call} node
 * @returns {Description}
 */
function callItem({ frames, title, on_path: onPath, tie, calls = [] }) {
  const frame = frames?.[title];
  return el("li", onPath ? "on-path" : "",
    tie === "started by" && el("span", "warning", "(only started by the request above) "),
    frame && (frame.gap
      ? el("span", "warning", gapText(frame))
      : el("span", "", el("b", "service", frame.process), " ", el("code", "", functionOf(frame)), el("span", "faint", ` ${position(frame)}`))),
    calls.length > 0 && el("ul", "", calls.map(callItem)));
}
