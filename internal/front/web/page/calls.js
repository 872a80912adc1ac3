// The calls of a request.

import { el } from "./dom.js";
import { functionOf, gapText, position } from "./text.js";
import { note } from "./widgets.js";

/** @param {number} value */
const ms = (value) => `${value.toFixed(value < 10 ? 2 : 0)} ms`;

/**
 * Puts a URL's host last, since a narrow row is cut at its end and most calls differ by their paths.
 * @param {string} text
 */
function operation(text) {
  const [, method, host, path] = /^(\S+) https?:\/\/([^/?]+)\/?(.*)$/.exec(text) ?? [];
  return host ? [el("code", "", `${method} /${path}`), el("span", "faint", ` ${host}`)] : el("code", "", text);
}

/**
 * Draws each call that the request has made as a bar in time. Opening one shows its request and reply.
 * @param {Methods["calls"][1]} list
 */
export function callTimeline({ calls, notes = [] }) {
  const end = Math.max(0, ...calls.map((call) => call.start_ms + call.duration_ms));
  /** @param {number} time */
  const share = (time) => `${(100 * time) / (end || 1)}%`;
  /** @param {string} label @param {string | undefined} text */
  const body = (label, text) => text && [note(label), el("pre", { className: "whole", tabIndex: 0 }, text)];
  /** @param {LoggedCall} call */
  const draw = (call) => el("details", "",
    el("summary", "",
      el("span", { className: "name", title: `${call.operation}, from ${call.process}`, style: { paddingLeft: `${call.depth}ch` } },
        el("b", "service", call.group), " ", operation(call.operation)),
      el("span", "track", el("span", { className: `bar ${call.finished ? "capture" : "paused"}`, style: { marginLeft: share(call.start_ms), width: share(call.duration_ms) } })),
      el("span", "faint", ms(call.duration_ms)),
      el("span", call.finished ? "name" : "name warning", call.finished ? call.status : call.leads_to_hit ? "leads to the hit" : "in flight")),
    note(`${call.process} called ${call.operation} at ${ms(call.start_ms)}. `, call.status && `Its status is ${call.status}.`),
    body("Request", call.request), body("Reply", call.reply));
  return el("div", { id: "calls" }, calls.length === 0 ? note("It had made no calls.") : calls.map(draw), notes.map((text) => el("p", "warning", `Note: ${text}.`)));
}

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
