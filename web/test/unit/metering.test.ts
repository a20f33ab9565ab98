import assert from "node:assert/strict";
import { test } from "node:test";
import { classifyRoute, RecordingUplinks, type Metering } from "../../src/paths/metering.js";

const CANDIDATE = "candidate:1 1 udp 2122260223 10.0.0.2 5000 typ host";

test("a route is classified by its network type, and else by its ICE network cost", (): void => {
  const cases: [string | undefined, string, Metering][] = [
    ["wifi", "", "unmetered"],
    ["cellular", " network-id 1", "metered"],
    ["vpn", " network-id 1 network-cost 11", "unmetered"],
    ["vpn", " network-id 1 network-cost 901", "metered"],
    ["unknown", " network-id 1 network-cost 50", "unknown"],
    [undefined, " generation 0 network-id 1", "unmetered"],
    [undefined, " network-id 2 network-cost 250", "metered"],
    [undefined, " network-cost 999", "unknown"],
    [undefined, "", "unknown"],
  ];
  for (const [type, extensions, expected] of cases)
    assert.equal(classifyRoute(type, CANDIDATE + extensions), expected, `${type} ${extensions}`);
});

test("a recording uses only the uplinks that something vouches for and nothing calls metered", async (): Promise<void> => {
  const connection = Object.assign(new EventTarget(), { type: "unknown", saveData: false });
  let reported: unknown;
  const uplinks = new RecordingUplinks((...values: unknown[]): Promise<void> => {
    reported = values;
    return Promise.resolve();
  }, connection);
  const changeConnection = (type: string, saveData: boolean): unknown => {
    Object.assign(connection, { type, saveData }).dispatchEvent(new Event("change"));
    return reported;
  };
  uplinks.handleRoute("wifi-1", "unmetered");
  uplinks.handleRoute("cellular-2", "metered");
  uplinks.handleRoute("network-0", "unknown");
  assert.deepEqual(reported, [["wifi-1"], false]);
  assert.deepEqual(changeConnection("wifi", false), [["wifi-1", "network-0"], false]);
  assert.deepEqual(changeConnection("wifi", true), [[], false]);
  assert.deepEqual(changeConnection("cellular", false), [[], false]);
  await uplinks.setMeteredAllowed(true);
  assert.deepEqual(reported, [[], true]);
  uplinks.close();
  assert.deepEqual(changeConnection("wifi", false), [[], true]);
});
