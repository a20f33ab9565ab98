import { hasName } from "./errors.js";
import type { Instance } from "./instance.js";
import { getOverlayMarkerName, hasOverlay, Overlay } from "./overlay.js";
import { logCreation } from "./redo-log.js";
import { isLockError, isUsageTrackingError, openSyncHandle } from "./sync-handle.js";

/** A replaced instance that can run releases its handles much sooner. */
const LOCK_TIMEOUT_MS = 1500;

export type EntryHandle = FileSystemSyncAccessHandle | Overlay;

/** Opens each entry of one instance, with an overlay if the browser would never give it an access handle. */
export class EntryOpener {
  private readonly overlays = new Map<string, Overlay>();
  /** These may have unflushed writes, which the flush of an overlay would not cover. */
  private readonly directlyOpenedNames = new Set<string>();
  private readonly firstLockFailureTimes = new Map<string, number>();

  constructor(private readonly instance: Instance) {}

  async openEntry(directory: FileSystemDirectoryHandle, name: string, create: boolean): Promise<EntryHandle> {
    const file = await directory.getFileHandle(name, { create }).catch((error: unknown): never => {
      // Firefox reports a full disk with this name.
      const isFull = create && hasName(error, "UnknownError");
      throw isFull ? new DOMException(`cannot create ${name}: ${String(error)}`, "QuotaExceededError") : error;
    });
    const previous = this.overlays.get(name);
    if (previous?.hasPendingWrites()) return previous;
    if (!this.directlyOpenedNames.has(name) && (await hasOverlay(directory, name)))
      return this.openOverlay(directory, file, true);
    try {
      const handle = await openSyncHandle(file);
      this.directlyOpenedNames.add(name);
      return handle;
    } catch (error: unknown) {
      if (this.directlyOpenedNames.has(name) || !this.isPersistentFailure(name, error)) throw error;
      return this.openOverlay(directory, file, false);
    }
  }

  /** Must accompany the removal of the entry. */
  forgetEntry(name: string): void {
    for (const names of [this.overlays, this.directlyOpenedNames, this.firstLockFailureTimes]) names.delete(name);
  }

  private isPersistentFailure(name: string, error: unknown): boolean {
    if (!isLockError(error)) return isUsageTrackingError(error);
    const firstTime = this.firstLockFailureTimes.get(name) ?? performance.now();
    this.firstLockFailureTimes.set(name, firstTime);
    return performance.now() - firstTime >= LOCK_TIMEOUT_MS;
  }

  private openOverlay(directory: FileSystemDirectoryHandle, file: FileSystemFileHandle, hasMarker: boolean): Overlay {
    const markerName = getOverlayMarkerName(file.name);
    const prepareCommit = async (): Promise<void> => {
      await this.instance.checkOwnership();
      if (hasMarker) return;
      // In the other order, a crash could leave a marker whose name no log protects.
      await logCreation([directory.name, markerName]);
      await directory.getFileHandle(markerName, { create: true });
      hasMarker = true;
    };
    const overlay = new Overlay({ directory, file, startCount: this.instance.record.startCount, prepareCommit });
    this.overlays.set(file.name, overlay);
    return overlay;
  }
}
