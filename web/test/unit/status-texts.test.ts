import assert from "node:assert/strict";
import { test } from "node:test";
import { describeCapture, describeReason } from "../../call/status-texts.js";
import type { DeviceState, Reason, Status } from "../../src/index.js";

function describeFault(reason: Reason, camera: DeviceState, microphone: DeviceState): string {
  return describeReason({ status: "degraded", reason, detail: "local microphone" } as Status, {
    role: "field",
    isStorageFull: false,
    isPausedLocally: false,
    devices: { camera, microphone },
  });
}

test("a device that lacks permission is not described as faulty", (): void => {
  for (const state of ["opening", "denied"] as const) {
    assert.match(describeFault("capture_stalled", state, "live"), /allow this page/i);
    assert.doesNotMatch(describeFault("capture_stalled", state, "live"), /cable/);
    assert.match(describeFault("audio_stalled", "live", state), /allow this page/i);
    assert.match(describeFault("capture_stalled", "live", state), /cable/);
  }
});

test("a pause is not attributed to a user, since a start on full storage also sets one", (): void => {
  const describePause = (isPausedLocally: boolean, isMutedLocally: boolean): string =>
    describeReason({ status: "paused", reason: "user_paused", detail: "" } as Status, {
      role: "field",
      isStorageFull: false,
      isPausedLocally,
      isMutedLocally,
      devices: { camera: "live", microphone: "live" },
    });
  assert.equal(describePause(true, false), "The video is paused on your side. Press Resume video.");
  assert.equal(describePause(true, true), "The video is paused on your side. Press Resume video. You are also muted.");
  assert.equal(describePause(false, true), "The video is paused on the expert's side.");
});

test("the expert reads the cause that the field peer gives for its camera", (): void => {
  for (const reason of ["capture_stalled", "video_late", "low_bandwidth"] as const) {
    const text = describeReason({ status: "degraded", reason, detail: "the camera offers H265" } as Status, {
      role: "expert",
      isStorageFull: false,
      isPausedLocally: false,
      devices: { camera: "live", microphone: "live" },
    });
    assert.match(text, /: the camera offers H265\.$/);
  }
});

test("a live picture of an unverified camera has a notice", (): void => {
  assert.match(describeCapture({ status: "healthy", captureUnverified: true } as Status), /unverified/);
  assert.match(describeCapture({ status: "healthy", thumbnail: true } as Status), /rough picture/);
  assert.equal(describeCapture({ status: "healthy", captureUnverified: false } as Status), "");
});
