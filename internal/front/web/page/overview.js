// The fleet at a glance: its hits and breakpoints, beside its groups and hosts.

import { breakpointList } from "./breakpoints.js";
import { clockPlots, costTable } from "./clock.js";
import { el } from "./dom.js";
import { groupsPanel, hostsPanel, summary } from "./fleet.js";
import { hitList } from "./hits.js";
import { ask } from "./readings.js";
import { hostStops } from "./stops.js";
import { panel, show } from "./widgets.js";

const everyMs = 2000;
const newestHits = 8;

export function overview() {
  const status = ask("status", "status", {}, everyMs);
  const hits = hitList({}, newestHits);
  return el("div", { id: "overview" }, show(status, summary),
    el("div", "columns",
      el("div", "",
        panel("Newest hits", [hits.remark, el("a", { href: "#/hits" }, "Search all")], hits.list),
        panel("Breakpoints", el("a", { href: "#/code" }, "Set one"), breakpointList(() => true)),
        panel("How each host stopped in the latest pause", null, show(ask("stops", "timeline", {}, everyMs), ({ hosts }) => hostStops(hosts ?? [])))),
      el("div", "", status.data && [
        groupsPanel(status.data),
        panel("The fleet's clock", null, show(ask("clock", "clock-history", {}, everyMs), clockPlots), costTable(status.data.costs ?? [])),
        hostsPanel(status.data),
      ])));
}
