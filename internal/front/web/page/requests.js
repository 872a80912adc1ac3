// The requests in flight, and the line at which each waits.

import { address, link, numberIn } from "./address.js";
import { el } from "./dom.js";
import { ask } from "./readings.js";
import { snapshotButton, snapshotFailure } from "./taking.js";
import { count, duration, position, shortFunction } from "./text.js";
import { filterForm, filterOptions, fold, note, panel, row, show, steady, table } from "./widgets.js";

/** Each listing asks every host. */
const everyMs = 5000;
const listedPlaces = 100;
const listedAlike = 100;
/** @type {[string, string][]} */
const ages = [["0", "any"], ["100", "over 100 ms"], ["2000", "over 2 s"], ["30000", "over 30 s"]];

export function requestsView() {
  const { older = "0", group = "", mine } = address().query;
  const reading = ask(`requests ${location.hash}`, "requests", { older_ms: numberIn("older"), group, mine: Boolean(mine) }, everyMs);
  /** @param {Event} event */
  const onchange = (event) => /** @type {HTMLInputElement} */ (event.target).form?.requestSubmit();
  return [
    filterForm("requests",
      el("label", "field", "Age", el("select", { name: "older", value: older, onchange }, filterOptions(ages, older, `over ${older} ms`))),
      el("label", "field", "Group", el("input", { name: "group", value: group, spellcheck: false })),
      el("div", "row", el("button", "primary", "Filter"), el("label", "", el("input", { type: "checkbox", name: "mine", checked: Boolean(mine), onchange }), " only mine"))),
    panel("Requests in flight", el("span", "faint", "the oldest first; those that wait alike share a row"), snapshotFailure(),
      el("div", { id: "requests" }, show(reading, (list) => requestTable(steady("requests", location.hash, list))))),
  ];
}

/** @param {RequestList} list */
function requestTable({ requests, possible_cycles: possible = [], unlisted }) {
  const inCycle = new Set(possible.flat());
  const places = [...Map.groupBy(requests ?? [], (r) => (inCycle.has(r.id) ? r.id : [r.stream, r.group, r.file, r.line, r.state, r.unproven, r.waits_for, r.may_wait_for].join())).values()];
  places.sort(([a], [b]) => Number(Boolean(a.stream)) - Number(Boolean(b.stream))); // streams are old by design
  return [
    possible.map((ids) => el("p", "warning", `Possible deadlock, not proven: ${ids.join(" waits for ")}, which waits for ${ids[0]}.`)),
    places.length === 0 ? note("No request matches.") : table(["Age", "Request", "Now at", ""], places.slice(0, listedPlaces).map(requestRow)),
    places.length > listedPlaces && note(`And ${count(places.length - listedPlaces, "more place")}. Filter by age or group.`),
    unlisted.slice(0, listedPlaces).map(({ host, process, why }) => el("p", "warning", `Not listed: ${process ?? `host ${host}`}: ${why}`)),
  ];
}

/** @param {InFlight[]} alike the oldest first */
function requestRow([r, ...others]) {
  return row(r.id, duration(r.age_ms / 1000),
    el("div", "wraps", r.stream && [el("span", "kind log", "stream"), " "], el("code", "", r.operation),
      others.length > 0 && fold(`like ${r.id}`, el("b", "", `and ${others.length.toLocaleString("en")} more`), () => [
        others.slice(0, listedAlike).map(alikeRow), others.length > listedAlike && note("For the rest, run: lull requests --json")]),
      el("span", "aside faint", `${r.id}, through ${r.through.join(" → ")}${r.tag ? `, tagged ${r.tag}` : ""}`)),
    el("div", "wraps",
      r.file ? [el("code", "", shortFunction(r.function)), " ", el("a", { href: link("code", r.group, { file: r.file, line: r.line }) }, position(r))] : "it moved too fast to be read",
      el("span", "aside faint", `${r.process}, ${r.state}`),
      r.waits_for && el("span", "aside warning", `waits for a lock that ${r.waits_for} holds`),
      r.may_wait_for && el("span", "aside warning", `waits for a lock that ${r.may_wait_for} may hold`),
      r.unproven && el("span", "aside warning", "the request only started this goroutine")),
    snapshotButton({ request: r.id }, "Snapshot", "small"));
}

/** @param {InFlight} r */
const alikeRow = (r) => el("div", { key: r.id, className: "row" },
  el("code", "", r.operation), el("span", "faint", `${r.id}, for ${duration(r.age_ms / 1000)}`), snapshotButton({ request: r.id }, "Snapshot", "small"));
