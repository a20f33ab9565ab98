// Web Storage for a page that may be denied it. With site data blocked, even reading `localStorage` throws.

export type KeyValueStore = Pick<Storage, "getItem" | "setItem" | "removeItem" | "key" | "length">;

/** Keeps its items in the state of the tab's history entry, which outlasts a reload and which no setting denies. */
class HistoryStore implements KeyValueStore {
  private readonly items: Map<string, string>;
  private readonly writtenKeys = new Set<string>();

  /** `stateKey` is the only property of the application's history state that this store changes. */
  constructor(private readonly stateKey: string) {
    this.items = this.loadItems();
    // A router may move to an entry that lacks the items, or has older ones. Some browsers report only a traversal.
    addEventListener("popstate", (): void => this.saveChanges());
    (globalThis as { navigation?: EventTarget }).navigation?.addEventListener("currententrychange", (): void =>
      this.saveChanges(),
    );
  }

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
    this.writtenKeys.add(key);
    this.saveChanges();
  }

  removeItem(key: string): void {
    if (this.items.delete(key)) this.saveChanges([key]);
    this.writtenKeys.delete(key);
  }

  private loadItems(): Map<string, string> {
    return new Map(readHistoryState()?.[this.stateKey] as [string, string][] | undefined);
  }

  /** Keeps the other saved items, which another bundle's copy of this class may have written. */
  private saveChanges(keys: Iterable<string> = this.writtenKeys): void {
    const [state, saved] = [readHistoryState(), this.loadItems()];
    const unsavedKeys = [...keys].filter((key: string): boolean => saved.get(key) !== this.items.get(key));
    for (const key of unsavedKeys) {
      const value = this.items.get(key);
      if (value === undefined) saved.delete(key);
      else saved.set(key, value);
    }
    if (state && unsavedKeys.length > 0) history.replaceState({ ...state, [this.stateKey]: [...saved] }, "");
  }
}

/** Returns undefined in a worker, and if the application's own state is not a plain object. */
function readHistoryState(): Record<string, unknown> | undefined {
  const state: unknown = "history" in globalThis && (history.state ?? {});
  return Object.getPrototypeOf(state) === Object.prototype ? (state as Record<string, unknown>) : undefined;
}

type StoreName = "localStorage" | "sessionStorage";
const substitutes: Partial<Record<StoreName, KeyValueStore>> = {};

function getSubstitute(name: StoreName): KeyValueStore {
  return (substitutes[name] ??= new HistoryStore(`galewright-${name}`));
}

/** Returns the browser's store, or one that lasts as long as the tab if the browser denies it. */
export function getKeyValueStore(name: StoreName = "localStorage"): KeyValueStore {
  try {
    // Firefox gives null if its preference dom.storage.enabled is false.
    const stores: Record<typeof name, Storage | null> = globalThis;
    return stores[name] ?? getSubstitute(name);
  } catch {
    return getSubstitute(name);
  }
}

/** Tells whether the items are in the history entry, and this page has reloaded the one that last wrote them. */
export function isReloadedSubstitute(): boolean {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return getKeyValueStore() instanceof HistoryStore && navigation?.type === "reload";
}

export function listKeys(store: KeyValueStore, prefix: string): string[] {
  return Array.from({ length: store.length }, (_: unknown, index: number): string => store.key(index) ?? "").filter(
    (key: string): boolean => key.startsWith(prefix),
  );
}

/** Writes to localStorage unless it is full. The caller also stores `value` elsewhere. */
export function trySetItem(key: string, value: string): void {
  try {
    getKeyValueStore().setItem(key, value);
  } catch (error: unknown) {
    console.warn(`galewright: cannot write ${key} to localStorage: ${String(error)}`);
  }
}
