import type { FileDescription } from "../src/index.js";
import { createElement, findElement, handleClick, setText } from "./dom.js";

/** Buttons by their text. */
export type Actions = Record<string, () => unknown>;

/** The newest actions of each row. */
const rowActions = new WeakMap<HTMLElement, Actions>();

export function setRowName(row: HTMLElement, { name, directory, originalName }: Partial<FileDescription>): void {
  const path = [directory, name].filter(Boolean).join("/");
  row.dataset.name = originalName ? originalName : path;
  setText(".name", originalName ? `${path} (sent as ${originalName})` : path, row);
}

export function createFileRow(description: Partial<FileDescription>): HTMLElement {
  const template = findElement("#file-template") as HTMLTemplateElement;
  const row = findElement("li", template.content).cloneNode(true) as HTMLElement;
  setRowName(row, description);
  row.tabIndex = -1;
  return row;
}

/**
 * Keeps each button whose text is still in `actions`, so that progress takes neither a click nor the focus from it.
 * The focus of a removed button moves to the first new one, such as Resume after Pause, or else to the row.
 */
export function renderFileRow(
  row: HTMLElement,
  summary: string,
  actions: Actions,
  describeError: (error: unknown) => string,
): void {
  setText(".summary", summary, row);
  rowActions.set(row, actions);
  const container = findElement(".actions", row);
  const hadFocus = container.contains(document.activeElement);
  let firstNewButton: HTMLElement | undefined;
  for (const button of [...container.children]) if (!(button.textContent in actions)) button.remove();
  for (const [index, text] of Object.keys(actions).entries()) {
    const next = container.children[index] ?? null;
    if (next?.textContent === text) continue;
    const runAction = (): unknown => rowActions.get(row)?.[text]?.();
    const button = container.insertBefore(createElement("button", text), next);
    handleClick(button, runAction, describeError);
    firstNewButton ??= button;
  }
  if (hadFocus && !container.contains(document.activeElement)) (firstNewButton ?? row).focus({ preventScroll: true });
}
