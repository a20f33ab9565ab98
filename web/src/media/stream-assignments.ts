// No query reaches an element in a closed shadow tree, so the SDK also notes each element that is given a stream.

const elementReferences = new Set<WeakRef<HTMLMediaElement>>();
const knownElements = new WeakSet<HTMLMediaElement>();
let isObserving: boolean = false;

/** Wraps the setter of `srcObject` in this window, once. The setter's effect is unchanged. */
export function observeStreamAssignments(): void {
  const descriptor = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "srcObject");
  if (isObserving || !descriptor?.configurable) return;
  isObserving = true;
  Object.defineProperty(HTMLMediaElement.prototype, "srcObject", {
    set(this: HTMLMediaElement, source: MediaProvider | null): void {
      descriptor.set?.call(this, source);
      if (!knownElements.has(this)) elementReferences.add(new WeakRef(this));
      knownElements.add(this);
    },
  });
}

/** Returns the elements whose `srcObject` has been set since `observeStreamAssignments`, and that still exist. */
export function listAssignedElements(): HTMLMediaElement[] {
  for (const reference of elementReferences) if (!reference.deref()) elementReferences.delete(reference);
  return [...elementReferences].flatMap(
    (reference: WeakRef<HTMLMediaElement>): HTMLMediaElement | [] => reference.deref() ?? [],
  );
}
