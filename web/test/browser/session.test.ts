import assert from "node:assert/strict";
import { test } from "node:test";
import { startCall, waitUntilHealthy } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

test("a frozen picture shows its age, and mute and pause outlast a rejoin and a reload", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { field, expert } = await startCall(environment);
    await expert.waitForSound();
    await environment.network.dropPackets();
    await expert.waitForText(/Frozen picture, [2-9] s old/);
    await field.clickButton("Mute");
    await field.waitForText("Unmute");
    const mutedTime = Date.now();
    await expert.waitForStatus("degraded");
    // The registry has not seen the mute, so only browser storage can carry it across the reload.
    await field.page.reload();
    await environment.network.removeFaults();
    await waitUntilHealthy({ field, expert });
    await waitForFreshVideo(expert.page);
    await expert.waitForElement("#stage:has(#overlay[hidden])");
    await expert.waitForElement(
      "aside:has(#attempts [data-step=rejoin][data-outcome=recovered]:not([data-epoch='1']))",
    );
    await expert.waitForText("The technician is muted");
    assert.equal(await expert.hasSoundSince(mutedTime), false);
    await field.clickButton("Unmute");
    await expert.waitForSound();

    await expert.clickButton("Pause video");
    await field.waitForStatus("paused");
    await expert.page.reload();
    await expert.waitForStatus("paused");
    await expert.clickButton("Resume video");
    await waitUntilHealthy({ field, expert });

    environment.network.setLinkState("down");
    await field.confirmButton("End call");
    await field.waitForText("the expert has not been told yet");
    assert.doesNotMatch(await field.readText(), /Call ended/);
    environment.network.setLinkState("up");
    await Promise.all([field.waitForText("Call ended"), expert.waitForText("A participant ended the call")]);
  }));

test("connect renews an expired token and names bad input", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const token = environment.issueToken("field");
    await assert.rejects(connectSdkPage(environment, "field", {}, ["text"]), /not a JSON Web Token/);
    await assert.rejects(connectSdkPage(environment, "field", { urls: ["host:7400"] }), /expected wss:\/\/host:port/);
    await assert.rejects(connectSdkPage(environment, "field", { video: { frameRate: 1000 } }), /frame rate 1000/);
    await waitForReason(await connectSdkPage(environment, "field", {}, [token.slice(0, -3)]), "unauthorized");

    const page = await connectSdkPage(environment, "field", {}, [
      environment.cluster.issueToken(environment.sessionId, "field", 7200),
      token,
    ]);
    await waitForReason(page, "peer_absent");
    await page.evaluate((): Promise<string> => session.sendFile(new File(["a"], "a.txt")));
    await page.evaluate((): Promise<void> => session.close());
    await assert.rejects(
      page.evaluate((): Promise<void> => session.setMuted(true)),
      /the session has ended/,
    );
    assert.equal((await page.evaluate((): Promise<string[]> => listStorage())).length, 1);
    await page.evaluate((): Promise<void> => session.deleteStoredData());
    assert.deepEqual(await page.evaluate((): Promise<string[]> => listStorage()), []);
  }));
