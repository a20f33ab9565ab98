import type { Session, Settings } from "../src/index.js";
import { hasStorage } from "./call-files-view.js";
import { describeImposedStops, describeOtherDevice } from "./choice-texts.js";
import { findElement, handleClick, setEnabled, setText } from "./dom.js";
import { askQuestion } from "./question.js";
import { describeActionError, getOtherName, hasSfu, isInCall } from "./status-texts.js";

function selectLeaveQuestion(session: Session): string {
  if (hasStorage()) return "Leave the call? The others continue. Your files finish uploading if this page stays open.";
  return hasSfu(session)
    ? "Leave the call? The others continue, and this link stops working."
    : "End the call for both sides? Unfinished files will not be delivered.";
}

export function showControls(session: Session): void {
  const updateControls = (): void => {
    setEnabled("#controls", isInCall(session));
    findElement("#choice-notice").hidden = !isInCall(session);
  };
  session.on("status", updateControls);
  session.on("settings", (settings: Settings): void => {
    updateControls();
    const { local, remote } = settings;
    setText("#choice-notice", describeImposedStops(settings));
    setText("#other-device-notice", describeOtherDevice(settings));
    Object.assign(findElement("#mute"), {
      textContent: local.muted ? "Unmute" : "Mute",
      className: local.muted ? "primary" : "",
    });
    Object.assign(findElement("#pause"), {
      textContent: local.videoPaused ? "Resume video" : "Pause video",
      className: local.videoPaused ? "primary" : "",
    });
    setText("#remote-settings", remote.muted ? `The ${getOtherName(session.role)} is muted.` : "");
  });
  const actions: Record<string, () => Promise<void>> = {
    "#mute": (): Promise<void> => session.setMuted(!session.settings.local.muted),
    "#pause": (): Promise<void> => session.setVideoPaused(!session.settings.local.videoPaused),
    "#leave": async (): Promise<void> => {
      if (await askQuestion(selectLeaveQuestion(session), (): boolean => isInCall(session))) await session.leave();
    },
  };
  for (const [selector, action] of Object.entries(actions))
    handleClick(findElement(selector), action, describeActionError);
}

/** A browser may refuse to play sound before the first click. The SDK then mutes the player, and retries at any click. */
export function playRemoteStream(session: Session): void {
  const video = findElement("#remote") as HTMLVideoElement;
  const updateButton = (): void => {
    findElement("#enable-sound").hidden = !video.muted && !session.status.detail.includes("local speaker");
  };
  video.addEventListener("volumechange", updateButton);
  session.on("status", updateButton);
  session.attachPlayer(video);
}
