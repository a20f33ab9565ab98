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

export function showPanel(): void {
  findElement("#open-panel").onclick = openPanel;
  findElement("#close-panel").onclick = (): void => setPanelOpen(false);
}
