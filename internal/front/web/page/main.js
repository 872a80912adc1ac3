// The login, and which view the address names.

import { address } from "./address.js";
import { loggedIn, logIn } from "./api.js";
import { codeView } from "./code.js";
import { el, patch } from "./dom.js";
import { header } from "./header.js";
import { hitView, stopView } from "./hit.js";
import { hitsView } from "./hits.js";
import { overview } from "./overview.js";
import { drawWith, redraw } from "./readings.js";
import { requestsView } from "./requests.js";
import { beginSession, endSession, session } from "./session.js";
import { failure, form, note } from "./widgets.js";

/** @type {Map<string, (subject: string) => Content>} */
const views = new Map(Object.entries({ "": overview, code: codeView, hits: hitsView, requests: requestsView, hit: hitView, stop: stopView }));

function login() {
  /** @param {Record<string, string>} fields @param {HTMLFormElement} element */
  const submit = ({ ticket }, element) => {
    element.reset();
    try {
      logIn(ticket);
      beginSession();
    } catch (error) {
      endSession(error);
    }
  };
  return form({ className: "panel login" }, submit,
    el("h1", "", "Log in"),
    el("label", { htmlFor: "ticket" }, "Paste your ticket"),
    el("div", "row",
      el("input", { id: "ticket", name: "ticket", type: "password", placeholder: "lull1_…", autocomplete: "off", required: true, effect: { on: true, run: (box) => box.focus() } }),
      el("button", "primary", "Log in")),
    session.problem !== undefined && failure(session.problem),
    note("An administrator makes one with ", el("code", "", "lull invite --user NAME")));
}

function view() {
  if (!loggedIn()) {
    return login();
  }
  if (!session.state) { // a view is read after the state, so that no change goes unseen
    return note(session.isLost ? "The coordinator does not answer." : "Loading…");
  }
  try {
    const { view: name, subject } = address();
    return el("div", { key: name }, (views.get(name) ?? (() => failure("This address names no view.")))(subject));
  } catch (error) { // a link that was damaged
    return failure(error);
  }
}

// The second click of a double click would act again, or on whichever button has moved under the pointer.
addEventListener("click", (event) => {
  if (event.detail > 1 && /** @type {Element} */ (event.target).closest("button:not(.repeats)")) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });
addEventListener("hashchange", redraw);
setInterval(() => document.hidden || redraw(), 1000); // for countdowns, and lists that the pointer has left
drawWith(() => patch(document.body, [el("header", "", header()), el("main", { id: "view" }, view())]));
beginSession();
