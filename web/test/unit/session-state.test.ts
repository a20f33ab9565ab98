import assert from "node:assert/strict";
import { test } from "node:test";
import { SessionState } from "../../src/page/session-state.js";
import type { Message } from "../../src/types.js";

// Node.js 20 lacks this function.
if (!("withResolvers" in Promise)) {
  const withResolvers = (): object => {
    const resolvers = {};
    const promise = new Promise((resolve: unknown, reject: unknown): object =>
      Object.assign(resolvers, { resolve, reject }),
    );
    return { ...resolvers, promise };
  };
  Object.assign(Promise, { withResolvers });
}

test("the first listener gets the newest value of each topic that arrived before it", async (): Promise<void> => {
  const state = new SessionState();
  const deliverValue = (topic: string, text: string): Promise<void> =>
    state.deliverMessage(topic, new TextEncoder().encode(text), true);
  const deliveries = [deliverValue("pointer", "old"), deliverValue("zoom", "2"), deliverValue("pointer", "new")];
  const received: string[] = [];
  state.addListener("message", ({ topic, text }: Message): void => void received.push(`${topic}=${text}`));
  await Promise.all(deliveries);
  assert.deepEqual(received, ["pointer=new", "zoom=2"]);
});
