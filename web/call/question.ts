import { findElement, setText } from "./dom.js";

let isQuestionRelevant: () => boolean = (): boolean => true;

function getDialog(): HTMLDialogElement {
  return findElement("#question") as HTMLDialogElement;
}

/**
 * Resolves with whether the user agrees. `confirm` would block the thread that renders the status and the pictures.
 * Once `isRelevant` returns false, `closeObsoleteQuestion` answers No.
 */
export function askQuestion(text: string, isRelevant: () => boolean = (): boolean => true): Promise<boolean> {
  const dialog = getDialog();
  // One answer must not apply to two questions.
  if (dialog.open) return Promise.resolve(false);
  const { promise, resolve } = Promise.withResolvers<boolean>();
  isQuestionRelevant = isRelevant;
  setText("#question-text", text);
  // The event "close" waits for the next rendering, which a hidden tab does not get.
  findElement("[value=yes]", dialog).onclick = (): void => resolve(true);
  dialog.onclose = (): void => {
    if (!dialog.open) resolve(false);
  };
  dialog.showModal();
  return promise;
}

export function closeObsoleteQuestion(): void {
  if (getDialog().open && !isQuestionRelevant()) getDialog().close();
}
