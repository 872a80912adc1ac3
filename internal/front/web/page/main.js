// The login, the header, and which view the address names.

import { access, call, loggedIn, logIn, logOut } from "./api.js";
import { el, failure, fill, note, redrawer, repeat } from "./dom.js";
import { hitView } from "./hit.js";
import { overview } from "./overview.js";
import { count, duration, hitLink, position } from "./text.js";

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

let visit = new AbortController(); // ends at logout
let view = new AbortController(); // ends when another view is shown

/** Fires "changed" when the stop does, or a variable in it, or the coordinator is lost. */
const fleet = new EventTarget();

/** Twice the longest that a coordinator takes to answer a watch. */
const watchLimitMs = 6000;

/** @param {unknown} [problem] */
function showLogin(problem) {
  visit.abort();
  view.abort();
  logOut();
  const ticket = el("input", { id: "ticket", type: "password", placeholder: "lull1_…", autocomplete: "off", required: true });
  const form = el("form", "panel login",
    el("h2", "", "Log in"),
    el("label", { htmlFor: "ticket" }, "Paste your ticket"),
    el("div", "row", ticket, el("button", "", "Log in")),
    problem !== undefined && failure(problem),
    note("An administrator makes one with: lull invite --user NAME"));
  form.onsubmit = (event) => {
    event.preventDefault();
    try {
      logIn(ticket.value);
      start();
    } catch (error) {
      showLogin(error);
    }
  };
  fill(part("state"));
  fill(part("user"));
  fill(part("view"), form);
  ticket.focus();
}

function route() {
  if (!loggedIn()) {
    return;
  }
  view.abort();
  view = new AbortController();
  const [, name, id = ""] = location.hash.split("/");
  try {
    fill(part("view"), name === "hit" || name === "stop" ? hitView(decodeURIComponent(id), view.signal, fleet) : overview(view.signal));
  } catch (error) { // a link that was damaged
    fill(part("view"), failure(error));
  }
}

/** @param {FleetState} state */
function describe({ state, hit, holds = [], queued, notice }) {
  return [
    el("span", `pill ${state}`, state === "paused" ? "Paused" : "Running"),
    hit && el("a", { href: hitLink(hit) }, `at ${position(hit)} in ${hit.process}`),
    ...holds.map(({ owner, reason, expires }) =>
      el("span", "hold", "held by ", el("b", "", owner), ` (${reason}) for up to `, el("time", { dateTime: expires }))),
    queued > 0 && el("span", "faint", `${count(queued, "more hit")} queued`),
    notice && el("span", "warning", notice),
  ];
}

function countDown() {
  for (const time of part("state").querySelectorAll("time")) {
    time.textContent = duration((Date.parse(time.dateTime) - Date.now()) / 1000);
  }
}

function start() {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const draw = redrawer(part("state"), (/** @type {FleetState | null} */ state) =>
    state ? describe(state) : [el("span", "pill lost", "No answer"), el("span", "", "The coordinator does not answer, so this page may be out of date.")]);
  /** @type {FleetState | null} */
  let last = null;
  let isFirst = true;
  repeat(signal, 200, async () => {
    const before = last;
    const limited = () => AbortSignal.any([signal, AbortSignal.timeout(watchLimitMs)]);
    try {
      if (!last) {
        const user = await call("whoami", {}, limited());
        fill(part("user"), `${user.name} (${user.role})`, el("button", { onclick: () => showLogin() }, "Log out"));
      }
      last = await call("watch", { after: last?.version ?? 0 }, limited());
    } catch {
      last = null;
    }
    if (signal.aborted) {
      return;
    }
    draw(last);
    countDown();
    if (isFirst || !before && last) { // a view is read after the state, so that no change goes unseen, and again after an outage
      route();
    } else if (stopOf(before) !== stopOf(last)) {
      fleet.dispatchEvent(new Event("changed"));
    }
    isFirst = false;
  });
  view.abort();
  fill(part("view"), note("Loading…"));
}

/** @param {FleetState | null} state */
const stopOf = (state) => state && [state.state, state.stop, state.hit?.id, state.queued, state.sets].join();

const begin = () => (loggedIn() ? start() : showLogin());

access.addEventListener("refused", (event) => {
  if (!visit.signal.aborted) {
    showLogin(/** @type {CustomEvent} */ (event).detail);
  }
});
access.addEventListener("changed", begin);
addEventListener("hashchange", route);
setInterval(countDown, 1000);
begin();
