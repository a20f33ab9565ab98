import type { Status } from "../types.js";

/** A picture of this age is frozen, whatever the status. It equals the engine's video timeout. */
const FROZEN_AGE_MS = 1000;
/** The height of the mark's band, as a share of the picture's shorter side. */
const BAND_SHARE = 0.1;

/** `ageMs` is the time since the other peer's newest picture, or null for the local camera and before the first. */
export function describePictureFault(status: Status, isPaused: boolean, ageMs: number | null): string {
  const isRemote = ageMs !== null;
  if (isPaused) return "Paused";
  if (isRemote && ageMs >= FROZEN_AGE_MS) return `Frozen picture, ${Math.floor(ageMs / 1000)} s old`;
  if (status.reason === "capture_frozen") return "Frozen picture";
  if (status.reason === "capture_stalled") return "No new picture";
  if (!isRemote || status.status === "healthy" || status.reason === "file_stalled") return "";
  return status.reason === "video_late" ? "Late picture" : "Not live";
}

/** Draws `text` on a red band along the bottom edge. */
export function drawPictureMark(context: OffscreenCanvasRenderingContext2D, text: string): void {
  const { width, height } = context.canvas;
  const bandHeight = Math.ceil(BAND_SHARE * Math.min(width, height));
  context.save();
  context.fillStyle = "#c00000";
  context.fillRect(0, height - bandHeight, width, bandHeight);
  Object.assign(context, { fillStyle: "white", font: `bold ${0.6 * bandHeight}px sans-serif` });
  Object.assign(context, { textAlign: "center", textBaseline: "middle" });
  context.fillText(text, width / 2, height - bandHeight / 2, width);
  context.restore();
}
