// Groups and hosts. Processes are drawn only for the group or host that is
// picked, so that the page stays small however large the fleet is.

import { el, fill, note, panel, redrawer, table } from "./dom.js";
import { byName, count, duration } from "./text.js";

/** Past this many hosts, each is a square and not a name. */
const namedHosts = 60;
const listedProcesses = 300;

/** @typedef {{name: string, processes: number, look: string, remark: string}} Tile */

/**
 * @param {Process[]} processes
 * @param {"group" | "host"} key
 */
function split(processes, key) {
  /** @type {Map<string, Process[]>} */
  const parts = new Map();
  for (const process of processes) {
    parts.set(process[key], parts.get(process[key]) ?? []).get(process[key])?.push(process);
  }
  return parts;
}

/**
 * A panel of tiles, one of which can be picked to list its processes.
 * @param {string} title
 * @param {"group" | "host"} key
 */
function tilePanel(title, key) {
  const [grid, list] = [el("div", { id: `${key}s` }), el("div", { id: `${key}-processes`, className: "scroll" })];
  const filter = el("input", { type: "search", className: "tool", placeholder: "Filter", ariaLabel: `Filter ${key}s`, oninput: redraw });
  let picked = "";
  let [tiles, members] = [/** @type {Tile[]} */ ([]), split([], key)];

  /** @param {Tile} tile @param {boolean} small */
  const button = ({ name, processes, look, remark }, small) => {
    const label = `${name}: ${count(processes, "process")}${remark && `; ${remark}`}`;
    const onclick = () => { picked = picked === name ? "" : name; redraw(); };
    const plain = small && !remark;
    return el("button", { className: `tile ${look} ${plain ? "square" : ""}`, title: label, ariaLabel: label, ariaPressed: String(name === picked), onclick },
      !plain && el("span", "name", name), !plain && el("span", "faint", String(processes)));
  };
  const drawGrid = redrawer(grid, (/** @type {[Tile[], string]} */ [shown]) => {
    const small = key === "host" && shown.length > namedHosts;
    const [odd, usual] = [shown.filter((tile) => tile.remark), shown.filter((tile) => !tile.remark)];
    return [
      shown.length === 0 && note(`No ${key}s.`),
      odd.length > 0 && el("div", "odd scroll", ...odd.map((tile) => el("div", "row", button(tile, small), el("span", "warning", tile.remark)))),
      el("div", `scroll ${small ? "squares" : "tiles"}`, ...usual.map((tile) => button(tile, small))),
    ];
  });
  const drawList = redrawer(list, (/** @type {Process[]} */ processes) => [
    processes.length > 0 && table(["Process", "Group", "Host", "PID", ""],
      processes.toSorted((a, b) => byName(a.name, b.name)).slice(0, listedProcesses).map((p) =>
        [p.name, p.group, p.host, String(p.pid), el("span", "", p.note, p.warning && el("span", "aside warning", p.warning))])),
    processes.length > listedProcesses && note(`And ${processes.length - listedProcesses} more. For all of them, run: lull status --all`),
  ]);
  function redraw() {
    drawGrid([tiles.filter(({ name }) => name.toLowerCase().includes(filter.value.trim().toLowerCase())), picked]);
    drawList(members.get(picked) ?? []);
  }
  return {
    element: panel(title, filter, grid, list),
    /** @param {Tile[]} newTiles @param {Map<string, Process[]>} newMembers */
    draw(newTiles, newMembers) {
      [tiles, members] = [newTiles.toSorted((a, b) => byName(a.name, b.name)), newMembers];
      redraw();
    },
  };
}

/** @param {string} value @param {string} label */
const figure = (value, label) => el("div", "figure", el("b", "", value), el("span", "faint", label));

export function fleetPanels() {
  const [summary, groups, hosts] = [el("div", { id: "summary" }), tilePanel("Groups", "group"), tilePanel("Hosts", "host")];
  return {
    summary,
    groups: groups.element,
    hosts: hosts.element,
    /** @param {Status} status */
    draw(status) {
      const { clock, state } = status;
      const [processes, allHosts] = [status.processes ?? [], status.hosts ?? []];
      const [byGroup, byHost] = [split(processes, "group"), split(processes, "host")];
      const silent = new Set(allHosts.filter((host) => host.silent).map((host) => host.name));
      fill(summary,
        figure(processes.length.toLocaleString("en"), "processes"),
        figure(byGroup.size.toLocaleString("en"), "groups"),
        figure(allHosts.length.toLocaleString("en"), "hosts"),
        !clock.learning && figure(duration(clock.lag_seconds), clock.catching_up || clock.repaying ? "behind real time, catching up" : "behind real time"),
        state === "running" && !clock.learning && figure(`${Number(clock.rate.toPrecision(3))}×`, "clock rate"),
        clock.lag_warning && el("p", "warning", `Note: ${clock.lag_warning}.`),
        clock.stops_off && el("p", "warning", `Stops are off: ${clock.stops_off}`),
        status.outside && el("p", "warning", `Outside the fleet: ${status.outside.slice(0, 8).map(({ name }) => name).join(", ")}. \`lull status\` lists them all, and says why.`));
      groups.draw([...byGroup].map(([name, members]) => {
        const lost = members.filter((process) => silent.has(process.host)).length;
        return { name, processes: members.length, look: lost > 0 ? "lost" : state, remark: lost > 0 ? `${lost} on silent hosts` : "" };
      }), byGroup);
      hosts.draw(allHosts.map(({ name }) => ({
        name,
        processes: byHost.get(name)?.length ?? 0,
        look: silent.has(name) ? "lost" : state,
        remark: silent.has(name) ? "silent" : name === clock.brake ? "slows the fleet's clock" : "",
      })), byHost);
    },
  };
}
