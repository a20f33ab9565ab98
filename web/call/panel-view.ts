// On a phone the picture is the page, and the files, devices and connection are in a panel that opens over it.

import { findElement } from "./dom.js";

function setPanelOpen(isOpen: boolean): void {
  findElement("#panel").toggleAttribute("data-open", isOpen);
  findElement("#open-panel").ariaExpanded = String(isOpen);
}

export function openPanel(): void {
  setPanelOpen(true);
  findElement("#panel").scrollTop = 0;
}

function closePanel(): void {
  setPanelOpen(false);
  findElement("#open-panel").focus();
}

function handleKey({ key, defaultPrevented }: KeyboardEvent): void {
  // On a computer the panel is always shown, and has no Close button. A dialog takes the key for itself.
  const isClosable = findElement("#close-panel").checkVisibility() && !document.querySelector("dialog[open]");
  if (key === "Escape" && !defaultPrevented && isClosable) closePanel();
}

export function showPanel(): void {
  findElement("#open-panel").onclick = openPanel;
  findElement("#close-panel").onclick = closePanel;
  addEventListener("keydown", handleKey);
}
