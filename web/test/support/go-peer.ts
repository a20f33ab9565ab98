import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Role, VideoCodec } from "../../src/index.js";
import { TESTBED_PATH, type Environment } from "./environment.js";
import type { NamespaceProcess } from "./process.js";

export function getReceivedDirectory(environment: Environment): string {
  return join(environment.directory, "received");
}

/** Joins the call with the Go SDK, which sends `clip`, a result of ../pages/clip.ts, in a loop. */
export function startGoPeer(
  environment: Environment,
  role: Role,
  codec: VideoCodec,
  clip: unknown,
  token: string = environment.issueToken(role),
): NamespaceProcess {
  const options = {
    urls: environment.cluster.urls,
    token,
    directory: getReceivedDirectory(environment),
    clipFile: join(environment.directory, "clip.json"),
    isH264: codec === "h264",
  };
  writeFileSync(options.clipFile, JSON.stringify(clip));
  const command = ["env", `SSL_CERT_FILE=${environment.cluster.caPath}`, TESTBED_PATH, "peer", JSON.stringify(options)];
  return environment.network.startProcess(role, command);
}
