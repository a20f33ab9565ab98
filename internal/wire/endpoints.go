package wire

// EndpointsPath is the URL path at which a signaling node's client port serves [Endpoints] as JSON, without a token.
const EndpointsPath = "/v1/endpoints"

// BridgeScheme starts each of TunnelKey.BridgeUrls.
const BridgeScheme = "webrtc:"

// Endpoints lists the public addresses that a site's network must be able to reach.
type Endpoints struct {
	// NodeURLs holds the client URL of each signaling node that advertises one.
	NodeURLs []string `json:"node_urls"`
	// NodeRegions holds the region of each of NodeURLs, if they are in several.
	NodeRegions []string `json:"node_regions,omitempty"`
	// LacksRegionRedundancy is true if such a cluster would not survive the loss of some region.
	LacksRegionRedundancy bool `json:"lacks_region_redundancy,omitempty"`
	// Relays holds a few of the live relays, and one of each region at least.
	Relays []RelayEndpoint `json:"relays"`
	// UnixMs is the node's wall clock.
	UnixMs int64 `json:"unix_ms"`
	// RegistryAvailable is whether the node knows a leader of every shard. An older node omits it.
	RegistryAvailable *bool `json:"registry_available,omitempty"`
	// TokenStatus is "valid", "expired", "not_yet_valid" or "invalid" if the request had a bearer token.
	TokenStatus string `json:"token_status,omitempty"`
}

// RelayEndpoint holds the stun:, turn: and turns: URLs of one relay.
type RelayEndpoint struct {
	URLs   []string `json:"urls"`
	Region string   `json:"region,omitempty"`
}
