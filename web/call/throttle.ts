const MIN_INTERVAL_MS = 200;

/** Returns a function that calls `render` at once, and then once for all the calls of each following interval. */
export function throttleRendering(render: () => void): () => void {
  let state: "idle" | "waiting" | "due" = "idle";
  const requestRendering = (): void => {
    const isIdle = state === "idle";
    state = isIdle ? "waiting" : "due";
    if (!isIdle) return;
    setTimeout((): void => {
      const isDue = state === "due";
      state = "idle";
      if (isDue) requestRendering();
    }, MIN_INTERVAL_MS);
    render();
  };
  return requestRendering;
}
