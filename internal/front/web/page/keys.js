// The row of step buttons, and the keys that press them.

import { el } from "./dom.js";

/** The keys are those of VS Code, and the prompt's letters. */
const steps = {
  back: { text: "← Back", keys: ["Shift+F10", "b"] },
  next: { text: "Next", keys: ["F10", "n"] },
  step: { text: "Into", keys: ["F11", "s"] },
  stepout: { text: "Out", keys: ["Shift+F11", "o"] },
  remote: { text: "Next service", keys: ["r"] },
};

/**
 * @param {(keyof typeof steps)[]} kinds
 * @param {(kind: string) => void} take
 */
export const stepButtons = (kinds, take) => kinds.map((kind) =>
  el("button", { key: kind, className: "small repeats", name: kind, title: steps[kind].keys.join(" or "), onclick: () => take(kind) }, steps[kind].text));

addEventListener("keydown", (event) => {
  const isTyping = event.key.length === 1 && /** @type {Element} */ (event.target).matches("input:not([type=radio]), select");
  if (isTyping || event.ctrlKey || event.altKey || event.metaKey) {
    return;
  }
  const key = (event.shiftKey ? "Shift+" : "") + event.key;
  const kind = Object.entries(steps).find(([, { keys }]) => keys.includes(key))?.[0];
  const button = kind && document.querySelector(`#stepping button[name=${kind}]`);
  if (button instanceof HTMLElement) {
    event.preventDefault();
    button.click();
  }
});
