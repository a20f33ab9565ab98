// No query reaches an element in a closed shadow tree, so the SDK also notes each element that is given a stream.
// Each window has its own prototypes, so that covers every window of this origin that the page can reach.

type Realm = Window & typeof globalThis;

const elementReferences = new Set<WeakRef<HTMLMediaElement>>();
const knownElements = new WeakSet<HTMLMediaElement>();
/** The prototypes of HTMLMediaElement that are observed. A window gets another one with each document. */
const observedPrototypes = new WeakSet<object>();
/** The windows that the page has opened, which no list of frames has. */
const openedWindows = new Set<Window>();

function recordElement(element: HTMLMediaElement): void {
  if (!knownElements.has(element)) elementReferences.add(new WeakRef(element));
  knownElements.add(element);
}

/** Replaces one function of a property by one that has the same effect and result, and then calls `listener`. */
function observeCalls(
  owner: object,
  name: string,
  part: "get" | "set" | "value",
  listener: (target: unknown, result: unknown) => void,
): void {
  const descriptor = Object.getOwnPropertyDescriptor(owner, name);
  const original: unknown = descriptor?.configurable && Reflect.get(descriptor, part);
  if (typeof original !== "function") return;
  Object.defineProperty(owner, name, {
    [part](this: unknown, ...parameters: unknown[]): unknown {
      const result: unknown = Reflect.apply(original, this, parameters);
      listener(this, result);
      return result;
    },
  });
}

function observeOpenedWindow(opened: unknown): void {
  if (!opened) return;
  openedWindows.add(opened as Window);
  observeWindow(opened as Window);
}

function observeWindow(target: Window | null): void {
  // A window of another origin has no prototype, and cannot be given the stream.
  if (!target || Object.getPrototypeOf(target) === null) return;
  const realm = target as Realm & { documentPictureInPicture?: EventTarget };
  if (observedPrototypes.has(realm.HTMLMediaElement.prototype)) return;
  observedPrototypes.add(realm.HTMLMediaElement.prototype);
  observeCalls(realm.HTMLMediaElement.prototype, "srcObject", "set", (element: unknown): void =>
    recordElement(element as HTMLMediaElement),
  );
  // The page can assign the stream in the task in which it first reaches a window.
  observeCalls(realm, "open", "value", (_: unknown, opened: unknown): void => observeOpenedWindow(opened));
  observeCalls(realm.HTMLIFrameElement.prototype, "contentWindow", "get", (_: unknown, inner: unknown): void =>
    observeWindow(inner as Window | null),
  );
  observeCalls(realm.HTMLIFrameElement.prototype, "contentDocument", "get", (_: unknown, inner: unknown): void =>
    observeWindow((inner as Document | null)?.defaultView ?? null),
  );
  if (!realm.documentPictureInPicture) return;
  const prototype = Object.getPrototypeOf(realm.documentPictureInPicture) as object;
  observeCalls(prototype, "requestWindow", "value", (_: unknown, request: unknown): void => {
    // The application handles a refusal.
    (request as Promise<Window>).then(observeOpenedWindow, (): void => undefined);
  });
}

function observeFrames(target: Window): void {
  observeWindow(target);
  for (const frame of Array.from(
    { length: target.length },
    (_: unknown, index: number): Window | undefined => target[index],
  )) {
    if (frame) observeFrames(frame);
  }
}

/** Observes the setter of `srcObject` in each reachable window, once. Call it again to cover new documents. */
export function observeStreamAssignments(): void {
  for (const opened of openedWindows) if (opened.closed) openedWindows.delete(opened);
  for (const root of [window.top ?? window, ...openedWindows]) observeFrames(root);
}

/** Returns the elements whose `srcObject` has been set since `observeStreamAssignments`, and that still exist. */
export function listAssignedElements(): HTMLMediaElement[] {
  for (const reference of elementReferences) if (!reference.deref()) elementReferences.delete(reference);
  return [...elementReferences].flatMap(
    (reference: WeakRef<HTMLMediaElement>): HTMLMediaElement | [] => reference.deref() ?? [],
  );
}
