/** A media stream ends with an error when its track or peer connection closes, which its owner already knows. */
export function ignoreClosure(): undefined {
  return undefined;
}

/** Passes each value to `consume` until the stream ends. */
export async function consumeStream<Value>(
  reader: ReadableStreamDefaultReader<Value>,
  consume: (value: Value) => void | Promise<void>,
): Promise<void> {
  for (;;) {
    const result = await reader.read().catch(ignoreClosure);
    if (!result || result.done) return;
    await consume(result.value);
  }
}
