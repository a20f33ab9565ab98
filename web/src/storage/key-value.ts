// Web Storage for a page that may be denied it. With site data blocked, even reading `localStorage` throws.

export type KeyValueStore = Pick<Storage, "getItem" | "setItem" | "removeItem" | "key" | "length">;

class MemoryStore implements KeyValueStore {
  private readonly items = new Map<string, string>();

  get length(): number {
    return this.items.size;
  }

  key(index: number): string | null {
    return [...this.items.keys()][index] ?? null;
  }

  getItem(key: string): string | null {
    return this.items.get(key) ?? null;
  }

  setItem(key: string, value: string): void {
    this.items.set(key, value);
  }

  removeItem(key: string): void {
    this.items.delete(key);
  }
}

const memoryStores = { localStorage: new MemoryStore(), sessionStorage: new MemoryStore() };

/** Returns the browser's store, or one that lasts as long as the page if the browser denies it. */
export function getKeyValueStore(name: keyof typeof memoryStores = "localStorage"): KeyValueStore {
  try {
    // Firefox gives null if its preference dom.storage.enabled is false.
    const stores: Record<typeof name, Storage | null> = globalThis;
    return stores[name] ?? memoryStores[name];
  } catch {
    return memoryStores[name];
  }
}

export function listKeys(store: KeyValueStore, prefix: string): string[] {
  return Array.from({ length: store.length }, (_: unknown, index: number): string => store.key(index) ?? "").filter(
    (key: string): boolean => key.startsWith(prefix),
  );
}
