// Views describe the page afresh each time, and `patch` changes only what differs. So whatever the browser keeps in an
// element survives new data: the focus, typed text, a selection, a scroll position. A string only ever becomes text, never markup.

/**
 * Describes an element.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Properties<HTMLElementTagNameMap[Tag]> | string} properties or just the class
 * @param {Content[]} children
 * @returns {Description}
 */
export const el = (tag, properties, ...children) =>
  ({ tag, properties: typeof properties === "string" ? { className: properties } : properties, children });

/** @type {WeakMap<Node, {identity: string, description: Description | string}>} */
const drawn = new WeakMap();

/**
 * Makes an element's children match their descriptions.
 * @param {Element} parent
 * @param {Content} content
 */
export function patch(parent, content) {
  /** @type {(() => void)[]} */
  const effects = [];
  patchChildren(parent, content, effects);
  effects.forEach((effect) => effect());
}

/**
 * Names each child by its key, or else its position. An element is reused only for the same tag and property names, so none is ever left over.
 * @param {Content} content
 * @param {string} position
 * @param {Map<string, Description | string>} named
 */
function identify(content, position, named) {
  if (Array.isArray(content)) {
    content.forEach((child, i) => identify(child, `${position}.${i}`, named));
  } else if (content) {
    const identity = typeof content === "string" ? position : `${content.tag} ${Object.keys(content.properties)} ${content.properties.key ?? position}`;
    named.set(named.has(identity) ? identity + position : identity, content);
  }
  return named;
}

/** @param {Element} parent @param {Content} content @param {(() => void)[]} effects */
function patchChildren(parent, content, effects) {
  const wanted = identify(content, "", new Map());
  /** @type {Map<string, ChildNode>} */
  const kept = new Map();
  for (const node of [...parent.childNodes]) { // removals come first, since a node that is moved loses the focus
    const identity = drawn.get(node)?.identity;
    if (identity !== undefined && wanted.has(identity)) {
      kept.set(identity, node);
    } else {
      node.remove();
    }
  }
  let next = parent.firstChild;
  for (const [identity, description] of wanted) {
    const node = kept.get(identity) ?? (typeof description === "string" ? document.createTextNode("") : document.createElement(description.tag));
    const before = drawn.get(node)?.description;
    if (description !== before) {
      if (typeof description === "string") {
        node.nodeValue = description;
      } else {
        patchElement(/** @type {HTMLElement} */ (node), typeof before === "object" ? before.properties : {}, description, effects);
      }
      drawn.set(node, { identity, description });
    }
    if (node === next) {
      next = node.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
  }
}

/** @param {HTMLElement} element @param {Record<string, any>} before @param {Description} description @param {(() => void)[]} effects */
function patchElement(element, before, { properties, children }, effects) {
  patchChildren(element, children, effects); // first, since the value of a select needs its options
  for (const [name, value] of Object.entries(properties)) {
    if (name === "style") {
      Object.assign(element.style, value);
    } else if (name === "effect") {
      if (value.on !== before.effect?.on) {
        effects.push(() => value.run(element));
      }
    } else if (name !== "key" && value !== before[name]) {
      Reflect.set(element, name, value);
    }
  }
}
