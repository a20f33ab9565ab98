import { MAX_COORDINATE, type Point } from "./mark.js";

const MAX_ZOOM = 16;

export interface Size {
  width: number;
  height: number;
}

/** In pixels from the top left corner of a viewport. */
export type Position = [x: number, y: number];

export function clampNumber(value: number, min: number, max: number): number {
  return Math.min(Math.max(value, min), max);
}

/** Maps between the points of an image and the pixels of a frame that shows all or a part of it. */
export class Viewport {
  /** At 1, the whole image fits the frame. */
  private zoom: number = 1;
  /** The part of the image's width and height that is left of and above the frame's center. */
  private center: [x: number, y: number] = [0.5, 0.5];

  constructor(
    private readonly imageSize: Size,
    public frameSize: Size,
  ) {}

  /** Returns the image's rectangle in the frame. It is centered, or covers the frame, on each axis. */
  getImageBox(): Size & { left: number; top: number } {
    const { imageSize, frameSize, center } = this;
    const scale = this.zoom * Math.min(frameSize.width / imageSize.width, frameSize.height / imageSize.height);
    const [width, height] = [scale * imageSize.width, scale * imageSize.height];
    const computeOffset = (length: number, frameLength: number, ratio: number): number =>
      length <= frameLength
        ? (frameLength - length) / 2
        : clampNumber(frameLength / 2 - ratio * length, frameLength - length, 0);
    const [left, top] = [
      computeOffset(width, frameSize.width, center[0]),
      computeOffset(height, frameSize.height, center[1]),
    ];
    return { left, top, width, height };
  }

  convertToPosition([x, y]: Point): Position {
    const { left, top, width, height } = this.getImageBox();
    return [left + (x * width) / MAX_COORDINATE, top + (y * height) / MAX_COORDINATE];
  }

  /** Returns the point of the image that is nearest to the position. */
  convertToPoint([x, y]: Position): Point {
    const { left, top, width, height } = this.getImageBox();
    const convertRatio = (ratio: number): number => Math.round(MAX_COORDINATE * clampNumber(ratio, 0, 1));
    return [convertRatio((x - left) / width), convertRatio((y - top) / height)];
  }

  /** Multiplies the zoom by `factor`, and moves the part of the image that is at `from` to `to`. */
  transformImage(from: Position, to: Position, factor: number = 1): void {
    const before = this.getImageBox();
    this.zoom = clampNumber(this.zoom * factor, 1, MAX_ZOOM);
    const { width, height } = this.getImageBox();
    this.center = [
      (from[0] - before.left) / before.width + (this.frameSize.width / 2 - to[0]) / width,
      (from[1] - before.top) / before.height + (this.frameSize.height / 2 - to[1]) / height,
    ];
  }

  /** Moves the image by the least distance that brings `point` into the frame. */
  scrollToPoint(point: Point): void {
    const position = this.convertToPosition(point);
    this.transformImage(position, this.clampPosition(position));
  }

  /** Shows the whole image, unless all of `points` are in the frame. */
  revealPoints(points: Point[]): void {
    const isOutside = (point: Point): boolean => {
      const position = this.convertToPosition(point);
      return String(position) !== String(this.clampPosition(position));
    };
    if (points.some(isOutside)) this.zoom = 1;
  }

  private clampPosition([x, y]: Position): Position {
    return [clampNumber(x, 0, this.frameSize.width), clampNumber(y, 0, this.frameSize.height)];
  }
}
