import assert from "node:assert/strict";
import { test } from "node:test";
import { CallPage } from "../support/call.js";
import { BLANK_URL, Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

async function checkChatOrder(environment: Environment): Promise<void> {
  // This page stands for a call page that crashes: it consumes three messages, and has confirmed only the first.
  const [field, crashed] = await Promise.all([
    CallPage.open(environment, "field"),
    connectSdkPage(environment, "expert"),
  ]);
  await crashed.evaluate(`self.ids = [];
    void session.on("message", ({ topic, text }) => topic === "chat" && ids.push(text.split(" ")[0]))`);
  await field.waitForStatus("healthy");
  for (const text of ["step 1", "step 2", "step 3"]) await field.sendChat(text);
  await waitForExpression(crashed, "new Set(ids).size === 3");
  await crashed.evaluate(`session.sendMessage("chat-receipt", ids[0])`);
  await field.waitForElement("#messages .delivered");
  await crashed.goto(BLANK_URL);
  await field.sendChat("step 4");

  // The next page has stored nothing, as on another device.
  const expert = await CallPage.open(environment, "expert");
  await waitUntil(
    "every message is delivered",
    async (): Promise<boolean> => (await field.countElements("#messages .delivered")) === 4,
  );
  const texts = await expert.page.evaluate(
    `[...document.querySelectorAll("#messages li")].map((row) => row.textContent)`,
  );
  assert.deepEqual(texts, ["step 2", "step 3", "step 4"]);
}

test("a chat message does not overtake those that a crashed page had not stored", (): Promise<void> =>
  Environment.run(checkChatOrder, { browsers: { field: "chromium", expert: "chromium" } }));
