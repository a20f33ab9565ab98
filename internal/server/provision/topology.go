package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"strings"

	"github.com/galewright/galewright/client/s3bucket"
	"github.com/galewright/galewright/internal/server/layout"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/wire"
)

// topology is the content of a cluster file.
type topology struct {
	ClusterID string    `yaml:"cluster-id"`
	Signaling nodeGroup `yaml:"signaling"`
	Relay     nodeGroup `yaml:"relay"`
	SFU       nodeGroup `yaml:"sfu"`
	Storage   storage   `yaml:"storage"`
	// AllowRegionOutage accepts a layout in several regions that stops working when one of them is lost.
	AllowRegionOutage bool `yaml:"allow-region-outage"`
}

// storage holds the settings "storage", "storage-endpoint" and "storage-retention" of all nodes that have them.
type storage struct {
	Location  string `yaml:"location"`
	Endpoint  string `yaml:"endpoint"`
	Retention string `yaml:"retention"`
}

type nodeGroup struct {
	Nodes    []nodeEntry     `yaml:"nodes"`
	Settings settings.Values `yaml:"settings"`
	// CertificateNames are added to the certificates of all nodes, as for a load balancer.
	CertificateNames []string `yaml:"certificate-names"`
}

type nodeEntry struct {
	ID uint32 `yaml:"id"`
	// Host is where other nodes and operators reach the node.
	Host string `yaml:"host"`
	// PublicHost is where peers reach the node, if that is not Host.
	PublicHost string          `yaml:"public-host"`
	Region     string          `yaml:"region"`
	Zone       string          `yaml:"zone"`
	Settings   settings.Values `yaml:"settings"`
}

func readTopology(clusterPath string) (*topology, error) {
	var t topology
	if err := settings.DecodeFile(clusterPath, &t); err != nil {
		return nil, err
	}
	if err := t.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", clusterPath, err)
	}
	return &t, nil
}

func (t *topology) validate() error {
	switch {
	case t.ClusterID == "":
		return errors.New("cluster-id is required")
	case len(t.Signaling.Nodes) == 0:
		return errors.New("signaling.nodes needs at least one node")
	case t.Storage != storage{} && !s3bucket.IsURL(t.Storage.Location) && !path.IsAbs(t.Storage.Location):
		return fmt.Errorf("storage.location is %q, expected s3://BUCKET/PREFIX or an absolute path", t.Storage.Location)
	}
	return errors.Join(t.Signaling.validate("signaling"), t.Relay.validate("relay"), t.SFU.validate("sfu"))
}

func (g *nodeGroup) validate(groupName string) error {
	for index, entry := range g.Nodes {
		key := fmt.Sprintf("%s.nodes[%d]", groupName, index)
		switch {
		case entry.ID == 0 || slices.ContainsFunc(g.Nodes[:index], func(other nodeEntry) bool {
			return other.ID == entry.ID
		}):
			return fmt.Errorf("%s.id is %d, expected a unique integer from 1 up", key, entry.ID)
		case strings.Contains(entry.Zone, ","):
			return fmt.Errorf("%s.zone is %q, expected a name without a comma", key, entry.Zone)
		}
		if _, err := wire.ParseRegion(entry.Region); err != nil && entry.Region != "" {
			return fmt.Errorf("%s.region is %q, %w", key, entry.Region, err)
		}
		if _, err := settings.ParseHost(entry.Host); err != nil {
			return fmt.Errorf("%s.host is %q, %w", key, entry.Host, err)
		}
		if _, err := settings.ParseHost(entry.getPublicHost()); err != nil {
			return fmt.Errorf("%s.public-host is %q, %w", key, entry.PublicHost, err)
		}
	}
	return nil
}

// checkRegions reads the nodes' final settings, since a region may also be set there.
func (t *topology) checkRegions(nodes []*node) error {
	regions := map[*nodeGroup][]string{}
	for _, n := range nodes {
		region, _ := wire.ParseRegion(n.values["region"].Value) // renderFiles has reported an invalid one.
		regions[n.group] = append(regions[n.group], region)
	}
	judged := layout.New(regions[&t.Signaling], regions[&t.Relay])
	problems := judged.ListMistakes()
	if weaknesses := judged.ListWeaknesses(); problems == nil && weaknesses != nil && !t.AllowRegionOutage {
		problems = slices.Concat(weaknesses, []string{"To accept that, set allow-region-outage: true."})
	}
	if problems != nil {
		return fmt.Errorf("%w: %s", ErrInvalidInput, strings.Join(problems, "\n"))
	}
	return nil
}

func (e nodeEntry) getPublicHost() string { return cmp.Or(e.PublicHost, e.Host) }

func isIPAddress(text string) bool { return net.ParseIP(text) != nil }
