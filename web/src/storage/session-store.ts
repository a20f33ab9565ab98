import { transfer } from "comlink";
import { Instance, type InstanceRecord } from "./instance.js";
import { getLockName, openSessionDirectory } from "./layout.js";

/**
 * The stored data of one session and role. It has its own worker, because a flush blocks its thread.
 *
 * An access handle is exclusive among all tabs, and ownership is checked after acquiring one. So once a
 * newer instance has opened a file, no older instance can write to it.
 */
export class SessionStore {
  private instance!: Instance;
  private directory!: FileSystemDirectoryHandle;
  private readonly handles = new Map<string, FileSystemSyncAccessHandle>();
  private readonly replacement: PromiseWithResolvers<void> = Promise.withResolvers();

  /** Must complete before any other method is called. */
  async openSession(key: string): Promise<InstanceRecord> {
    // The outer lock makes the order of start counts equal to the order of steals.
    await navigator.locks.request(`${getLockName(key)}/takeover`, async (): Promise<void> => {
      await this.stealLock(getLockName(key));
      this.instance = await Instance.takeOver(key);
    });
    this.directory = await openSessionDirectory(key);
    return this.instance.record;
  }

  /** Resolves when another tab opens the session, online or not. */
  waitForReplacement(): Promise<void> {
    return this.replacement.promise;
  }

  saveState(state: Uint8Array): Promise<void> {
    return this.instance.saveState(state);
  }

  /** Returns the filled part of `data`. Like writeFile, it moves the buffer back to the caller for reuse. */
  async readFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const readSize = (await this.openFile(name, false)).read(data, { at: offset });
    return transfer(data.subarray(0, readSize), [data.buffer]);
  }

  async writeFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const writtenSize = (await this.openFile(name, true)).write(data, { at: offset });
    if (writtenSize !== data.length) {
      throw new Error(`wrote ${writtenSize} of ${data.length} bytes to ${name}`);
    }
    return transfer(data, [data.buffer]);
  }

  async flushFile(name: string): Promise<void> {
    (await this.openFile(name, false)).flush();
    await this.instance.checkOwnership();
  }

  closeFile(name: string): void {
    this.handles.get(name)?.close();
    this.handles.delete(name);
  }

  async removeFile(name: string): Promise<void> {
    this.closeFile(name);
    await this.instance.checkOwnership();
    try {
      await this.directory.removeEntry(name);
    } catch (error: unknown) {
      if (!(error instanceof DOMException && error.name === "NotFoundError")) throw error;
    }
  }

  listFiles(): Promise<string[]> {
    return Array.fromAsync(this.directory.keys());
  }

  /** Holds the lock until the worker ends or another instance steals it. */
  private stealLock(name: string): Promise<void> {
    return new Promise((resolve: () => void): void => {
      const holdLock = (): Promise<void> => {
        resolve();
        return this.replacement.promise;
      };
      navigator.locks.request(name, { steal: true }, holdLock).catch((): void => this.replacement.resolve());
    });
  }

  private async openFile(name: string, create: boolean): Promise<FileSystemSyncAccessHandle> {
    let handle = this.handles.get(name);
    if (handle) return handle;
    handle = await (await this.directory.getFileHandle(name, { create })).createSyncAccessHandle();
    try {
      await this.instance.checkOwnership();
    } catch (error: unknown) {
      handle.close();
      throw error;
    }
    this.handles.set(name, handle);
    return handle;
  }
}
