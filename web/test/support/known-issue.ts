import assert, { AssertionError } from "node:assert/strict";

/**
 * Marks `check` as expected to fail, because of a known issue. It must fail at an assertion whose message
 * contains `expectedMessage`. Any other error is thrown, and so is one if `check` passes.
 */
export async function expectFailure(expectedMessage: string, check: () => unknown): Promise<void> {
  try {
    await check();
  } catch (error: unknown) {
    if (error instanceof AssertionError && error.message.includes(expectedMessage)) return;
    throw error;
  }
  assert.fail(
    `expected the failure "${expectedMessage}"; if the issue is fixed, remove expectFailure and its row in docs/known-issues.md`,
  );
}
