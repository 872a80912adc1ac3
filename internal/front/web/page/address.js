// The address holds the view, its filter and its frame, so that Back and links work. It never holds an action, since any site can make a link.

/** @typedef {Record<string, string | number | undefined>} Query */

/** Returns the parts of an address such as #/hit/ID?frame=2. */
export function address() {
  const [, path = "", query = ""] = /^#\/?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  const [view, subject = ""] = path.split("/");
  return { view, subject: decodeURIComponent(subject), query: Object.fromEntries(new URLSearchParams(query)) };
}

/**
 * @param {string} view
 * @param {string} subject
 * @param {Query} query whose empty values are left out
 */
export function link(view, subject = "", query = {}) {
  const pairs = new URLSearchParams(Object.entries(query).flatMap(([name, value]) => (value ? [[name, String(value)]] : [])));
  return `#/${view}${subject && `/${encodeURIComponent(subject)}`}${pairs.size > 0 ? `?${String(pairs).replaceAll("%2F", "/")}` : ""}`;
}

/**
 * Returns a link to the present view, with some changes.
 * @param {Query} changes
 */
export function here(changes) {
  const { view, subject, query } = address();
  return link(view, subject, { ...query, ...changes });
}

/**
 * Reads a whole number from the address. It is 0 if it is missing.
 * @param {string} name
 */
export function numberIn(name) {
  const text = address().query[name] || "0";
  if (!/^\d{1,15}$/.test(text)) {
    throw new Error(`In this address, ${name} must be a whole number.`);
  }
  return Number(text);
}
