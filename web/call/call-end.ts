// What no longer applies once the call is over.

import type { Session, Status } from "../src/index.js";
import { findElement } from "./dom.js";
import { closeObsoleteQuestion } from "./question.js";

/** The style sheet hides the call's notices, and relabels its undelivered messages, while the body has `data-ended`. */
export function settlePageAtEnd(session: Session): void {
  for (const name of ["status", "settings"] as const) session.on(name, closeObsoleteQuestion);
  session.on("status", ({ status }: Status): void => {
    if (status !== "ended" || document.body.hasAttribute("data-ended")) return;
    document.body.toggleAttribute("data-ended", true);
    findElement("#error").hidden = true;
  });
}
