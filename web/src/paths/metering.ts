// Derives from what the browser reveals which uplinks may carry a recording's uploads.

/** "unknown" counts as metered, unless the Network Information API vouches for the connection. */
export type Metering = "unmetered" | "metered" | "unknown";

/** The ICE network costs of libwebrtc: 0 for Ethernet and 10 for Wi-Fi, each plus 1 for a VPN, and 50 for an unknown type. */
const MAX_UNMETERED_COST = 11;
/** From 5G to 2G. 999 stands for a socket that is bound to no interface. */
const [MIN_CELLULAR_COST, MAX_CELLULAR_COST] = [250, 981];

/** `type` is a `networkType` of WebRTC's statistics, or a `type` of the Network Information API. */
function classifyType(type: string | undefined): Metering {
  if (type === "ethernet" || type === "wifi") return "unmetered";
  return type === "cellular" || type === "bluetooth" || type === "wimax" ? "metered" : "unknown";
}

/** `candidate` is the local one of the selected pair. libwebrtc omits a cost of 0, and Firefox both of its extensions. */
export function classifyRoute(networkType: string | undefined, candidate: string): Metering {
  const byType = classifyType(networkType);
  if (byType !== "unknown" || !/ network-(id|cost) /.test(candidate)) return byType;
  const cost = Number(/ network-cost (\d+)/.exec(candidate)?.[1] ?? 0);
  if (cost <= MAX_UNMETERED_COST) return "unmetered";
  return cost >= MIN_CELLULAR_COST && cost <= MAX_CELLULAR_COST ? "metered" : "unknown";
}

/** Tells the engine the uplinks that are known not to be metered, and the user's consent to the others. */
export class RecordingUplinks {
  private readonly meterings = new Map<string, Metering>();
  private isMeteredAllowed: boolean = false;

  constructor(
    private readonly setUplinks: (names: string[], includesMetered: boolean) => Promise<void>,
    private readonly connection: NetworkInformation | undefined = navigator.connection,
  ) {
    connection?.addEventListener("change", this.handleChange);
  }

  close(): void {
    this.connection?.removeEventListener("change", this.handleChange);
  }

  handleRoute(uplink: string, metering: Metering): void {
    if (this.meterings.get(uplink) === metering) return;
    this.meterings.set(uplink, metering);
    this.handleChange();
  }

  setMeteredAllowed(isAllowed: boolean): Promise<void> {
    this.isMeteredAllowed = isAllowed;
    return this.reportUplinks();
  }

  /** Before the first route, the engine may not run yet. */
  private readonly handleChange = (): void => {
    if (this.meterings.size > 0) void this.reportUplinks();
  };

  private reportUplinks(): Promise<void> {
    const defaultMetering = this.connection?.saveData ? "metered" : classifyType(this.connection?.type);
    const isUnmetered = (uplink: string): boolean => {
      const meterings = [defaultMetering, this.meterings.get(uplink)];
      return meterings.includes("unmetered") && !meterings.includes("metered");
    };
    return this.setUplinks([...this.meterings.keys()].filter(isUnmetered), this.isMeteredAllowed);
  }
}
