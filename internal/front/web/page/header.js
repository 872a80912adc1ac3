// The links to the views, the fleet's state, and the user.

import { link } from "./address.js";
import { coordinatorTime } from "./api.js";
import { el } from "./dom.js";
import { continueButton, holdingFailure } from "./holding.js";
import { leave, session } from "./session.js";
import { count, duration, position, sentence } from "./text.js";

const tabs = [["", "Fleet"], ["code", "Code"], ["hits", "Hits"], ["requests", "Requests"]];

/** Each tab leads back to where the user left it. */
const lastAddresses = new Map(tabs.map(([view]) => [view, `#/${view}`]));

/** A user who goes to another view has read why the last hold ended. */
const forgetEnding = () => { session.ending = session.keptStop = undefined; };

export function header() {
  const { user, state, isLost, ending } = session;
  const current = /^#\/(\w*)/.exec(location.hash)?.[1] ?? "";
  if (current && user) {
    lastAddresses.set(current, location.hash);
  }
  return [
    el("a", { className: "brand", href: "#/" }, "lull"),
    user && el("nav", "", tabs.map(([view, name]) => el("a", { href: lastAddresses.get(view), onclick: forgetEnding, ariaCurrent: view === current ? "page" : null }, name))),
    el("div", { id: "state" }, isLost ? outage() : state && describe(state, ending)),
    user && el("div", { id: "user" }, `${user.name} (${user.role})`, el("button", { onclick: leave }, "Log out")),
  ];
}

/** @param {string} look @param {string} text */
const pill = (look, text) => el("span", { className: `pill ${look}`, role: "status" }, text);

function outage() {
  const { coordinators = [] } = session;
  const others = coordinators.length > 1 ? coordinators.filter((address) => address !== location.host) : [];
  return [
    pill("lost", "No answer"),
    el("span", "", "The coordinator does not answer, so this page may be out of date.",
      others.map((address, i) => [i === 0 ? " Go on at " : " or ", el("a", { href: `https://${address}/${location.hash}` }, address)])),
  ];
}

/** @param {FleetState} state @param {string | undefined} ending why the last hold ended */
function describe({ state, hit, holds = [], queued, notice, kept_stop: kept = session.keptStop }, ending) {
  const remark = notice ? sentence(notice) : ending;
  return [
    pill(state, state === "paused" ? "Paused" : "Running"),
    el("span", "",
      hit && el("a", { href: "#/stop", title: "Follow this stop and its steps" }, `at ${position(hit)} in ${hit.process}`),
      holds.map(({ owner, reason, expires }) =>
        el("span", { className: "hold", title: reason }, " held by ", el("b", "", owner), !hit && ` (${reason})`, " for up to ",
          el("time", { dateTime: expires }, duration((Date.parse(expires) - coordinatorTime()) / 1000)))),
      queued > 0 && el("span", "faint", ` ${count(queued, "more hit")} queued`),
      remark && el("span", "warning", ` ${remark}`),
      remark && kept && [" ", el("a", { href: link("hit", kept) }, "Open the kept stop")]),
    holdingFailure(), continueButton(),
  ];
}
