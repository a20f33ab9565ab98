import { findElement, setText } from "./dom.js";

/** Resolves with whether the user agrees. `confirm` would block the thread that renders the status and the pictures. */
export function askQuestion(text: string): Promise<boolean> {
  const dialog = findElement("#question") as HTMLDialogElement;
  // One answer must not apply to two questions.
  if (dialog.open) return Promise.resolve(false);
  const { promise, resolve } = Promise.withResolvers<boolean>();
  setText("#question-text", text);
  // The event "close" waits for the next rendering, which a hidden tab does not get.
  findElement("[value=yes]", dialog).onclick = (): void => resolve(true);
  dialog.onclose = (): void => {
    if (!dialog.open) resolve(false);
  };
  dialog.showModal();
  return promise;
}
