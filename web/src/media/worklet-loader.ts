import { LoadError, retryLoad, sleep } from "../loading.js";
import { PROCESSOR_NAME, type WorkletOptions } from "./audio-blocks.js";

/** Loads the audio worklet. The call may have begun meanwhile, so this tries until `context` is closed. */
export function loadWorklet(context: AudioContext, processorOptions: WorkletOptions): Promise<AudioWorkletNode> {
  // Without the query, Vite inlines a small file as a data: URL, which a content security policy blocks.
  const url = new URL("./audio-worklet.js?no-inline", import.meta.url);
  let attemptCount = 0;
  return retryLoad(async (timeoutMs: number): Promise<AudioWorkletNode> => {
    // A worklet remembers the failed or pending request for a URL.
    if (attemptCount++ > 0) url.searchParams.set("attempt", String(attemptCount));
    const timeout = sleep(timeoutMs).then((): Promise<void> => Promise.reject(new Error("the request timed out")));
    try {
      await Promise.race([context.audioWorklet.addModule(url), timeout]);
      // Firefox accepts a truncated script, which fails only here.
      return new AudioWorkletNode(context, PROCESSOR_NAME, { outputChannelCount: [1], processorOptions });
    } catch (cause: unknown) {
      throw context.state === "closed" ? cause : new LoadError("audio-worklet.js", cause);
    }
  }, Infinity);
}
