// Draws an image and its marks. Lines and text have a fixed size in pixels, so they are as legible on a phone as on a
// monitor, and have a dark outline, so they are visible on any background.

import type { Mark, Point, Shape } from "./mark.js";
import { clampNumber, Viewport, type Position } from "./viewport.js";

const LINE_WIDTH = 4;
const OUTLINE_WIDTH = 7;
const OUTLINE_COLOR = "#10151b";
const ARROW_HEAD_LENGTH = 18;
/** In radians from the shaft. */
const ARROW_HEAD_ANGLE = 0.5;
const TEXT_FONT_SIZE = 16;
const AUTHOR_FONT_SIZE = 12;
const LABEL_PADDING = 4;
const MAX_LABEL_WIDTH = 260;
const FIELD_COLOR = "#5fd8ff";
/** The name of an expert selects one of these. */
const EXPERT_COLORS: string[] = ["#ffd23f", "#ff8ad8", "#7dff9b", "#ff9d57", "#c9adff"];
/** The marks of an exported image have the size that they have in a frame with this longest side. */
const EXPORT_FRAME_LENGTH = 900;
const EXPORT_JPEG_QUALITY = 0.92;
/** The longest side that is kept, which every browser's canvas supports. */
const MAX_SIDE_LENGTH = 4096;

type Context = CanvasRenderingContext2D | OffscreenCanvasRenderingContext2D;

/** Returns the participant's name, or else that of the role. */
export function getAuthorName({ author, role }: Pick<Mark, "author" | "role">): string {
  return author || (role === "field" ? "Technician" : "Expert");
}

function selectColor({ author, role }: Mark): string | undefined {
  const sum = new TextEncoder().encode(author).reduce((total: number, byte: number): number => total + byte, 0);
  return role === "field" ? FIELD_COLOR : EXPERT_COLORS[sum % EXPERT_COLORS.length];
}

/** Breaks `text` at spaces, and inside a word that is wider than `maxWidth`. */
function wrapText(context: Context, text: string, maxWidth: number): string[] {
  const lines: string[] = [];
  let line = "";
  for (const { segment } of new Intl.Segmenter().segment(text)) {
    if (line && segment !== " " && context.measureText(line + segment).width > maxWidth) {
      const breakIndex = line.lastIndexOf(" ") + 1 || line.length;
      lines.push(line.slice(0, breakIndex).trimEnd());
      line = line.slice(breakIndex);
    }
    line += segment;
  }
  return [...lines, line];
}

/** Draws `text` above or below the position, and inside the frame. */
function drawLabel(
  context: Context,
  viewport: Viewport,
  text: string,
  fontSize: number,
  [x, y]: Position,
  isAbove: boolean,
): void {
  const frame = viewport.frameSize;
  if (x < -1 || y < -1 || x > frame.width + 1 || y > frame.height + 1) return;
  context.font = `600 ${fontSize}px system-ui, sans-serif`;
  const lines = wrapText(context, text, Math.min(MAX_LABEL_WIDTH, frame.width - 2 * LABEL_PADDING));
  const lineHeight = 1.25 * fontSize;
  const width = Math.max(...lines.map((line: string): number => context.measureText(line).width)) + 2 * LABEL_PADDING;
  const height = lines.length * lineHeight + LABEL_PADDING;
  const [topAbove, topBelow] = [y - OUTLINE_WIDTH - height, y + OUTLINE_WIDTH];
  const top = Math.max(topBelow + height > frame.height || (isAbove && topAbove >= 0) ? topAbove : topBelow, 0);
  const left = clampNumber(x - width / 2, 0, frame.width - width);
  context.fillStyle = `${OUTLINE_COLOR}d8`;
  context.fillRect(left, top, width, height);
  context.fillStyle = context.strokeStyle;
  context.textBaseline = "middle";
  for (const [index, line] of lines.entries())
    context.fillText(line, left + LABEL_PADDING, top + LABEL_PADDING / 2 + (index + 0.5) * lineHeight);
}

export function strokePath(context: Context, path: Path2D, color: string = "#fff"): void {
  Object.assign(context, { lineCap: "round", lineJoin: "round" });
  Object.assign(context, { lineWidth: OUTLINE_WIDTH, strokeStyle: OUTLINE_COLOR }).stroke(path);
  Object.assign(context, { lineWidth: LINE_WIDTH, strokeStyle: color }).stroke(path);
}

