// A group's source, in which a line can be given a breakpoint, beside the user's hits.

import { address, here, link, numberIn } from "./address.js";
import { breakpointList, kindOf, readBreakpoints } from "./breakpoints.js";
import { el } from "./dom.js";
import { hitList } from "./hits.js";
import { ask, redraw } from "./readings.js";
import { session } from "./session.js";
import { breakpointForm, outcome } from "./setting.js";
import { sourceFile } from "./source.js";
import { byName, matches } from "./text.js";
import { failure, filterBox, form, note, panel, reveal, show } from "./widgets.js";

const statusEveryMs = 5000;
const listedFiles = 300;
const listedHits = 15;

const search = filterBox();
let withLibraries = false;

/** @param {string} asked a group's name, or empty */
export const codeView = (asked) => show(ask("status", "status", {}, statusEveryMs), ({ processes, hosts }) => {
  const byGroup = Map.groupBy((processes ?? []).filter((p) => !p.not_go), (p) => p.group);
  const groups = [...byGroup.keys()].sort(byName);
  if (!asked) {
    return panel("Pick a group to open its code", null, groups.length === 0 && note("No Go service has joined the fleet yet."),
      el("div", { id: "groups", className: "tiles" }, groups.map((name) => el("a", { key: name, className: "button tile capture", href: link("code", name) }, el("span", "name", name)))));
  }
  const members = byGroup.get(asked) ?? [];
  const silent = new Set(hosts?.filter((host) => host.silent).map((host) => host.name));
  const member = members.find((p) => !silent.has(p.host) && !p.may_exec) ?? members.at(0);
  const hits = hitList({ owner: session.user?.name }, listedHits, true); // a breakpoint that is set here may hit in any group
  const allowed = session.user?.groups;
  const whyNone = allowed && asked && !allowed.split(",").includes(asked)
    ? `This group is not allowed: your ticket is only for the groups ${allowed}.` : "This group has no Go process now, so its code cannot be read.";
  /** @param {Event} event */
  const onchange = (event) => location.assign(link("code", /** @type {HTMLSelectElement} */ (event.target).value));
  return el("div", { id: "code" },
    panel("Files", el("select", { ariaLabel: "Group", value: asked, onchange }, [...new Set([...groups, asked])].map((name) => el("option", { key: name }, name))),
      member && fileList(member)),
    member ? filePanel(member, new Set(members.map(({ build }) => build)).size) : panel(asked, null, failure(whyNone)),
    el("div", "side",
      panel("Breakpoints", null, breakpointList(({ group }) => group === asked || group === "*", true)),
      panel("Your hits", hits.remark, hits.list)));
});

/** @param {string} file */
const folderOf = (file) => file.slice(0, file.lastIndexOf("/") + 1);

/** @param {string[]} files */
function commonFolder(files) {
  let folder = folderOf(files[0] ?? "");
  while (!files.every((file) => file.startsWith(folder))) {
    folder = folderOf(folder.slice(0, -1));
  }
  return folder;
}

/** @param {Process} member */
function fileList({ name: process, group, build }) {
  const reading = ask(`files ${build}`, "symbols", { process, kind: "sources", own: !withLibraries });
  const all = reading.data?.names ?? [];
  const [, typed = "", line] = /^(.*?)(?::(\d*))?$/.exec(search.text.trim()) ?? [];
  const [root, open] = [commonFolder(all), address().query.file];
  const found = all.filter((file) => file === typed || matches(file.slice(root.length), typed));
  const openBest = () => {
    const file = found.find((name) => name.endsWith(`/${typed}`)) ?? found[0];
    if (file) {
      location.assign(link("code", group, { file, line, set: line && 1 }));
    }
  };
  /** @param {[string, string[]]} entry */
  const folder = ([name, files]) => el("div", { key: name },
    name !== root && el("p", { className: "folder name", title: name }, name.slice(root.length, -1).split("/").slice(-3).join("/")),
    files.map((file) => el("a", { key: file, className: "name", title: file, href: link("code", group, { file }), ariaCurrent: file === open ? "page" : null }, file.slice(name.length))));
  return [
    form({ className: "row" }, openBest, search.draw("Find a file", "Find file.go:42")),
    el("label", "faint", el("input", { type: "checkbox", checked: withLibraries, onchange: () => { withLibraries = !withLibraries; redraw(); } }), " with libraries"),
    show(reading, ({ more = 0 }) => el("div", { id: "files", effect: { on: open, run: (box) => reveal(box, "[aria-current]") } },
      [...Map.groupBy(found.slice(0, listedFiles), folderOf)].map(folder),
      found.length === 0 && note("No file matches."),
      found.length > listedFiles && note(`And ${found.length - listedFiles} more. Type a part of the name.`),
      more > 0 && note(`The build has ${more} more files than can be listed.`))),
  ];
}

/** @param {Process} member @param {number} builds how many the group runs */
function filePanel({ name: process, group, build = "" }, builds) {
  const { file, set } = address().query;
  const line = numberIn("line");
  const status = el("div", { id: "outcome" }, outcome(group));
  if (!file) {
    return panel(`The code of ${group}`, null, status, note("Open a file to see its lines, or name a place here."), breakpointForm(group, ""));
  }
  const marks = new Map(readBreakpoints().data?.breakpoints.filter((b) => b.file === file && [group, "*"].includes(b.group)).map((b) => [b.line ?? 0, kindOf(b)]));
  const openedAt = location.hash;
  const close = () => {
    if (location.hash === openedAt) { // arming takes a moment, in which the user may have gone elsewhere
      /** @type {HTMLElement | null} */ (document.querySelector("#source .current button"))?.focus();
      location.replace(here({ set: "" }));
    }
  };
  return panel(el("span", { title: file }, file.split("/").slice(-2).join("/")), el("span", "faint", `as ${process} runs it`), status,
    builds > 1 && el("p", "warning", `Note: this group runs ${builds} builds, whose lines may differ.`),
    sourceFile(build, { process, file }, {
      line, marks, hint: "Set a snapshot, a capture or a logpoint here",
      pick: (n) => location.replace(here({ line: n, set: n === line && set ? "" : 1 })),
      below: set && breakpointForm(group, `${file}:${line}`, close),
    }));
}
