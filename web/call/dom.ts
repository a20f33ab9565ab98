export function findElement(selector: string, parent: ParentNode = document): HTMLElement {
  const element = parent.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`no element matches ${selector}`);
  return element;
}

export function showError(error: unknown): void {
  const banner = findElement("#error");
  banner.textContent = error instanceof Error ? error.message : String(error);
  banner.hidden = false;
}

/** Runs `action` on each click, and shows its failure in place of any earlier one. */
export function handleClick(element: HTMLElement, action: () => Promise<void>): void {
  element.onclick = (): void => {
    findElement("#error").hidden = true;
    action().catch(showError);
  };
}