/** Draws a shape without its label, and returns the positions of its points. */
export function drawShape(context: Context, viewport: Viewport, { kind, points }: Shape, color?: string): Position[] {
  const positions = points.map((point: Point): Position => viewport.convertToPosition(point));
  const [start = [0, 0], tip] = positions;
  const path = new Path2D();
  // A path of length 0 is not drawn.
  if (!tip) path.arc(...start, LINE_WIDTH / 2, 0, 2 * Math.PI);
  else for (const position of positions) path.lineTo(...position);
  if (kind === "arrow" && tip) {
    const shaftAngle = Math.atan2(start[1] - tip[1], start[0] - tip[0]);
    for (const angle of [shaftAngle - ARROW_HEAD_ANGLE, shaftAngle + ARROW_HEAD_ANGLE]) {
      path.moveTo(...tip);
      path.lineTo(tip[0] + ARROW_HEAD_LENGTH * Math.cos(angle), tip[1] + ARROW_HEAD_LENGTH * Math.sin(angle));
    }
  }
  strokePath(context, path, color);
  return positions;
}

/** The author's name is at an arrow's tail and above a line, where it covers the least of what is marked. */
function drawMark(context: Context, viewport: Viewport, mark: Mark, hasLabel: boolean): void {
  const positions = drawShape(context, viewport, mark, selectColor(mark));
  const [start = [0, 0], tip = start] = positions;
  const name = getAuthorName(mark);
  if (!hasLabel) return;
  if (mark.kind === "text") return drawLabel(context, viewport, `${name}: ${mark.text}`, TEXT_FONT_SIZE, start, false);
  const highest = positions.reduce((best: Position, next: Position): Position => (next[1] < best[1] ? next : best));
  const isArrow = mark.kind === "arrow";
  drawLabel(context, viewport, name, AUTHOR_FONT_SIZE, isArrow ? start : highest, !isArrow || start[1] <= tip[1]);
}

/** Fills `canvas`, which gets `pixelRatio` pixels for each of the frame. */
export function drawMarkedImage(
  canvas: HTMLCanvasElement | OffscreenCanvas,
  viewport: Viewport,
  image: ImageBitmap,
  marks: Mark[],
  { pixelRatio, hasLabels }: { pixelRatio: number; hasLabels: boolean },
): Context {
  canvas.width = Math.round(viewport.frameSize.width * pixelRatio);
  canvas.height = Math.round(viewport.frameSize.height * pixelRatio);
  const context = (canvas as HTMLCanvasElement).getContext("2d");
  if (!context) throw new Error(`galewright: a canvas of ${canvas.width}x${canvas.height} has no 2D context`);
  const { left, top, width, height } = viewport.getImageBox();
  context.scale(pixelRatio, pixelRatio);
  // A drawing may have black lines on a transparent background.
  Object.assign(context, { fillStyle: "#fff", imageSmoothingQuality: "high" }).fillRect(left, top, width, height);
  context.drawImage(image, left, top, width, height);
  for (const mark of marks) drawMark(context, viewport, mark, hasLabels);
  return context;
}

/** Returns a viewport whose frame has the shape of `image`, and the longest side `sideLength`. */
function fitViewport(image: ImageBitmap, sideLength: number): Viewport {
  const scale = sideLength / Math.max(image.width, image.height);
  return new Viewport(image, { width: Math.max(scale * image.width, 1), height: Math.max(scale * image.height, 1) });
}

/** Draws `image` with its marks, but without their labels, with a longest side of `sideLength` CSS pixels. */
export function drawThumbnail(canvas: HTMLCanvasElement, image: ImageBitmap, marks: Mark[], sideLength: number): void {
  drawMarkedImage(canvas, fitViewport(image, sideLength), image, marks, {
    pixelRatio: devicePixelRatio,
    hasLabels: false,
  });
}

/** Returns a JPEG image of `image` with `marks`, with a longest side of 900 to 4,096 pixels. */
export function exportMarkedImage(image: ImageBitmap, marks: Mark[]): Promise<Blob> {
  const canvas = new OffscreenCanvas(1, 1);
  const sideLength = clampNumber(Math.max(image.width, image.height), EXPORT_FRAME_LENGTH, MAX_SIDE_LENGTH);
  const options = { pixelRatio: sideLength / EXPORT_FRAME_LENGTH, hasLabels: true };
  drawMarkedImage(canvas, fitViewport(image, EXPORT_FRAME_LENGTH), image, marks, options);
  return canvas.convertToBlob({ type: "image/jpeg", quality: EXPORT_JPEG_QUALITY });
}
