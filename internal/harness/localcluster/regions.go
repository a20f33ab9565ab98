package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

// FormatRegionName returns the name by which the nodes know a region of the scenario, or "" for region 0.
func FormatRegionName(region int) string {
	if region == 0 {
		return ""
	}
	return fmt.Sprint("region-", region)
}

// GroupByAddress returns the endpoints at each IP address.
func GroupByAddress(endpoints []Endpoint) map[netip.Addr][]Endpoint {
	byAddress := map[netip.Addr][]Endpoint{}
	for _, endpoint := range endpoints {
		byAddress[endpoint.Base.Addr()] = append(byAddress[endpoint.Base.Addr()], endpoint)
	}
	return byAddress
}

// NewDelayFunc returns the function that gives the one-way delay between a region and an address of one of endpoints.
func NewDelayFunc(regions scenario.Regions, endpoints []Endpoint) func(int, netip.AddrPort) time.Duration {
	byAddress := GroupByAddress(endpoints)
	return func(region int, remote netip.AddrPort) time.Duration {
		for _, endpoint := range byAddress[remote.Addr()] {
			if endpoint.Contains(remote) {
				return regions.GetRoundTrip(region, endpoint.Region) / 2
			}
		}
		return 0
	}
}

func (m *Manifest) assignRegions(regions scenario.Regions) {
	signaling, relays := regions.ListNodeRegions()
	for index, region := range signaling {
		m.Signaling[index].Region = region
	}
	for index, region := range relays {
		m.Relays[index].Region = region
	}
	for index, region := range regions.ListSFURegions() {
		m.SFUs[index].Region = region
	}
}

// The names of the registry's log and of its copy, in a node's directory.
const logName, oldLogName = "log", "log.old"

// CopyDisk saves the registry's log for [Node.ReplaceDisk]. It pauses the running node meanwhile.
func (n *Node) CopyDisk(ctx context.Context) error {
	return errors.Join(n.Pause(ctx), n.callSupervisor(ctx, "CopyDisk", subprocess.Empty{}), n.Resume(ctx))
}

// CopyDisk implements [Node.CopyDisk].
func (s *supervisor) CopyDisk(subprocess.Empty, *subprocess.Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replaceDirectoryLocked(oldLogName, logName)
}

// ReplaceDisk gives a killed signaling node an empty disk, or the one that [Node.CopyDisk] has saved.
func (n *Node) ReplaceDisk(ctx context.Context, disk scenario.Disk) error {
	return n.callSupervisor(ctx, "ReplaceDisk", disk)
}

// ReplaceDisk implements [Node.ReplaceDisk].
func (s *supervisor) ReplaceDisk(disk scenario.Disk, _ *subprocess.Empty) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.process != nil || s.directory == "":
		return errors.New("only a node that has run and is killed can get another disk")
	case disk == scenario.DiskOld:
		return s.replaceDirectoryLocked(logName, oldLogName)
	default:
		return os.RemoveAll(filepath.Join(s.directory, logName))
	}
}

func (s *supervisor) replaceDirectoryLocked(name, sourceName string) error {
	if s.directory == "" {
		return errors.New("the node has never run")
	}
	path := filepath.Join(s.directory, name)
	return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(filepath.Join(s.directory, sourceName))))
}
