export function findElement(selector: string, parent: ParentNode = document): HTMLElement {
  const element = parent.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`no element matches ${selector}`);
  return element;
}

export function createElement(
  tagName: keyof HTMLElementTagNameMap,
  textContent: string,
  className: string = "",
): HTMLElement {
  return Object.assign(document.createElement(tagName), { textContent, className });
}

/** Leaves equal text alone, which a screen reader would announce again. */
export function setText(selector: string, text: string, parent: ParentNode = document): void {
  const element = findElement(selector, parent);
  if (element.textContent !== text) element.textContent = text;
}

export function setEnabled(selector: string, isEnabled: boolean): void {
  findElement(selector).toggleAttribute("disabled", !isEnabled);
}

/** Shows `text` to the user, and `error` only among the details for support. */
export function showError(text: string, error: unknown): void {
  Object.assign(findElement("#error"), { textContent: text, hidden: false });
  setText("#detail", String(error));
  console.warn(text, String(error));
}

/** Runs `action` on each click, and shows its failure in place of any earlier one. */
export function handleClick(
  element: HTMLElement,
  action: () => unknown,
  describeError: (error: unknown) => string,
): void {
  element.onclick = (): void => {
    findElement("#error").hidden = true;
    Promise.resolve()
      .then(action)
      .catch((error: unknown): void => showError(describeError(error), error));
  };
}
