import { STORAGE_NAME } from "./layout.js";
import { isLockError, isOpen, isUsageTrackingError, openSyncHandle, writeFully } from "./sync-handle.js";

const RESERVE_SIZE = 768 << 10;
/** The size to which the file must be able to grow. Chromium charges this much quota for any open file. */
const PROBE_SIZE = 1 << 20;
/** How long a successful probe counts, which bounds its cost in a batch of small files. */
const PROBE_VALIDITY_MS = 50;
/** How long a failed probe counts. Each one fills the disk for a moment. */
const FAILURE_VALIDITY_MS = 500;

/**
 * Keeps the browser's own index of OPFS away from a full disk. If a write to that index fails, Chromium can crash or
 * erase OPFS, and Firefox refuses every later operation. So no entry is opened without free space, and a file holds
 * space that is released at the first failure. Of several sessions in one browser, only one has that file at a time.
 */
export class SpaceReserve {
  private opening: Promise<void> | undefined;
  private handle: FileSystemSyncAccessHandle | undefined;
  private probedAt: number = -Infinity;
  private failure: { error: unknown; time: number } | undefined;

  /** Rejects unless the reserve is filled and more space is free. */
  async requireFreeSpace(): Promise<void> {
    this.throwRecentFailure();
    if (!isOpen(this.handle))
      await (this.opening ??= this.openFile().finally((): void => void (this.opening = undefined)));
    this.throwRecentFailure();
    if (performance.now() - this.probedAt <= PROBE_VALIDITY_MS) return;
    if (isOpen(this.handle)) this.probeSpace(this.handle);
    this.probedAt = performance.now();
  }

  /** Rejects unless the reserve is filled, so that file data cannot take the released space. */
  async requireReserve(): Promise<void> {
    if (this.probedAt === -Infinity) await this.requireFreeSpace();
  }

  releaseSpace(): void {
    if (isOpen(this.handle)) this.handle.truncate(0);
    this.close();
  }

  close(): void {
    this.probedAt = -Infinity;
    this.handle?.close();
    this.handle = undefined;
  }

  private throwRecentFailure(): void {
    if (this.failure && performance.now() - this.failure.time < FAILURE_VALIDITY_MS) throw this.failure.error;
  }

  private probeSpace(handle: FileSystemSyncAccessHandle): void {
    try {
      const size = Math.min(handle.getSize(), RESERVE_SIZE);
      writeFully(handle, new Uint8Array(PROBE_SIZE - size), size);
      handle.truncate(RESERVE_SIZE);
    } catch (error: unknown) {
      this.releaseSpace();
      this.failure = { error, time: performance.now() };
      throw error;
    }
  }

  private async openFile(): Promise<void> {
    const root = await navigator.storage.getDirectory();
    let file: FileSystemFileHandle | undefined;
    try {
      file = await root.getFileHandle(`${STORAGE_NAME}-reserve`, { create: true });
      this.handle = await openSyncHandle(file);
    } catch (error: unknown) {
      if (!file || !(isLockError(error) || isUsageTrackingError(error))) {
        // On a full disk, Firefox reports NotFoundError or UnknownError.
        throw new DOMException(`cannot open the reserve: ${String(error)}`, "QuotaExceededError");
      }
    }
  }
}
