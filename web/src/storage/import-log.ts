import { getKeyValueStore, listKeys } from "./key-value.js";
import { STORAGE_NAME } from "./layout.js";

/** A file that was passed to sendFile, but whose transfer is not yet stored. */
export interface PendingImport {
  id: string;
  name: string;
  size: number;
}

/**
 * The pending imports of one session and role. They are in localStorage, whose writes are synchronous, so that even
 * a reload in the same task finds them, and whose quota is separate from that of files.
 */
export class ImportLog {
  private readonly store = getKeyValueStore();
  private readonly prefix: string;

  constructor(key: string) {
    this.prefix = `${STORAGE_NAME}/${key}/import/`;
  }

  listImports(): PendingImport[] {
    return listKeys(this.store, this.prefix).map(
      (itemKey: string): PendingImport => JSON.parse(this.store.getItem(itemKey) ?? "") as PendingImport,
    );
  }

  addImport(pending: PendingImport): void {
    try {
      this.store.setItem(this.prefix + pending.id, JSON.stringify(pending));
    } catch (error: unknown) {
      console.warn(`galewright: cannot record the import of "${pending.name}":`, error);
    }
  }

  removeImport(id: string): void {
    this.store.removeItem(this.prefix + id);
  }

  removeAllImports(): void {
    for (const { id } of this.listImports()) this.removeImport(id);
  }
}
