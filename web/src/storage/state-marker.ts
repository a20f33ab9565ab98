// The marker of a session exists while its record has the newest state. Full storage refuses the write that would say
// otherwise, but still deletes a file: in Chromium that of a cache entry, and elsewhere that of a whole database.

import { deleteDB, openDB } from "idb";
import { isChromium } from "./availability.js";
import { logFailure } from "./errors.js";
import { STORAGE_NAME } from "./layout.js";

const MARKER_NAME = `${STORAGE_NAME}-state-markers`;

export class StateMarker {
  private readonly name: string;
  /** Whether the newest change adds the marker. It is undefined before the first change, and after one that fails. */
  private isExpected: boolean | undefined;
  private newestChange: Promise<void> = Promise.resolve();

  constructor(key: string) {
    this.name = `/${MARKER_NAME}/${encodeURIComponent(key)}`;
  }

  /** Returns false if storage is unreadable. */
  async isPresent(): Promise<boolean> {
    try {
      if (isChromium()) return (await caches.match(this.name, { cacheName: MARKER_NAME })) !== undefined;
      return (await indexedDB.databases()).some(({ name }: IDBDatabaseInfo): boolean => name === this.name);
    } catch {
      return false;
    }
  }

  /** Changes apply in the order of their calls. It never rejects. */
  setPresent(isPresent: boolean): Promise<void> {
    if (isPresent === this.isExpected) return this.newestChange;
    this.isExpected = isPresent;
    return (this.newestChange = this.newestChange
      .then((): Promise<void> => (isPresent ? this.addMarker() : this.removeMarker()))
      .catch((error: unknown): void => {
        this.isExpected = undefined;
        logFailure(`change the marker ${this.name}`)(error);
      }));
  }

  private async addMarker(): Promise<void> {
    if (isChromium()) await (await caches.open(MARKER_NAME)).put(this.name, new Response());
    else (await openDB(this.name)).close();
  }

  private async removeMarker(): Promise<void> {
    if (!isChromium()) await deleteDB(this.name);
    else if (await caches.has(MARKER_NAME)) await (await caches.open(MARKER_NAME)).delete(this.name);
  }
}
