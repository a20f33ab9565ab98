// "Take photo" for both roles: the technician's own, and the expert's remote shutter.

import type { Devices, Session, ShutterOptions, ShutterResult, ShutterState } from "../src/index.js";
import * as sdk from "../src/index.js";
import { loadRecord, restoreRecord, updateRecord } from "./call-records.js";
import { findElement, handleClick, setText, showError } from "./dom.js";
import { findSenderName } from "./participants-view.js";
import type { PhotoSharing } from "./photo-sharing.js";
import { describeActionError, hasSfu, isInCall } from "./status-texts.js";
import { waitUntilVisible } from "./tab-takeover.js";

const RECORD_NAME = "shutter-disabled";
/** How long the technician is told of a photo, and the expert of a refusal. */
const NOTICE_DURATION_MS = 15_000;

const RESULT_TEXTS: Record<ShutterResult, string> = {
  taken: "",
  disabled: "The technician has turned off remote photos. Ask them to take one.",
  paused: "No photo is taken while the video is paused.",
  unavailable: "The technician's device cannot take a photo now.",
  busy: "Earlier photos are still on their way. Try again when they have arrived.",
  failed: "The technician's camera took no photo. Try again.",
  timeout: "The technician's device has not answered. It may take the photo when the connection is back.",
};

let noticeTimer: ReturnType<typeof setTimeout> | undefined;

function showNotice(text: string): void {
  const notice = findElement("#shutter-notice");
  setText("p", text, notice);
  notice.hidden = text === "";
  clearTimeout(noticeTimer);
  // A technician whose page is in the background must still learn of the photo.
  void waitUntilVisible().then((): void => {
    clearTimeout(noticeTimer);
    noticeTimer = setTimeout((): void => void (notice.hidden = true), NOTICE_DURATION_MS);
  });
}

export async function takePhoto(devices: Devices): Promise<File> {
  const photo = await devices.takePhoto();
  // This locale formats local time in the order of ISO 8601.
  const time = new Date().toLocaleString("sv").replace(/\D/g, "-");
  return new File([photo], `photo-${time}.${photo.type === "image/png" ? "png" : "jpg"}`, { type: photo.type });
}

/** The button appears once the technician's application has announced a shutter. */
function showRequestButton(session: Session): void {
  const button = findElement("#request-photo");
  let [state, isWaiting]: [ShutterState, boolean] = ["unavailable", false];
  sdk.watchShutter(session, (newState: ShutterState): void => {
    if (newState !== state) showNotice("");
    button.dataset.state = state = newState;
    button.hidden = false;
  });
  const requestPhoto = async (): Promise<void> => {
    if (isWaiting) return;
    // A queued request could arrive after the technician has changed the state.
    if (state !== "ready") {
      showNotice(RESULT_TEXTS[state]);
      return;
    }
    [isWaiting, button.textContent] = [true, "Taking photo"];
    try {
      showNotice(RESULT_TEXTS[await sdk.requestPhoto(session)]);
    } finally {
      [isWaiting, button.textContent] = [false, "Take photo"];
    }
  };
  handleClick(button, requestPhoto, describeActionError);
}

function serveRequests(session: Session, devices: Devices, photos: PhotoSharing): void {
  const checkbox = findElement("#allow-shutter") as HTMLInputElement;
  const options: ShutterOptions = {
    takePhoto: (): Promise<File> => takePhoto(devices),
    onPhoto: ({ file, transferId, requester }: Parameters<ShutterOptions["onPhoto"]>[0]): void => {
      showNotice(`${findSenderName(session, requester) ?? "The expert"} took a photo with your camera.`);
      photos.addSentPhoto(transferId, file, true);
    },
  };
  const shutter = sdk.serveShutter(session, options);
  const setting = findElement("#shutter-setting");
  const updateState = (): void => {
    const { storage = "no" } = document.body.dataset;
    const canSend = !setting.hidden && isInCall(session) && (!hasSfu(session) || storage !== "no");
    shutter.setState(!canSend ? "unavailable" : checkbox.checked ? "ready" : "disabled");
  };
  const setAllowed = (isAllowed: boolean): void => {
    checkbox.checked = isAllowed;
    updateState();
    showNotice("");
    updateRecord(session, RECORD_NAME, (): boolean => !isAllowed).catch((error: unknown): void =>
      showError(describeActionError(error), error),
    );
  };
  checkbox.onchange = (): void => setAllowed(checkbox.checked);
  Object.assign(findElement("#disable-shutter"), { hidden: false, onclick: (): void => setAllowed(false) });
  for (const name of ["status", "settings", "participants"] as const) session.on(name, updateState);
  new MutationObserver(updateState).observe(document.body, { attributeFilter: ["data-storage"] });
  // Until the choice is known, the setting is hidden and the shutter unavailable. An unreadable choice disables it.
  const showSetting = (isAllowed: boolean): void => {
    [checkbox.checked, setting.hidden] = [isAllowed, false];
    updateState();
  };
  restoreRecord(session, RECORD_NAME).then(
    (): void => showSetting(loadRecord(session, RECORD_NAME) !== true),
    (): void => showSetting(false),
  );
}

export function showShutter(session: Session, devices: Devices, photos: PhotoSharing): void {
  if (session.role === "field") serveRequests(session, devices, photos);
  else showRequestButton(session);
}
