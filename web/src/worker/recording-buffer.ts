import { transfer } from "comlink";
import type { RecordingCommands, RecordingInputs } from "../engine-api/recording.js";
import { logFailure } from "../storage/errors.js";
import type { FileStore } from "../storage/file-store.js";
import { getChunkEntryName, listChunkNames } from "../storage/recording-chunks.js";

/** About 45 minutes of one camera at the default bitrate. */
export const MAX_BUFFER_SIZE = 512 << 20;
/** Bounds the memory of chunks that wait for a slow disk. Further ones are lost. */
export const MAX_QUEUED_SIZE = 32 << 20;

export type ChunkStore = Pick<FileStore, "commitWrites" | "removeFile" | "hashFile" | "listFiles">;

/** Performs the I/O of a technician's recording buffer in browser storage, one operation at a time. */
export class RecordingBuffer implements RecordingCommands {
  private newestOperation: Promise<void> = Promise.resolve();
  private queuedSize: number = 0;
  private hasWriteFailed: boolean = false;

  /** `trackOperation` keeps the worker running until its argument has settled. */
  constructor(
    private readonly enterEngine: () => Pick<RecordingInputs, "offerRecording">,
    private readonly store: ChunkStore,
    private readonly trackOperation: (operation: Promise<void>) => void,
  ) {}

  /** Returns the chunks of earlier instances. */
  async listChunks(): Promise<string[]> {
    return listChunkNames(await this.store.listFiles());
  }

  writeChunk(name: string, data: Uint8Array<ArrayBuffer>): void {
    const size = data.length;
    if (this.queuedSize + size > MAX_QUEUED_SIZE)
      return this.reportWriteFailure(`${this.queuedSize} bytes already wait for the disk`);
    this.queuedSize += size;
    this.enqueueOperation(async (): Promise<void> => {
      try {
        await this.store.commitWrites(
          [{ name: getChunkEntryName(name), offset: 0, size }],
          transfer(data, [data.buffer]),
        );
        this.hasWriteFailed = false;
      } catch (error: unknown) {
        this.reportWriteFailure(error);
      }
      this.queuedSize -= size;
    });
  }

  deleteChunk(name: string): void {
    this.enqueueOperation((): Promise<void> =>
      this.store.removeFile(getChunkEntryName(name)).catch(logFailure(`delete the recording's chunk ${name}`)),
    );
  }

  startUpload(locator: string): void {
    this.enqueueOperation(async (): Promise<void> => {
      const digest = await this.store.hashFile(locator).catch(logFailure("read a part of the recording"));
      this.enterEngine().offerRecording(locator, digest ?? new Uint8Array());
    });
  }

  /** `operation` must not reject. */
  private enqueueOperation(operation: () => Promise<void>): void {
    this.trackOperation((this.newestOperation = this.newestOperation.then(operation)));
  }

  /** Logs only the first of consecutive failures, because a chunk is written twice a second. */
  private reportWriteFailure(cause: unknown): void {
    if (!this.hasWriteFailed)
      console.warn("galewright: cannot buffer the recording, so an outage leaves a gap:", cause);
    this.hasWriteFailed = true;
  }
}
