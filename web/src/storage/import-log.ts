import { listDurableItems, removeDurableItem, removeItemsByPrefix, saveDurableItem } from "./durable-items.js";
import { logFailure } from "./errors.js";
import { getKeyValueStore, listKeys, trySetItem } from "./key-value.js";
import { STORAGE_NAME } from "./layout.js";

/** A file that was passed to sendFile, but whose transfer is not yet stored. */
export interface PendingImport {
  id: string;
  name: string;
  size: number;
}

/**
 * The pending imports of one session and role. Until IndexedDB has one, it is in localStorage, whose writes are
 * synchronous, so that even a reload in the same task finds it, and whose quota is separate from that of files.
 * No method rejects, because a failure of this log must not prevent a call or a transfer.
 */
export class ImportLog {
  private readonly store = getKeyValueStore();
  private readonly prefix: string;

  constructor(key: string) {
    this.prefix = `${STORAGE_NAME}/${key}/import/`;
  }

  async listImports(): Promise<PendingImport[]> {
    const items = new Map(await listDurableItems(this.prefix).catch(logFailure("list the pending imports")));
    for (const itemKey of listKeys(this.store, this.prefix)) items.set(itemKey, this.store.getItem(itemKey) ?? "");
    return [...items.values()].map((text: string): PendingImport => JSON.parse(text) as PendingImport);
  }

  addImport(pending: PendingImport): Promise<void> {
    const [itemKey, text] = [this.prefix + pending.id, JSON.stringify(pending)];
    trySetItem(itemKey, text);
    return saveDurableItem(itemKey, text).then(
      (): void => this.store.removeItem(itemKey),
      logFailure(`record the import of "${pending.name}"`),
    );
  }

  removeImport(id: string): Promise<void> {
    this.store.removeItem(this.prefix + id);
    return removeDurableItem(this.prefix + id).catch(logFailure(`remove the import of transfer ${id}`));
  }

  removeAllImports(): Promise<void> {
    return removeItemsByPrefix(this.prefix).catch(logFailure("remove the pending imports"));
  }
}
