import type { PathCommands, PathConfig } from "../engine-api/paths.js";
import { ignoreClosure } from "../streams.js";
import { AllocationFallback } from "./allocation-fallback.js";
import { Bridge } from "./bridge.js";
import { listHostAddresses } from "./candidates.js";
import { reportPathFailure, type Connection, type ConnectionContext } from "./connection.js";
import { LinkMonitor } from "./link-monitor.js";
import { Path } from "./path.js";
import { BESIDE_ROAMING_POLICY, OUTAGE_POLICY, ROUTE_POLICIES } from "./restart.js";
import { UplinkMonitor } from "./uplink-probe.js";

const SETUP_CHECK_INTERVAL_MS = 1000;
/** Applies to the link's state while spare connections wait for it. */
const PROOF_CHECK_INTERVAL_MS = 100;

/** Performs the worker's commands on the peer connections, which exist only on the page's thread. */
export class PathSet implements PathCommands {
  readonly uplinks = new UplinkMonitor();
  private readonly paths = new Map<number, Path>();
  private readonly bridges = new Set<Bridge>();
  private readonly allocationFallback = new AllocationFallback();
  private readonly link = new LinkMonitor();
  private readonly timer: ReturnType<typeof setInterval>;
  private proofTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly context: ConnectionContext) {
    this.timer = setInterval((): void => this.checkSetups(), SETUP_CHECK_INTERVAL_MS);
  }

  openPath(config: PathConfig): void {
    this.uplinks.setServers(config.serverUrls);
    this.readLinkState().catch(ignoreClosure);
    try {
      this.paths.set(config.id, new Path(this.context, config, this.allocationFallback, this.link));
    } catch (error: unknown) {
      reportPathFailure(this.context, config.id, error);
    }
  }

  openBridge(url: string, port: MessagePort): void {
    const bridge: Bridge = new Bridge(url, port, (): void => void this.bridges.delete(bridge));
    this.bridges.add(bridge);
  }

  closePath(pathId: number): void {
    this.paths.get(pathId)?.close();
    this.paths.delete(pathId);
  }

  setRemoteDescription(pathId: number, payload: string): void {
    try {
      this.paths.get(pathId)?.setRemoteDescription(payload);
    } catch (error: unknown) {
      reportPathFailure(this.context, pathId, error);
    }
  }

  setLaneEnabled(linkId: number, laneIndex: number, isEnabled: boolean): void {
    this.findConnection(linkId)?.setLaneEnabled(laneIndex, isEnabled);
  }

  /**
   * While every route is silent, the expert keeps its addresses and credentials, so that the field peer reaches it
   * from a new address without signaling. The checks of each restart load a link that may only have paused, so a
   * roaming connection spares the primary ones the early restarts. `silenceMs` is 0 at the first check of a silence.
   */
  checkRoute(pathId: number, linkId: number, silenceMs: number, isSessionSilent: boolean): void {
    const { role } = this.context;
    const connection = this.findConnection(linkId);
    if (!connection) return;
    if (role === "expert" && silenceMs === 0) connection.advanceRemoteGeneration();
    if (role === "expert") connection.refreshMapping(silenceMs);
    if (!isSessionSilent) return connection.checkRoute(silenceMs, ROUTE_POLICIES[role]);
    if (this.link.handleSilence(performance.now(), silenceMs)) this.paths.get(pathId)?.closeSpares();
    if (connection.canRoam()) return connection.checkRoute(silenceMs, OUTAGE_POLICY);
    if (role === "expert" || connection !== this.paths.get(pathId)?.connections[0]) return;
    const hasRoaming = this.listConnections().some((other: Connection): boolean => other.canRoam());
    connection.checkRoute(silenceMs, hasRoaming ? BESIDE_ROAMING_POLICY : OUTAGE_POLICY);
  }

  close(): void {
    clearInterval(this.timer);
    clearTimeout(this.proofTimer);
    this.uplinks.close();
    for (const bridge of this.bridges) bridge.close();
    for (const pathId of this.paths.keys()) this.closePath(pathId);
  }

  private listConnections(): Connection[] {
    return [...this.paths.values()].flatMap((path: Path): Connection[] => path.connections);
  }

  private findConnection(linkId: number): Connection | undefined {
    return this.listConnections().find((connection: Connection): boolean => connection.linkId === linkId);
  }

  private async readLinkState(): Promise<void> {
    const state = await this.context.driver.getLinkState();
    this.link.handleState(performance.now(), state);
    for (const path of this.paths.values()) path.resumeSpares();
    clearTimeout(this.proofTimer);
    if (this.link.awaitsProof() && this.paths.size > 0)
      this.proofTimer = setTimeout((): void => void this.readLinkState().catch(ignoreClosure), PROOF_CHECK_INTERVAL_MS);
  }

  private checkSetups(): void {
    if (this.paths.size > 0) this.readLinkState().catch(ignoreClosure);
    for (const path of this.paths.values()) path.checkSetup();
    const candidates = this.listConnections().flatMap(({ local }: Connection): string[] => local?.candidates ?? []);
    void this.uplinks.probeIfDue(listHostAddresses(candidates));
  }
}
