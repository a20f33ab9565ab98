import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Role } from "../../src/index.js";
import type { Environment } from "./environment.js";

/** Makes the Chromium of `role` deny all storage. It must precede the first tab. */
export function blockSiteData(environment: Environment, role: Role): void {
  const profileDirectory = join(environment.getProfileDirectory(role), "Default");
  const preferences = { profile: { default_content_setting_values: { cookies: 2 } } };
  mkdirSync(profileDirectory, { recursive: true });
  writeFileSync(join(profileDirectory, "Preferences"), JSON.stringify(preferences));
}
