// The fleet's clock over the last minutes, and whose work has taken its time.

import { link } from "./address.js";
import { el } from "./dom.js";
import { count, duration } from "./text.js";
import { note, row, table } from "./widgets.js";

const listedCosts = 8;

/**
 * Draws an area chart, whose top is the greatest value or else `least`.
 * @param {string} id
 * @param {string} title
 * @param {number[][]} points each a place from 0 to 1, and a value
 * @param {number} least
 * @param {(value: number) => string} text
 */
function plot(id, title, points, least, text) {
  const values = points.map(([, value]) => value);
  const [lowest, highest] = [Math.min(...values), Math.max(...values)];
  const top = Math.max(least, highest);
  const corners = points.map(([x, value]) => `${(100 * x).toFixed(2)}% ${(100 - (100 * value) / top).toFixed(1)}%`);
  return el("figure", { id },
    el("figcaption", "", el("b", "", title), el("span", "faint", ` from ${text(lowest)} to ${text(highest)}`)),
    el("div", { className: "plot", ariaHidden: "true" },
      el("div", "scale faint", el("span", "", text(top)), el("span", "", "0")),
      el("div", "ground", el("div", { className: "area", style: { clipPath: `polygon(0 100%, ${corners}, 100% 100%)` } }))));
}

/** @param {{samples: ClockSample[] | null}} history */
export function clockPlots({ samples }) {
  if (!samples || samples.length < 2) {
    return note("The coordinator has only just begun to measure.");
  }
  const seconds = samples.map(({ time }) => (Date.parse(time) - Date.parse(samples[0].time)) / 1000);
  const span = seconds[seconds.length - 1];
  const rates = samples.slice(1).flatMap(({ lag_seconds: lag }, i) => {
    const rate = Math.max(0, 1 - (lag - samples[i].lag_seconds) / (seconds[i + 1] - seconds[i]));
    return [[seconds[i] / span, rate], [seconds[i + 1] / span, rate]];
  });
  return [
    plot("rate", "Rate", rates, 1, (rate) => `${rate.toFixed(2)}×`),
    plot("lag", "Lag", samples.map(({ lag_seconds: lag }, i) => [seconds[i] / span, lag]), 1, duration),
    el("div", "span faint", el("span", "", `${duration(span)} ago`), el("span", "", "now")),
  ];
}

/** @param {Cost} cost */
function cause({ kind, breakpoint, host, reason }) {
  const what = { hold: "a hold", copying: "copying", waiting: "waiting to stop the fleet", brake: `the brake on ${host}` }[kind];
  return el("div", "wraps", breakpoint ? [el("a", { href: link("hits", "", { breakpoint }) }, `breakpoint ${breakpoint}`), ": "] : "", what, reason && `, ${reason}`);
}

/** @param {Cost[]} costs the largest first */
export const costTable = (costs) => el("div", { id: "costs" },
  costs.length === 0 ? note("Nobody's work has cost the fleet time in the last minute.")
    : table(["In the last minute", "Work", "Lost", "Share"], costs.slice(0, listedCosts).map((cost) =>
      row([cost.kind, cost.user, cost.breakpoint, cost.host, cost.reason].join(), [cost.user ?? "lull", !cost.now && el("span", "faint", " (ended)")], cause(cost),
        duration(cost.lost_seconds), `${(100 * cost.share).toFixed(1)}%`))),
  costs.length > listedCosts && note(`And ${count(costs.length - listedCosts, "smaller cause")}.`));
