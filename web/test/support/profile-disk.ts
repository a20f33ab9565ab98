import { execFileSync, spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, renameSync, rmSync, statfsSync } from "node:fs";
import { join } from "node:path";
import type { Role } from "../../src/index.js";
import type { Environment } from "./environment.js";

/** EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH, after which no write reaches the device. */
const SHUTDOWN_SCRIPT = `open(my $root, "<", $ARGV[0]) or die $!;
  (stat $root)[0] != (stat "$ARGV[0]/..")[0] or die "$ARGV[0] is not a mount point";
  ioctl($root, 0x8004587d, my $flags = pack("I", 2)) or die $!`;

/** A small ext4 file system for a browser's profile. Only that browser's mount namespace has it, so no mount leaks. */
export class ProfileDisk {
  private readonly mountPoint: string;

  /** Must precede the first tab of `role`. */
  constructor(
    private readonly environment: Environment,
    private readonly role: Role,
  ) {
    this.mountPoint = environment.getProfileDirectory(role);
    mkdirSync(this.mountPoint);
    execFileSync("mkfs.ext4", ["-q", "-m0", `${this.mountPoint}.image`, "2G"]);
    this.mountAtStart("true");
  }

  /** Occupies all but `freeSize` bytes. */
  fillSpace(freeSize: number): void {
    const { bavail, bsize } = statfsSync(this.getPath("."));
    // The browser writes meanwhile, so the last blocks may be gone.
    spawnSync("fallocate", ["-l", String(bavail * bsize - freeSize), this.getPath("filler")]);
    if (freeSize === 0)
      spawnSync("sh", ["-c", 'for _ in 1 2 3; do cat /dev/zero >> "$0"; sync -f "$0"; done', this.getPath("filler")]);
  }

  freeSpace(): void {
    rmSync(this.getPath("filler"));
  }

  /** Has the effect of the kernel's writeback. */
  syncFiles(): void {
    execFileSync("sync", ["-f", this.getPath(".")]);
  }

  /** Discards all that the kernel has not written to the disk, and kills the browser. */
  async cutPower(): Promise<void> {
    execFileSync("perl", ["-e", SHUTDOWN_SCRIPT, this.getPath(".")]);
    await this.environment.killBrowser(this.role);
    // mount would reuse the loop device of the stopped file system, which the kernel releases asynchronously.
    execFileSync("cp", ["--sparse=always", `${this.mountPoint}.image`, `${this.mountPoint}.copy`]);
    renameSync(`${this.mountPoint}.copy`, `${this.mountPoint}.image`);
  }

  /** Kills the browser on the full disk, so that it has free space only from its next start. */
  async freeSpaceAfterKill(): Promise<void> {
    this.syncFiles();
    await this.cutPower();
    this.mountAtStart('rm -f "$0/filler"');
  }

  private mountAtStart(preparation: string): void {
    const script = `mount -o loop "$0.image" "$0"; ${preparation}; echo $$ > "$0.pid"; exec "$@"`;
    this.environment.browserPrefixes.set(this.role, ["sh", "-ec", script, this.mountPoint]);
  }

  private getPath(name: string): string {
    return join("/proc", readFileSync(`${this.mountPoint}.pid`, "utf8").trim(), "root", this.mountPoint, name);
  }
}
