// Tells everybody in a call that the service records it, and the technician what the recording still lacks.

import type { Session } from "../src/index.js";
import { createElement, findElement, handleClick, setText } from "./dom.js";
import { formatSize } from "./file-texts.js";

function askBeforeClosing(event: Event): void {
  event.preventDefault();
}

export function showRecording(session: Session): void {
  // A cached index.html of an earlier release would lack these elements.
  const badge = Object.assign(createElement("strong", "Recording"), { id: "recording", hidden: true });
  findElement("#status").before(badge);
  const consent = Object.assign(createElement("button", "Upload now"), { id: "recording-consent", hidden: true });
  const allowUpload = (): Promise<void> => session.setMeteredRecordingAllowed(true);
  handleClick(consent, allowUpload, (): string => "The upload cannot start.");
  findElement("#remote-settings").before(
    Object.assign(createElement("p", ""), { id: "recording-notice", role: "alert" }),
    // It is no live region, because its figure keeps changing.
    Object.assign(createElement("p", ""), { id: "recording-backlog" }),
    consent,
  );
  const renderRecording = (): void => {
    const { isRecorded, recordingBacklogSize: size, isRecordingBacklogMetered: isMetered } = session.status;
    badge.hidden = !isRecorded;
    consent.hidden = !isMetered;
    setText("#recording-notice", isRecorded ? "This call is recorded." : "");
    const cause = isMetered ? " It waits, because this connection may cost mobile data." : "";
    setText("#recording-backlog", size > 0 ? `Recording still to upload: ${formatSize(size)}.${cause}` : "");
    if (size > 0 && session.settings.local.finishesUploads) addEventListener("beforeunload", askBeforeClosing);
    else removeEventListener("beforeunload", askBeforeClosing);
  };
  for (const name of ["status", "settings"] as const) session.on(name, renderRecording);
}
