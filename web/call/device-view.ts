import { publishDevices, type Devices, type DeviceStates, type Session } from "../src/index.js";
import { findElement, handleClick, setEnabled, setText } from "./dom.js";
import { describeDevice } from "./status-texts.js";
import { sendFile } from "./transfer-view.js";

function renderStates({ camera, microphone }: DeviceStates): void {
  const problems = `${describeDevice("camera", camera)} ${describeDevice("microphone", microphone)}`.trim();
  setText("#device-problems", problems);
  findElement("#device-notice").hidden = problems === "";
  setEnabled("#take-photo", camera === "live");
  setEnabled("#switch-camera", camera !== "opening");
}

async function sendPhoto(session: Session, devices: Devices): Promise<void> {
  const photo = await devices.takePhoto();
  // This locale formats local time in the order of ISO 8601.
  const time = new Date().toLocaleString("sv").replace(/\D/g, "-");
  const extension = photo.type === "image/png" ? "png" : "jpg";
  await sendFile(session, new File([photo], `photo-${time}.${extension}`, { type: photo.type }));
}

export function showDevices(session: Session): void {
  const preview = findElement("#preview") as HTMLVideoElement;
  const devices = publishDevices(session, {
    onChange: (states: DeviceStates): void => {
      renderStates(states);
      preview.srcObject = new MediaStream(devices.stream.getVideoTracks());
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
    (): Promise<void> => sendPhoto(session, devices),
    (): string => "The camera took no photo. Try again, or use your camera app and press Send files.",
  );
}
