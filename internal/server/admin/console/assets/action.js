// Buttons that change the cluster. A button's attributes define its request, because a refresh may keep the element.

import { sendRequest } from "./api.js";
import { createElement } from "./dom.js";

export function createActionButton(label, method, path, question) {
  return createElement("button", { "data-method": method, "data-path": path, "data-question": question }, label);
}

/** Asks for confirmation, then makes the request of `button`. The dialog stays open to show a failure. */
export function confirmAction(button, handleSuccess) {
  const dialog = document.querySelector("#confirmation");
  const [question, failure] = dialog.querySelectorAll("p");
  const confirmButton = dialog.querySelector("#confirm");
  const { method, path } = button.dataset;
  question.textContent = button.dataset.question;
  failure.textContent = "";
  confirmButton.textContent = button.textContent;
  confirmButton.onclick = async () => {
    try {
      await sendRequest(method, path);
      dialog.close();
      handleSuccess();
    } catch (error) {
      failure.textContent = error.message;
    }
  };
  dialog.showModal();
}
