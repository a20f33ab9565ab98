// The call page. Its link carries the token and the signaling URLs in the fragment, which no server sees.

import { connect, type Session, type Settings } from "../src/index.js";
import { findElement, handleClick, showError } from "./dom.js";
import { showStatus } from "./status-view.js";
import { showTransfers } from "./transfer-view.js";

const CAMERA: MediaTrackConstraints = { width: 1280, height: 720, frameRate: 15, facingMode: "environment" };

function showControls(session: Session): void {
  const controls = findElement("#controls") as HTMLFieldSetElement;
  session.on("status", (): void => void (controls.disabled = session.status.status === "ended"));
  session.on("settings", ({ local, remote }: Settings): void => {
    Object.assign(findElement("#mute"), {
      textContent: local.muted ? "Unmute" : "Mute",
      className: local.muted ? "primary" : "",
    });
    Object.assign(findElement("#pause"), {
      textContent: local.videoPaused ? "Resume video" : "Pause video",
      className: local.videoPaused ? "primary" : "",
    });
    const choices = [remote.muted && "is muted", remote.videoPaused && "has paused the video"]
      .filter(Boolean)
      .join(" and ");
    findElement("#remote-settings").textContent =
      choices && `The ${session.role === "field" ? "expert" : "technician"} ${choices}`;
  });
  handleClick(findElement("#mute"), (): Promise<void> => session.setMuted(!session.settings.local.muted));
  handleClick(findElement("#pause"), (): Promise<void> => session.setVideoPaused(!session.settings.local.videoPaused));
  handleClick(findElement("#leave"), async (): Promise<void> => {
    if (confirm("End the call for both sides? Unfinished files will not be delivered.")) await session.leave();
  });
}

/** A browser may refuse to play sound before the first click. The picture must not wait for that. */
async function playRemoteStream(session: Session): Promise<void> {
  const video = findElement("#remote") as HTMLVideoElement;
  Object.assign(video, { srcObject: session.remoteStream, autoplay: true });
  try {
    await video.play();
  } catch (error: unknown) {
    if (!(error instanceof DOMException && error.name === "NotAllowedError")) return;
    const button = findElement("#enable-sound");
    button.hidden = false;
    handleClick(button, (): Promise<void> => {
      button.hidden = true;
      video.muted = false;
      return video.play();
    });
    video.muted = true;
    await video.play();
  }
}

async function publishDevices(session: Session): Promise<void> {
  const isField = session.role === "field";
  const stream = await navigator.mediaDevices
    .getUserMedia({ audio: true, video: isField && CAMERA })
    .catch((cause: unknown): never => {
      throw new Error(`Cannot open the ${isField ? "camera and microphone" : "microphone"}: ${String(cause)}`);
    });
  session.publishStream(stream);
  if (isField) Object.assign(findElement("#preview"), { srcObject: stream, hidden: false });
  session.on("status", (): void => {
    if (session.status.status !== "ended") return;
    for (const track of stream.getTracks()) track.stop();
  });
}

async function startCall(): Promise<void> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get("token");
  if (!token) throw new Error("This link has no token. Open the technician link or the expert link of a session.");
  const session = await connect({ urls: parameters.getAll("url"), getToken: (): string => token });
  findElement("#role").textContent = session.role === "field" ? "Technician" : "Expert";
  showStatus(session);
  showControls(session);
  showTransfers(session);
  await Promise.all([playRemoteStream(session), publishDevices(session), navigator.storage.persist()]);
}

// Pasting another link changes only the fragment.
window.onhashchange = (): void => location.reload();
startCall().catch(showError);
