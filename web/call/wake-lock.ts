// A phone that locks its screen stops the camera and the uploads.

import type { Session } from "../src/index.js";

/** Keeps the screen on until `session` ends. A browser releases the lock whenever the page is hidden. */
export function holdWakeLock(session: Pick<Session, "status" | "on">): void {
  if (!("wakeLock" in navigator)) return;
  let sentinel: WakeLockSentinel | undefined;
  const updateLock = async (): Promise<void> => {
    if (session.status.status === "ended") await sentinel?.release();
    else if (!document.hidden && (sentinel?.released ?? true)) sentinel = await navigator.wakeLock.request("screen");
  };
  let newestUpdate = Promise.resolve();
  // A browser may refuse the lock on a low battery or before the first click. The next event repeats the request.
  const scheduleUpdate = (): void => void (newestUpdate = newestUpdate.then(updateLock).catch((): void => undefined));
  for (const name of ["visibilitychange", "click"]) document.addEventListener(name, scheduleUpdate);
  session.on("status", scheduleUpdate);
}
