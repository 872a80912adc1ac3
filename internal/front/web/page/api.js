// Calls to the coordinator, with the secret of the user's ticket.

const secretKey = "lull-secret";
const ticketPrefix = "lull1_";
const fingerprintBytes = 32;

/** Fires "refused" when the coordinator does not accept the secret, and "changed" when another tab logs in or out. */
export const access = new EventTarget();

addEventListener("storage", ({ key }) => {
  if (key === secretKey || key === null) {
    access.dispatchEvent(new Event("changed"));
  }
});

export const loggedIn = () => localStorage.getItem(secretKey) !== null;

export const logOut = () => localStorage.removeItem(secretKey);

/** A tab becomes a session with the first thing that could hold the fleet. The id outlasts a reload, and ends with the tab. */
const sessionKey = "lull-session";

export const isSession = () => sessionStorage.getItem(sessionKey) !== null;

/** Ends the tab's stops and its hold now, and not once the coordinator misses it. */
export async function leaveSession() {
  if (isSession()) {
    await callInSession("end-session", {}, AbortSignal.timeout(3000)).catch(() => {}); // the coordinator then ends it by itself
    sessionStorage.removeItem(sessionKey);
  }
}

/**
 * Makes a call whose breakpoint or hold ends if this tab stops calling.
 * @template {keyof Methods} Name
 * @param {Name} name
 * @param {Methods[Name][0]} request
 * @param {AbortSignal} [signal]
 */
export function callInSession(name, request, signal) {
  const id = sessionStorage.getItem(sessionKey) ?? crypto.randomUUID();
  sessionStorage.setItem(sessionKey, id);
  return call(name, request, signal, { "Lull-Session": id });
}

/** @param {string} ticket */
export function logIn(ticket) {
  const secret = secretOf(ticket.trim());
  if (!secret) {
    throw new Error(`That is not a whole ticket. Copy the full line, which starts with ${ticketPrefix}.`);
  }
  localStorage.setItem(secretKey, secret);
}

/** @param {string} ticket */
function secretOf(ticket) {
  try {
    const data = atob(ticket.slice(ticketPrefix.length).replaceAll("-", "+").replaceAll("_", "/"));
    return ticket.startsWith(ticketPrefix) && /^[!-~]+ ([!-~]+)$/.exec(data.slice(fingerprintBytes))?.[1];
  } catch {
    return undefined;
  }
}

/** The status of a call that the fleet is not in the state for. */
export const conflict = 409;

/** A CallError has the HTTP status of the answer, or 0 if there was none. */
class CallError extends Error {
  /** @param {string} message @param {number} status */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/**
 * Reports whether asking again may help: there was no answer, the fleet was in another state, or a part of it was unavailable.
 * @param {unknown} error
 */
export const isPassing = (error) => error instanceof CallError && [0, conflict, 421, 502, 503, 504].includes(error.status);

/** @param {unknown} error */
export const isUnavailable = (error) => isPassing(error) && /** @type {CallError} */ (error).status !== conflict;

/**
 * Reports whether a call that failed may have taken effect.
 * @param {unknown} error
 */
export const isInDoubt = (error) => error instanceof CallError && [0, 502, 503, 504].includes(error.status);

let clockOffsetMs = 0;

/** Returns the time on the coordinator's clock, to within a second. The browser's own may be wrong by any amount. */
export const coordinatorTime = () => performance.now() + clockOffsetMs;

/**
 * @template {keyof Methods} Name
 * @param {Name} name
 * @param {Methods[Name][0]} request
 * @param {AbortSignal} [signal]
 * @param {Record<string, string>} [headers]
 * @returns {Promise<Methods[Name][1]>}
 */
export async function call(name, request, signal, headers) {
  const noAnswer = () => {
    throw new CallError("The coordinator does not answer.", 0);
  };
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${localStorage.getItem(secretKey)}`, "Content-Type": "application/json", ...(name === "requests" && { "Lull-Polling": "1" }), ...headers },
    body: JSON.stringify(request),
    signal,
  }).catch(noAnswer);
  const offsetMs = Date.parse(response.headers.get("Date") ?? "") + 500 - performance.now();
  if (Math.abs(offsetMs - clockOffsetMs) > 1000) { // the header has whole seconds, and a countdown must not jitter
    clockOffsetMs = offsetMs;
  }
  if (response.ok) {
    return response.json().catch(noAnswer);
  }
  const { error } = await response.json().catch(() => ({ error: `The coordinator answered ${response.status}.` }));
  if (response.status === 401 || response.status === 403 && name === "whoami") { // the second is a ticket that is not a user's
    access.dispatchEvent(new CustomEvent("refused", { detail: error }));
  }
  throw new CallError(error, response.status);
}
