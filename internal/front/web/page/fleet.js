// Groups and hosts. Processes are drawn only for the group or host that is
// picked, so that the page stays small however large the fleet is.

import { address, here, link } from "./address.js";
import { el } from "./dom.js";
import { snapshotButton, snapshotFailure } from "./taking.js";
import { byName, clockTime, count, duration, matches, plural } from "./text.js";
import { filterBox, note, panel, row, table } from "./widgets.js";

/** Past this many hosts, each is a square and not a name. */
const namedHosts = 60;
const listedProcesses = 300;
const listedCrashes = 3;

/** @typedef {{name: string, members: Process[], look: string, remark: string}} Tile */

const filters = { group: filterBox(), host: filterBox() };

/**
 * A panel of tiles, one of which can be picked to list its processes.
 * @param {string} title
 * @param {"group" | "host"} key
 * @param {Tile[]} tiles
 */
function tilePanel(title, key, tiles) {
  const pickedName = address().query[key];
  const picked = tiles.find(({ name }) => name === pickedName);
  const shown = tiles.filter(({ name }) => matches(name, filters[key].text)).sort((a, b) => byName(a.name, b.name));
  const [odd, usual] = [shown.filter((tile) => tile.remark), shown.filter((tile) => !tile.remark)];
  const small = key === "host" && shown.length > namedHosts;
  /** @param {Tile} tile */
  const button = ({ name, members, look, remark }) => {
    const label = `${name}: ${count(members.length, "process")}${remark && `; ${remark}`}`;
    const onclick = () => location.replace(here({ [key]: name === pickedName ? "" : name }));
    const plain = small && !remark;
    return el("button", { key: name, className: `tile ${look} ${plain ? "square" : ""}`, title: label, ariaLabel: label, ariaPressed: String(name === pickedName), onclick },
      !plain && [el("span", "name", name), el("span", "faint", String(members.length))]);
  };
  return panel(title, filters[key].draw(`Filter ${key}s`),
    el("div", { id: `${key}s` },
      shown.length === 0 && note(`No ${key}s.`),
      odd.length > 0 && el("div", "odd scroll", odd.map((tile) => el("div", { key: tile.name, className: "row" }, button(tile), el("span", "warning", tile.remark)))),
      el("div", `scroll ${small ? "squares" : "tiles"}`, usual.map(button))),
    picked && key === "group" && el("p", "row",
      el("a", { className: "button primary", href: link("code", picked.name) }, `Open the code of ${picked.name}`),
      el("a", { className: "button", href: link("hits", "", { group: picked.name }) }, "List its hits"),
      snapshotButton({ group: picked.name }, "Snapshot it now")),
    key === "group" && snapshotFailure(),
    picked && el("div", { id: `${key}-processes`, className: "scroll" }, processTable(picked.members)));
}

/** @param {Process[]} processes */
const processTable = (processes) => [
  processes.length > 0 && table(["Process", "Group", "Host", "PID", ""],
    processes.toSorted((a, b) => byName(a.name, b.name)).slice(0, listedProcesses).map((p) =>
      row(`${p.host} ${p.pid}`, p.name, p.group, p.host, String(p.pid), [el("span", "aside", p.note), el("span", "aside warning", p.warning)]))),
  processes.length > listedProcesses && note(`And ${processes.length - listedProcesses} more. For all of them, run: lull status --all`),
];

/** @param {Status} status */
export function groupsPanel({ processes, hosts, state }) {
  const silent = new Set(hosts?.filter((host) => host.silent).map((host) => host.name));
  return tilePanel("Groups", "group", [...Map.groupBy(processes ?? [], (p) => p.group)].map(([name, members]) => {
    const lost = members.filter((process) => silent.has(process.host)).length;
    return { name, members, look: lost > 0 ? "lost" : state, remark: lost > 0 ? `${lost} on silent hosts` : "" };
  }));
}

/** @param {Status} status */
export function hostsPanel({ processes, hosts, state, clock }) {
  const byHost = Map.groupBy(processes ?? [], (p) => p.host);
  return tilePanel("Hosts", "host", (hosts ?? []).map(({ name, silent }) =>
    ({ name, members: byHost.get(name) ?? [], look: silent ? "lost" : state, remark: silent ? "silent" : name === clock.brake ? "slows the fleet's clock" : "" })));
}

/** @param {string} value @param {string} label */
const figure = (value, label) => el("div", "figure", el("b", "", value), el("span", "faint", label));

/** @param {number} n @param {string} noun */
const tally = (n, noun) => figure(n.toLocaleString("en"), plural(n, noun));

/** @param {Readiness} readiness */
function whenReady({ always, windows = [] }) {
  if (always) {
    return "always, because a breakpoint has --always-ready";
  }
  return windows.length > 0 ? `in the windows of ${windows.slice(0, 8).map(({ user }) => user).join(", ")}` : "only in a window, and none is open. `lull send` opens one";
}

/** @param {Status} status */
export const summary = ({ processes, hosts, clock, readiness, lag_warning: lagAhead, state, outside, disk, gap, crashed = [] }) => el("div", { id: "summary" },
  tally(processes?.length ?? 0, "process"),
  tally(new Set(processes?.map(({ group }) => group)).size, "group"),
  tally(hosts?.length ?? 0, "host"),
  !clock.learning && figure(duration(clock.lag_seconds), clock.catching_up || clock.repaying ? "behind real time, catching up" : "behind real time"),
  state === "running" && !clock.learning && figure(`${Number(clock.rate.toPrecision(3))}×`, "clock rate"),
  readiness?.only_in_windows && el("p", "faint", `Ready for stops: ${whenReady(readiness)}.`),
  [lagAhead, clock.lag_warning, disk && `the coordinator ${disk}`, gap].map((text) => text && el("p", "warning", `Note: ${text}.`)),
  crashed.slice(0, listedCrashes).map(({ process, host, how, time }) => el("p", "warning", `${process} on ${host} ${how}, at ${clockTime(time)}.`)),
  clock.stops_off && el("p", "warning", `Stops are off: ${clock.stops_off}`),
  outside && el("p", "warning", `Outside the fleet: ${outside.slice(0, 8).map(({ name }) => name).join(", ")}. \`lull status\` lists them all, and says why.`));
