import assert from "node:assert/strict";
import { test } from "node:test";
import { describeReason } from "../../call/status-texts.js";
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
