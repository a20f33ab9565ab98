import { makeZip } from "client-zip";
import type { DownloadEntry } from "./download-request.js";

/** Returns a ZIP archive that refers to the stored files instead of copying them, so it needs no disk space. */
export async function buildArchiveBlob(entries: DownloadEntry[]): Promise<Blob> {
  // client-zip passes each block of an input on unchanged. A file's first block stands for all of it.
  const substitutes = new WeakMap<Uint8Array, Blob[]>();
  const openEntry = ({ name, input }: DownloadEntry): { name: string; input: ReadableStream<Uint8Array> } => {
    const unusedParts = [input];
    const transform = (block: Uint8Array, controller: TransformStreamDefaultController<Uint8Array>): void => {
      substitutes.set(block, unusedParts.splice(0));
      controller.enqueue(block);
    };
    return { name, input: input.stream().pipeThrough(new TransformStream({ transform })) };
  };
  const parts: BlobPart[] = [];
  const write = (block: Uint8Array): void => void parts.push(...(substitutes.get(block) ?? [block.slice()]));
  await makeZip(entries.values().map(openEntry)).pipeTo(new WritableStream({ write }));
  return new Blob(parts, { type: "application/octet-stream" });
}
