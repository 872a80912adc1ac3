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

/**
 * @template {keyof Methods} Name
 * @param {Name} name
 * @param {Methods[Name][0]} request
 * @param {AbortSignal} [signal]
 * @returns {Promise<Methods[Name][1]>}
 */
export async function call(name, request, signal) {
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${localStorage.getItem(secretKey)}`, "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal,
  }).catch(() => {
    throw new Error("The coordinator does not answer.");
  });
  if (response.ok) {
    return response.json();
  }
  const { error } = await response.json().catch(() => ({ error: `The coordinator answered ${response.status}.` }));
  if (response.status === 401 || response.status === 403) {
    access.dispatchEvent(new CustomEvent("refused", { detail: error }));
  }
  throw new Error(error);
}
