// Plays and downloads a recording's files. A media element cannot send the API key, so each file is fetched into a Blob.

import { fetchBlob } from "./api.js";
import { createElement, createNote } from "./dom.js";

// A browser has begun to read a download by then.
const downloadTimeoutMs = 60_000;

// The file in the player, as { path, name, url }.
let playedFile;
let statusText = "";
// Only the newest click on a play button takes effect.
let playRequestID = 0;

/** The button's attributes define its request, because a refresh may keep the element. */
export function createMediaButton(label, action, { path, name }, offsetMs = 0) {
  return createElement("button", { "data-media": action, "data-file": path, "data-name": name, "data-offset": offsetMs }, label);
}

/** The result is equal at each refresh, so that the element keeps playing. */
export function createPlayer() {
  return createElement("div", { id: "player" },
    createElement("video", { controls: "", ...(playedFile ? { src: playedFile.url } : { hidden: "" }) }),
    Object.assign(createNote(statusText), { role: "status" }));
}

function resetPlayer() {
  if (playedFile) URL.revokeObjectURL(playedFile.url);
  playedFile = undefined;
  statusText = "";
  playRequestID++;
}

function showStatus(text) {
  statusText = text;
  document.querySelector("#player p")?.replaceChildren(text);
}

async function playFile({ file: path, name, offset }) {
  const requestID = ++playRequestID;
  const blob = playedFile?.path === path ? undefined : await fetchBlob(path);
  const video = document.querySelector("#player video");
  if (requestID !== playRequestID || !video) return;
  if (blob) {
    resetPlayer();
    playedFile = { path, name, url: URL.createObjectURL(blob) };
    Object.assign(video, { src: playedFile.url, hidden: false });
  }
  video.currentTime = offset / 1000;
  video.scrollIntoView({ block: "nearest" });
  await video.play().catch((error) => {
    if (error.name === "NotSupportedError") throw new Error("This browser cannot play it. Download it instead.");
  });
}

async function downloadFile({ file: path, name }) {
  const url = URL.createObjectURL(await fetchBlob(path));
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), downloadTimeoutMs);
}

addEventListener("hashchange", resetPlayer);
document.addEventListener("click", async ({ target }) => {
  const request = { ...target.dataset };
  if (!request.media) return;
  showStatus(`Loading ${request.name}`);
  try {
    await (request.media === "play" ? playFile(request) : downloadFile(request));
    showStatus(playedFile?.name ?? "");
  } catch (error) {
    showStatus(`Cannot load ${request.name}. ${error.message}`);
  }
});
