import { drawMarkedImage, drawShape, strokePath } from "./mark-drawing.js";
import { downsamplePoints, MAX_COORDINATE, type Mark, type Point, type Shape } from "./mark.js";
import { Viewport, type Position } from "./viewport.js";

/** A shorter drag is a click, which creates an arrow of DEFAULT_ARROW_OFFSET on each axis. All are in pixels. */
const MIN_ARROW_LENGTH = 12;
const DEFAULT_ARROW_OFFSET = 48;
const MIN_VERTEX_DISTANCE = 3;
const KEY_STEP = 16;
const FINE_KEY_STEP = 2;
const CURSOR_RADIUS = 10;
const ZOOM_FACTOR = 1.5;
/** The scroll distance that doubles the zoom. */
const WHEEL_ZOOM_DISTANCE = 300;
const KEY_DIRECTIONS: Record<string, Position> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};
const KEY_ZOOM_STEPS: Record<string, number> = { "+": 1, "=": 1, "-": -1 };

export type MarkTool = Shape["kind"] | "move";

function computeDistance(first: Position, second: Position): number {
  return Math.hypot(first[0] - second[0], first[1] - second[1]);
}

/**
 * Shows an image and its marks in a canvas, which CSS must size, and turns pointer and key input into shapes.
 * The arrow keys move a cursor, Enter or Space starts and finishes a shape, Escape discards it, and + and - zoom.
 */
export class MarkEditor {
  private image: ImageBitmap | undefined;
  private viewport = new Viewport({ width: 1, height: 1 }, { width: 1, height: 1 });
  private marks: Mark[] = [];
  private tool: MarkTool = "move";
  /** The unfinished shape. */
  private draft: Shape | undefined;
  private cursor: Point = [0, 0];
  private isCursorVisible: boolean = false;
  /** The newest input on the canvas was from a pointer. */
  private isPointerInUse: boolean = false;
  /** The positions of the pressed pointers, by ID. */
  private readonly pointers = new Map<number, Position>();
  private isRenderDue: boolean = false;

