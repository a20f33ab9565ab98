// The format of a mark, in messages, files and storage. docs/stills.md specifies it.

import type { Role } from "../role.js";

/** The coordinate of an image's right edge and of its bottom edge. */
export const MAX_COORDINATE = 10_000;
export const MAX_POINT_COUNT = 200;
/** In UTF-16 code units, for a mark's text and for its author's name. */
export const MAX_TEXT_LENGTH = 120;

const POINT_COUNT_RANGES: Record<Shape["kind"], [min: number, max: number]> = {
  arrow: [2, 2],
  freehand: [1, MAX_POINT_COUNT],
  text: [1, 1],
};

/** Integers from 0 to MAX_COORDINATE, from the top left corner of the upright image. */
export type Point = [x: number, y: number];

/** An arrow has its tail and its tip, a freehand line its vertices, and a text the point that it labels. */
export interface Shape {
  kind: "arrow" | "freehand" | "text";
  points: Point[];
  /** It is "" unless `kind` is "text". */
  text: string;
}

/** A mark never changes, except that a Tombstone replaces it. */
export interface Mark extends Shape {
  /** 16 random hexadecimal digits. */
  id: string;
  /** The SHA-256 of the image file, in hexadecimal. */
  image: string;
  /** The participant's name in a group call, and otherwise "". The sender states it, and nothing verifies it. */
  author: string;
  role: Role;
  /** Milliseconds since 1970 on the author's clock. */
  createdAt: number;
}

export interface Tombstone extends Pick<Mark, "id" | "image"> {
  deleted: true;
}

export type MarkRecord = Mark | Tombstone;

export function isMark(record: MarkRecord): record is Mark {
  return !("deleted" in record);
}

export function isHexadecimal(value: unknown, length: number): value is string {
  return typeof value === "string" && value.length === length && /^[0-9a-f]*$/.test(value);
}

export function formatHexadecimal(bytes: Uint8Array): string {
  return Array.from(bytes, (byte: number): string => byte.toString(16).padStart(2, "0")).join("");
}

export function generateId(): string {
  return formatHexadecimal(crypto.getRandomValues(new Uint8Array(8)));
}

/** Returns the value of `Mark.image` for an image file. */
export async function hashImage(file: Blob): Promise<string> {
  return formatHexadecimal(new Uint8Array(await crypto.subtle.digest("SHA-256", await file.arrayBuffer())));
}

/** Returns the properties of the JSON object in `text`, or none if `text` is anything else. */
export function parseObject(text: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(text) as object) };
  } catch {
    return {};
  }
}

function isPoint(value: unknown): value is Point {
  const isCoordinate = (coordinate: number): boolean =>
    Number.isInteger(coordinate) && coordinate >= 0 && coordinate <= MAX_COORDINATE;
  return Array.isArray(value) && value.length === 2 && value.every(isCoordinate);
}

function isShortText(value: unknown): value is string {
  return typeof value === "string" && value.length <= MAX_TEXT_LENGTH;
}

/** Returns a copy of `value` without unknown properties, or undefined if it is not a valid record. */
export function parseRecord(value: unknown): MarkRecord | undefined {
  const fields: Record<string, unknown> = { ...(value as object) };
  const { id, image, deleted, kind, points, text = "", author = "", role, createdAt } = fields;
  if (!isHexadecimal(id, 16) || !isHexadecimal(image, 64)) return undefined;
  if (deleted === true) return { id, image, deleted };
  if (kind !== "arrow" && kind !== "freehand" && kind !== "text") return undefined;
  const [minCount, maxCount] = POINT_COUNT_RANGES[kind];
  if (!Array.isArray(points) || points.length < minCount || points.length > maxCount) return undefined;
  if (!points.every(isPoint) || !isShortText(text) || (kind === "text") !== (text !== "")) return undefined;
  if (!isShortText(author) || (role !== "field" && role !== "expert")) return undefined;
  if (typeof createdAt !== "number" || !Number.isSafeInteger(createdAt)) return undefined;
  return { id, image, kind, points, text, author, role, createdAt };
}

/** Returns the valid records of a message or a file. */
export function parseRecords(text: string): MarkRecord[] {
  const { marks } = parseObject(text);
  return Array.isArray(marks) ? marks.flatMap((value: unknown): MarkRecord | [] => parseRecord(value) ?? []) : [];
}

export function formatRecords(marks: MarkRecord[]): string {
  return JSON.stringify({ marks });
}

/** Returns at most MAX_POINT_COUNT of `points`, at equal index intervals, with the first and the last. */
export function downsamplePoints(points: Point[]): Point[] {
  const step = Math.max((points.length - 1) / (MAX_POINT_COUNT - 1), 1);
  return points.filter((_: Point, index: number): boolean => Math.round(Math.round(index / step) * step) === index);
}
