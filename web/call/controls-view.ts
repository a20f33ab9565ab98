import type { Session, Settings, Status } from "../src/index.js";
import { findElement, handleClick, setEnabled, setText } from "./dom.js";
import { askQuestion } from "./question.js";
import { describeActionError, getOtherName } from "./status-texts.js";

export function showControls(session: Session): void {
  session.on("status", ({ status }: Status): void => setEnabled("#controls", status !== "ended"));
  session.on("settings", ({ local, remote }: Settings): void => {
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
      if (await askQuestion("End the call for both sides? Unfinished files will not be delivered."))
        await session.leave();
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
