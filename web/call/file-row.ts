import type { FileDescription } from "../src/index.js";
import { createElement, findElement, handleClick, setText } from "./dom.js";

/** Buttons by their text. */
export type Actions = Record<string, () => unknown>;

export function createFileRow({ name, directory, originalName }: Partial<FileDescription>): HTMLElement {
  const template = findElement("#file-template") as HTMLTemplateElement;
  const row = findElement("li", template.content).cloneNode(true) as HTMLElement;
  const path = [directory, name].filter(Boolean).join("/");
  row.dataset.name = originalName ? originalName : path;
  setText(".name", originalName ? `${path} (sent as ${originalName})` : path, row);
  return row;
}

/** Keeps the buttons while their texts are the same, so that progress does not interrupt a click. */
export function renderFileRow(
  row: HTMLElement,
  summary: string,
  actions: Actions,
  describeError: (error: unknown) => string,
): void {
  setText(".summary", summary, row);
  const container = findElement(".actions", row);
  if (container.textContent === Object.keys(actions).join("")) return;
  container.replaceChildren();
  for (const [text, action] of Object.entries(actions)) {
    handleClick(container.appendChild(createElement("button", text)), action, describeError);
  }
}
