// Replaces the published camera with one that a test can hang, or put behind a queue. It needs Chromium.

import { createCanvas } from "./time-stamp.js";

declare global {
  var cameraFault: { isHung: boolean; delayMs: number };
}

globalThis.cameraFault = { isHung: false, delayMs: 0 };
const canvas: CanvasRenderingContext2D = createCanvas(320, 180);
const track = new MediaStreamTrackGenerator({ kind: "video" });
const writer: WritableStreamDefaultWriter<VideoFrame> = track.writable.getWriter();
const queue: VideoFrame[] = [];

setInterval((): void => {
  const now = performance.now();
  if (!cameraFault.isHung) canvas.fillStyle = `hsl(${now / 10} 50% 50%)`;
  canvas.fillRect(0, 0, 320, 180);
  queue.push(new VideoFrame(canvas.canvas, { timestamp: Math.floor(1000 * now) }));
  while (queue[0] && queue[0].timestamp <= 1000 * (now - cameraFault.delayMs)) void writer.write(queue.shift());
}, 1000 / 15);
session.publishStream(new MediaStream([track, ...devices.getAudioTracks()]));
