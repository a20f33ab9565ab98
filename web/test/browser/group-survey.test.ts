import { test } from "node:test";
import { joinCall, type CallPage } from "../support/call.js";
import { bundlePageScript, Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { startGoPeer } from "../support/go-peer.js";
import { waitUntil, type NamespaceProcess } from "../support/process.js";
import { REPLACE_SOURCES, selectTile, waitForColor } from "../support/tracks.js";

/** More frames than can be in flight when a fault begins: 2 s. */
const RECOVERED_FRAME_COUNT = 30;
const SECOND_CAMERA = "Show Ana: Camera 2";

async function waitForPageMedia(expert: CallPage): Promise<void> {
  await waitForFreshVideo(expert.page);
  await expert.waitForElement(selectTile(`${SECOND_CAMERA}, Live`));
  await waitForColor(expert, `#tiles [aria-label^="${SECOND_CAMERA}"] video`, 0);
  await expert.waitForSound();
  await expert.waitForStatus("healthy");
}

async function waitForGoMedia(expert: NamespaceProcess): Promise<void> {
  for (const name of ["frame", "frame of Camera 2", "audio"]) {
    const expectedCount = expert.listEvents(name).length + RECOVERED_FRAME_COUNT;
    await waitUntil(
      `the Go expert has new events "${name}"`,
      (): boolean => expert.listEvents(name).length >= expectedCount,
    );
  }
  await waitUntil("the Go expert is healthy", (): boolean | undefined =>
    expert.listEvents("status").at(-1)?.startsWith("HEALTHY"),
  );
}

test("two cameras reach experts in Chromium, Firefox and Go through an outage, an SFU's death and a handover", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster, network } = environment;
      const ana = await joinCall(environment, "field", "calls create survey --topology auto --field Ana");
      const [ben, chloe] = await Promise.all([
        joinCall(environment, "expert", "calls add survey Ben"),
        joinCall(environment, "expert", "calls add survey Chloe", { id: "chloe", name: "firefox" }),
      ]);
      await ana.page.evaluate(bundlePageScript("clip"));
      const clip = await ana.page.evaluate('encodeClip("vp8")');
      const dan = startGoPeer(
        environment,
        "expert",
        "vp8",
        clip,
        await cluster.issueParticipantToken("calls add survey Dan"),
      );
      await ana.waitForStatus("healthy");
      await ana.page.evaluate(REPLACE_SOURCES);
      await ana.clickButton("Add camera");

      /** Every expert gets both cameras, speech, and a new chat message with the text `phase`. */
      const waitForCall = async (phase: string, experts: CallPage[]): Promise<void> => {
        environment.appendLog("test", phase);
        await ana.sendChat(phase);
        await Promise.all([
          ...experts.map(waitForPageMedia),
          ...experts.map((expert: CallPage): Promise<void> => expert.waitForText(phase)),
          waitForGoMedia(dan),
          waitUntil(`the Go expert has the message "${phase}"`, (): boolean => dan.output.includes(phase)),
        ]);
        await ana.waitForSound();
        await ana.waitForStatus("healthy");
      };
      await waitForCall("after the start", [ben, chloe]);

      network.setLinkState("down");
      for (const expert of [ben, chloe]) await expert.waitForText("Ana (technician, offline)");
      await waitUntil(
        "the Go expert is not healthy",
        (): boolean => !dan.listEvents("status").at(-1)?.startsWith("HEALTHY"),
      );
      await Promise.all([network.replaceFieldAddress(), network.rebindNat()]);
      network.setLinkState("up");
      await waitForCall("after the outage", [ben, chloe]);

      await cluster.killSfuOfCall("survey");
      await waitForCall("after the SFU's death", [ben, chloe]);

      // Eve takes over Ben's shift, and reads what was said before.
      await ben.confirmButton("Leave call");
      await waitUntil("Ben is gone", async (): Promise<boolean> => (await ana.countElements("#participants li")) === 3);
      const eve = await joinCall(environment, "expert", "calls add survey Eve");
      await waitForCall("after the handover", [chloe, eve]);
      await eve.waitForText(/after the start.*after the outage.*after the SFU's death.*after the handover/s);
    },
    { sfuCount: 2, browsers: { field: "chromium", expert: "chromium" } },
  ));
