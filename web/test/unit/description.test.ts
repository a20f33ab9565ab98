import assert from "node:assert/strict";
import { test } from "node:test";
import {
  buildRemoteSdp,
  formatDescriptions,
  parseDescriptions,
  parseLocalSdp,
  type Description,
} from "../../src/paths/description.js";
import { OUTAGE_POLICY, RestartSchedule } from "../../src/paths/restart.js";

const SDP_VALUES = {
  ufrag: "abcd",
  password: "secret",
  fingerprint: "sha-256 AB:CD",
  payloadType: 109,
  lanes: [7, 8, 9],
};
const DESCRIPTION: Description = {
  ...SDP_VALUES,
  generation: 2,
  candidates: ["1 1 udp 100 192.0.2.1 5000 typ host"],
  acceptsUnilateralRestart: true,
  suspendsSpares: true,
  restartRequestCount: 1,
  replacementCount: 3,
  connectionCount: 2,
};

test("the descriptions of several connections survive formatting", (): void => {
  const descriptions = [
    DESCRIPTION,
    { ...DESCRIPTION, ufrag: "efgh", candidates: [], acceptsUnilateralRestart: false },
  ];
  assert.deepEqual(parseDescriptions(formatDescriptions(descriptions)), descriptions);
});

test("a description's lanes and candidates are bounded, and a missing attribute is named", (): void => {
  const oversized = { ...DESCRIPTION, lanes: Array<number>(500).fill(1), candidates: Array<string>(500).fill("x") };
  const [parsed] = parseDescriptions(formatDescriptions([oversized]));
  assert.deepEqual([parsed?.lanes.length, parsed?.candidates.length], [32, 24]);
  assert.throws((): unknown => parseDescriptions("v=0\r\na=ice-ufrag:abcd\r\n"), /no attribute x-lanes/);
});

test("the remote SDP declares each remote lane, whichever end has more", (): void => {
  for (const localLaneCount of [1, 3, 12]) {
    assert.deepEqual(parseLocalSdp(buildRemoteSdp(SDP_VALUES, localLaneCount, "active"), 3), SDP_VALUES);
  }
});

test("ICE restarts begin early in an outage, back off, and never pause for 15 s", (): void => {
  const schedule = new RestartSchedule();
  const times: number[] = [];
  for (let now = 0; now < 180_000; now += 100) if (schedule.takeRestart(now, now, OUTAGE_POLICY, true)) times.push(now);
  const gaps = times.map((time: number, index: number): number => (times[index + 1] ?? 180_000) - time);
  assert.ok((times[0] ?? Infinity) <= 500 && times.length < 40 && Math.max(...gaps) < 15_000, times.join());
});
