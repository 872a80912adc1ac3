// How things are worded.

/**
 * @param {number} n
 * @param {string} noun
 */
export const plural = (n, noun) => `${noun}${n === 1 ? "" : noun.endsWith("s") ? "es" : "s"}`;

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${n.toLocaleString("en")} ${plural(n, noun)}`;

/** lull build adds these empty functions, as the places of the locations error and handler-panic. */
const failures = new Map([["runtime.lullHandlerError", "An error"], ["runtime.lullHandlerPanic", "A recovered panic"]]);

/**
 * Says how a request has failed, if a hit or a frame is in one of lull's functions for that.
 * @param {{function: string}} place
 */
export const failureAt = (place) => failures.get(place.function);

/** @param {string} name with its import path */
export const shortFunction = (name) => name.replace(/^[^([]*\//, "");

/** @param {{file?: string, line?: number, not_allowed?: boolean}} place */
export const position = ({ file = "?", line = 0, not_allowed }) => (not_allowed ? "(not allowed)" : `${file.split("/").slice(-2).join("/")}:${line}`);

/** @param {number} seconds */
export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  if (seconds < 1) {
    return `${Math.max(0, Math.round(seconds * 1000))} ms`;
  }
  if (whole < 60) {
    return `${whole} s`;
  }
  const minutes = Math.floor(whole / 60);
  return minutes < 60 ? `${minutes} min ${whole % 60} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @param {string} time */
export const clockTime = (time) => new Date(time).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 });

/** @param {Frame} frame */
export function gapText({ gap, process, address, awaits, loop }) {
  if (loop === "apply") return "untraced: this applies a replicated log, and no proposer is known here; the work may be for another member's entry, an unmarked one, or a batch";
  if (loop === "batch") return "untraced: this loop works for any number of requests at once, and lull does not list them";
  const caller = process || "the caller";
  switch (gap) {
    case "crashed": return `crashed: ${caller} is gone, and its frames with it`;
    case "returned": return `returned: ${caller} no longer waits for this call`;
    case "unknown": return "unknown: no host reports the caller; it may be in another fleet, on a host that was cut off or forgotten, or gone";
    case "not-read": return `not read: ${caller} could not be read`;
    case "too-late": return `too late: ${caller} was running, and was not reached before it went on`;
    case "not-kept": return `not kept: ${caller} is not in this snapshot`;
    case "not-allowed": return `not allowed: ${caller} is in a group that your ticket leaves out`;
    case "unreachable": return `unreachable: the host of ${caller} did not answer`;
    case "unserved": return "unserved: the call or its reply is on its way, or its server is outside the fleet or not built with lull build";
    case "outside": return `outside: ${awaits?.kind} at ${awaits?.address ?? "an unknown address"}${awaits?.query ? `, with ${JSON.stringify(awaits.query)}` : ""}`;
    case "foreign": return `foreign: a service not built with lull build passed the trace on, and called from ${address || "an unknown address"}`;
    default: return "untraced: a caller outside the fleet or not built with lull build, or work handed over with no context";
  }
}

/** @param {Frame} frame */
export const functionOf = (frame) => frame.name ?? shortFunction(frame.function);

/**
 * Reports whether a frame is in the program's own code, and is no generated stub or interceptor.
 * @param {Frame} frame
 */
export const isOwn = ({ gap, library, plumbing }) => !gap && !library && !plumbing;

/** @param {string} text one of the coordinator's, which begin in lower case */
export const sentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}${text.endsWith(".") ? "" : "."}`;

/**
 * Reports whether a text has what the user has typed into a filter.
 * @param {string} text
 * @param {string} typed
 */
export const matches = (text, typed) => text.toLowerCase().includes(typed.trim().toLowerCase());

/** Orders names so that api-2 comes before api-10. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;
