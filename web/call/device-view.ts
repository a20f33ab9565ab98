import { publishDevices, type DeviceChoice, type Devices, type DeviceStates, type Session } from "../src/index.js";
import { findElement, handleClick, setEnabled, setText, showError } from "./dom.js";
import { requestPausedPictures, servePausedPictures } from "./paused-picture.js";
import { Preview } from "./preview.js";
import { takePhoto } from "./shutter-view.js";
import { describeDevice } from "./status-texts.js";
import type { TransferView } from "./transfer-view.js";

function renderStates({ camera, microphone }: DeviceStates): void {
  const problems = `${describeDevice("camera", camera)} ${describeDevice("microphone", microphone)}`.trim();
  setText("#device-problems", problems);
  findElement("#device-notice").hidden = problems === "";
  setEnabled("#take-photo", camera === "live");
  setEnabled("#switch-camera", camera !== "opening");
}

/** A list with one device offers no choice, and is hidden. */
function renderChoices(kind: string, choices: DeviceChoice[], selectDevice: (id: string) => Promise<void>): void {
  const select = findElement(`#${kind}`) as HTMLSelectElement;
  const options = choices.map(
    ({ id, label, isSelected }: DeviceChoice, index: number): HTMLOptionElement =>
      new Option(label || `${kind} ${index + 1}`, id, isSelected, isSelected),
  );
  select.replaceChildren(...options);
  findElement(`label:has(#${kind})`).hidden = choices.length < 2;
  select.onchange = (): void => {
    findElement("#error").hidden = true;
    selectDevice(select.value).catch((error: unknown): void => {
      renderChoices(kind, choices, selectDevice);
      showError(`That ${kind} cannot be used. Choose another.`, error);
    });
  };
}

async function renderDeviceLists(devices: Devices, hasCamera: boolean): Promise<void> {
  const { cameras, microphones, speakers } = await devices.listDevices();
  renderChoices("camera", hasCamera ? cameras : [], devices.selectCamera.bind(devices));
  renderChoices("microphone", microphones, devices.selectMicrophone.bind(devices));
  renderChoices("speaker", speakers, devices.selectSpeaker.bind(devices));
  findElement("#devices").hidden = !document.querySelector("#devices label:not([hidden])");
}

export function showDevices(session: Session, transferView: TransferView): Devices {
  const preview = session.role === "field" ? new Preview(findElement("#preview") as HTMLVideoElement) : undefined;
  if (preview) requestPausedPictures(session, preview);
  else servePausedPictures(session, findElement("#remote") as HTMLVideoElement);
  const devices = publishDevices(session, {
    onChange: (states: DeviceStates): void => {
      renderStates(states);
      renderDeviceLists(devices, session.role === "field").catch(console.warn);
      preview?.setCamera(devices.stream.getVideoTracks()[0]);
    },
  });
  for (const selector of ["#preview", "#switch-camera", "#take-photo"])
    findElement(selector).hidden = session.role !== "field";
  findElement("#retry-devices").onclick = (): void => devices.retryDevices();
  handleClick(
    findElement("#switch-camera"),
    (): Promise<void> => devices.switchCamera(),
    (): string => "No other camera is available.",
  );
  handleClick(
    findElement("#take-photo"),
    async (): Promise<void> => transferView.sendFiles([await takePhoto(devices)]),
    (): string => "The camera took no photo. Try again, or use your camera app and press Send files.",
  );
  return devices;
}
