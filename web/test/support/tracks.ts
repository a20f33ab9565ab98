import type { CallPage } from "./call.js";
import { waitUntil } from "./process.js";

/** The next camera and every screen are a canvas of one colour, with a moving mark until `isSourceHung` is set. */
export const REPLACE_SOURCES = `{
  const openCanvas = async (color) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
    const context = canvas.getContext("2d");
    let count = 0;
    setInterval(() => {
      if (!globalThis.isSourceHung) count++;
      context.fillStyle = color;
      context.fillRect(0, 0, 320, 180);
      context.fillStyle = "white";
      context.fillRect(count % 320, 0, 8, 40);
      context.fillText(String(count), 10, 170);
    }, 66);
    return canvas.captureStream();
  };
  navigator.mediaDevices.getDisplayMedia = () => openCanvas("blue");
  navigator.mediaDevices.getUserMedia = () => openCanvas("red");
}`;

/** Waits until the element `selector` shows mostly the channel with `channelIndex` in RGB. */
export async function waitForColor({ page }: CallPage, selector: string, channelIndex: number): Promise<void> {
  const readCenter = (video: Element): number[] => {
    const context = new OffscreenCanvas(3, 3).getContext("2d");
    context?.drawImage(video as HTMLVideoElement, 0, 0, 3, 3);
    return [...(context?.getImageData(1, 1, 1, 1).data ?? [])].slice(0, 3);
  };
  await waitUntil(`${selector} shows channel ${channelIndex}`, async (): Promise<boolean> => {
    const channels = await page.$eval(selector, readCenter);
    return channels.every((value: number, index: number): boolean =>
      index === channelIndex ? value > 200 : value < 60,
    );
  });
}

export function selectTile(label: string): string {
  return `#tiles button[aria-label="${label}"]`;
}
