// How long each host took to stop, and where its clock was held.

import { el } from "./dom.js";
import { count } from "./text.js";
import { note, row, table } from "./widgets.js";

const listed = 8;

/** @param {number} value */
const ms = (value) => `${value.toFixed(value < 100 ? 2 : 0)} ms`;

/** @param {HostStop[]} hosts */
export function hostStops(hosts) {
  if (hosts.length === 0) {
    return [note("The fleet has not been paused since this coordinator started or took the lead.")];
  }
  const sorted = hosts.toSorted((a, b) => b.stop_ms - a.stop_ms);
  const slowest = sorted[0].stop_ms;
  /** @param {HostStop} host @param {"width" | "height"} side */
  const bar = (host, side) =>
    el("div", { className: "bar", title: `${host.host}: ${ms(host.stop_ms)}`, style: { [side]: `${(100 * host.stop_ms) / (slowest || 1)}%` } });
  const skew = Math.max(...hosts.map((host) => host.offset_ms));
  return [
    el("p", "", `${count(hosts.length, "host")} stopped within `, el("b", "", ms(slowest)), ". Their clocks were held within ", el("b", "", ms(skew)), " of each other."),
    el("div", { id: "timeline" }, table([hosts.length > listed ? "Slowest hosts" : "Host", "", "Stopped after", "Clock ahead by"],
      sorted.slice(0, listed).map((host) => row(host.host, host.host, bar(host, "width"), ms(host.stop_ms), ms(host.offset_ms))))),
    hosts.length > listed && el("div", "profile", ...sorted.map((host) => bar(host, "height"))),
    hosts.length > listed && note(`Every host, slowest first. The median is ${ms(sorted[sorted.length >> 1].stop_ms)}.`),
  ];
}
