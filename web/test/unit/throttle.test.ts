import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { throttleRendering } from "../../call/throttle.js";

test("a burst of changes is rendered at its start and once more", (context: TestContext): void => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const render = context.mock.fn();
  const requestRendering = throttleRendering(render);
  for (let index = 0; index < 700; index++) requestRendering();
  assert.equal(render.mock.callCount(), 1);
  for (let index = 0; index < 3; index++) context.mock.timers.tick(200);
  assert.equal(render.mock.callCount(), 2);
  requestRendering();
  assert.equal(render.mock.callCount(), 3);
});