  /** A shape of the kind "text" reaches `handleShape` without its text, which the application asks the user for. */
  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly handleShape: (shape: Shape) => void,
  ) {
    canvas.tabIndex = 0;
    canvas.style.touchAction = "none";
    canvas.onpointerdown = (event: PointerEvent): void => this.handlePress(event);
    canvas.onpointermove = (event: PointerEvent): void => this.handleMove(event);
    canvas.onpointerup = canvas.onpointercancel = ({ type, pointerId }: PointerEvent): void => {
      if (!this.pointers.delete(pointerId)) return;
      if (type === "pointerup") this.finishDraft();
      else this.discardDraft();
    };
    canvas.onwheel = (event: WheelEvent): void => {
      const position: Position = [event.offsetX, event.offsetY];
      this.viewport.transformImage(position, position, 2 ** (-event.deltaY / WHEEL_ZOOM_DISTANCE));
      event.preventDefault();
      this.scheduleRendering();
    };
    canvas.onkeydown = (event: KeyboardEvent): void => {
      if (event.ctrlKey || event.metaKey || event.altKey || !this.handleKey(event)) return;
      event.preventDefault();
      event.stopPropagation();
      [this.isCursorVisible, this.isPointerInUse] = [true, false];
      this.scheduleRendering();
    };
    canvas.onfocus = canvas.onblur = (): void => {
      this.isCursorVisible = canvas.matches(":focus-visible") && !this.isPointerInUse;
      this.scheduleRendering();
    };
    new ResizeObserver((): void => this.renderCanvas()).observe(canvas);
  }

  /** The caller closes `image` after it has been replaced. */
  setImage(image: ImageBitmap | undefined): void {
    [this.image, this.marks, this.cursor] = [image, [], [MAX_COORDINATE / 2, MAX_COORDINATE / 2]];
    if (image) this.viewport = new Viewport({ width: image.width, height: image.height }, this.viewport.frameSize);
    this.pointers.clear();
    this.discardDraft();
  }

  /** Zooms out if a new mark is outside the frame, unless the user is drawing. */
  setMarks(marks: Mark[]): void {
    const knownIds = new Set(this.marks.map(({ id }: Mark): string => id));
    if (!this.draft) for (const { id, points } of marks) if (!knownIds.has(id)) this.viewport.revealPoints(points);
    this.marks = marks;
    this.scheduleRendering();
  }

  setTool(tool: MarkTool): void {
    this.tool = tool;
    this.canvas.style.cursor = tool === "move" ? "grab" : "crosshair";
    this.discardDraft();
  }

  /** Zooms in by `stepCount` steps, or out if that is negative, around the keyboard's cursor or the frame's center. */
  changeZoom(stepCount: number): void {
    const { width, height } = this.viewport.frameSize;
    const position: Position = this.isCursorVisible
      ? this.viewport.convertToPosition(this.cursor)
      : [width / 2, height / 2];
    this.viewport.transformImage(position, position, ZOOM_FACTOR ** stepCount);
    this.scheduleRendering();
  }

  /** Also removes the point of a text, which stays visible while the user types. */
  discardDraft(): void {
    this.draft = undefined;
    this.scheduleRendering();
  }

  private handlePress({ pointerId, button, offsetX, offsetY }: PointerEvent): void {
    if (button !== 0) return;
    this.canvas.setPointerCapture(pointerId);
    this.pointers.set(pointerId, [offsetX, offsetY]);
    [this.isCursorVisible, this.isPointerInUse] = [false, true];
    // A second finger starts a pinch.
    if (this.pointers.size > 1) this.discardDraft();
    else this.startDraft(this.viewport.convertToPoint([offsetX, offsetY]));
  }

  private handleMove({ pointerId, offsetX, offsetY }: PointerEvent): void {
    const [previous, position]: [Position | undefined, Position] = [this.pointers.get(pointerId), [offsetX, offsetY]];
    if (!previous) return;
    const other = [...this.pointers.values()].find((candidate: Position): boolean => candidate !== previous);
    this.pointers.set(pointerId, position);
    if (other) {
      const computeMidpoint = ([x, y]: Position): Position => [(x + other[0]) / 2, (y + other[1]) / 2];
      const factor = Math.max(computeDistance(position, other), 1) / Math.max(computeDistance(previous, other), 1);
      this.viewport.transformImage(computeMidpoint(previous), computeMidpoint(position), factor);
    } else if (this.draft) this.extendDraft(this.viewport.convertToPoint(position), MIN_VERTEX_DISTANCE);
    else this.viewport.transformImage(previous, position);
    this.scheduleRendering();
  }

  /** Returns whether the key has a function. */
  private handleKey({ key, shiftKey, repeat }: KeyboardEvent): boolean {
    const [direction, zoomStep] = [KEY_DIRECTIONS[key], KEY_ZOOM_STEPS[key]];
    if (direction) this.moveCursor(direction, shiftKey ? FINE_KEY_STEP : KEY_STEP);
    else if (zoomStep) this.changeZoom(zoomStep);
    else if (key === "Escape" && this.draft) this.discardDraft();
    else if (key !== "Enter" && key !== " ") return false;
    else if (!repeat) {
      const isFinishing = this.draft !== undefined || this.tool === "text";
      if (!this.draft || this.tool === "text") this.startDraft(this.cursor);
      if (isFinishing) this.finishDraft();
    }
    return true;
  }

  private moveCursor(direction: Position, distance: number): void {
    const [x, y] = this.viewport.convertToPosition(this.cursor);
    const target: Position = [x + distance * direction[0], y + distance * direction[1]];
    this.cursor = this.viewport.convertToPoint(target);
    if (this.tool === "move") this.viewport.transformImage(target, [x, y]);
    this.viewport.scrollToPoint(this.cursor);
    this.extendDraft(this.cursor, 0);
  }

  private startDraft(point: Point): void {
    if (this.tool !== "move" && this.image) this.draft = { kind: this.tool, points: [point], text: "" };
    this.scheduleRendering();
  }

  private extendDraft(point: Point, minVertexDistance: number): void {
    if (!this.draft) return;
    const { kind, points } = this.draft;
    if (kind !== "freehand") points[kind === "arrow" ? 1 : 0] = point;
    else if (this.measureDistance(points.at(-1) ?? point, point) >= minVertexDistance) points.push(point);
  }

  private measureDistance(first: Point, second: Point): number {
    return computeDistance(this.viewport.convertToPosition(first), this.viewport.convertToPosition(second));
  }

  private finishDraft(): void {
    if (!this.draft) return;
    const shape = { ...this.draft, points: downsamplePoints(this.draft.points) };
    const [start = this.cursor, end = start] = shape.points;
    if (shape.kind === "arrow" && this.measureDistance(start, end) < MIN_ARROW_LENGTH)
      shape.points = [this.computeDefaultTail(start), start];
    if (shape.kind !== "text") this.discardDraft();
    this.handleShape(shape);
  }

  /** The tail is toward the frame's center, so that it is visible. */
  private computeDefaultTail(tip: Point): Point {
    const [[x, y], { width, height }] = [this.viewport.convertToPosition(tip), this.viewport.frameSize];
    const addOffset = (value: number, length: number): number =>
      value + (value > length / 2 ? -1 : 1) * DEFAULT_ARROW_OFFSET;
    return this.viewport.convertToPoint([addOffset(x, width), addOffset(y, height)]);
  }

  private scheduleRendering(): void {
    if (!this.isRenderDue) requestAnimationFrame((): void => this.renderCanvas());
    this.isRenderDue = true;
  }

  private renderCanvas(): void {
    const { canvas, viewport, image } = this;
    this.isRenderDue = false;
    if (!image || canvas.clientWidth * canvas.clientHeight === 0) return;
    viewport.frameSize = { width: canvas.clientWidth, height: canvas.clientHeight };
    const context = drawMarkedImage(canvas, viewport, image, this.marks, {
      pixelRatio: devicePixelRatio,
      hasLabels: true,
    });
    if (this.draft) drawShape(context, viewport, this.draft);
    if (!this.isCursorVisible) return;
    const ring = new Path2D();
    ring.arc(...viewport.convertToPosition(this.cursor), CURSOR_RADIUS, 0, 2 * Math.PI);
    strokePath(context, ring);
  }
}
