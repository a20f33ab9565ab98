import assert from "node:assert/strict";
import { test } from "node:test";
import { countInterfaces, normalizeCandidate, omitPreferredInterface } from "../../src/paths/candidates.js";

function computePriority(typePreference: number, localPreference: number): number {
  return (typePreference << 24) + (localPreference << 8) + 255;
}

test("a published address ranks below a newer one of its interface, and above that of a second interface", (): void => {
  const candidate = `candidate:1 1 udp ${computePriority(100, 2)} 192.0.2.1 5000 typ srflx generation 0 ufrag abcd`;
  const getPriority = (generation: number): number =>
    Number(/^1 1 udp (\d+) 192.0.2.1 5000 typ srflx$/.exec(normalizeCandidate(candidate, generation))?.[1]);
  assert.ok(computePriority(110, 1) < getPriority(0));
  assert.ok(getPriority(0) < getPriority(1));
  assert.ok(getPriority(1000) < computePriority(110, 2));
});

test("without a NAT, a host address on a relay path ranks below a newer one too", (): void => {
  const candidate = `candidate:1 1 udp ${computePriority(126, 2)} 192.0.2.1 5000 typ host`;
  const getPriority = (isReplaceable: boolean): number =>
    Number(normalizeCandidate(candidate, 0, isReplaceable).split(" ")[3]);
  assert.equal(getPriority(false), computePriority(126, 2));
  assert.ok(computePriority(110, 1) < getPriority(true) && getPriority(true) < computePriority(110, 2));
});

test("the preferred interface is the cheapest, whatever its priority", (): void => {
  const wifi = "1 1 udp 100 192.0.2.1 5000 typ relay network-id 1 network-cost 10";
  const cellular = "2 1 udp 200 192.0.2.1 5001 typ relay network-id 2 network-cost 900";
  assert.deepEqual(omitPreferredInterface([cellular, wifi]), [cellular]);
  assert.deepEqual(omitPreferredInterface([cellular]), []);
});

test("a dual-stack interface counts once", (): void => {
  const candidates = ["1 1 udp 1 10.0.0.2 1 typ host network-id 1", "2 1 udp 1 2001:db8::2 1 typ host network-id 2"];
  assert.equal(countInterfaces(candidates), 1);
  assert.equal(countInterfaces([...candidates, "3 1 udp 1 10.1.0.2 1 typ host network-id 3"]), 2);
});
