package signaling

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	relayListName = "relays.json"
	// relayListInterval also lets the running relays connect to a restarted node before the others are listed as dead.
	relayListInterval = 3 * time.Second
)

// relayList holds the Unix time of each relay's last report.
type relayList map[string]int64

// maintainRelayList stores the known relays, so that a restart of all nodes does not hide a dead one.
func (n *Node) maintainRelayList() {
	files := cmp.Or(n.config.FS, vfs.Default)
	path := files.PathJoin(n.config.Directory, relayListName)
	stored, err := readRelayList(files, path)
	for id, reportedAt := range stored {
		n.relays.WithholdShare(id, time.Unix(reportedAt, 0).Add(time.Minute))
	}
	for ticks := time.Tick(relayListInterval); ; {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.config.Logger.Warn("cannot access the list of relays", "path", path, "error", err)
		}
		select {
		case <-n.ctx.Done():
			return
		case <-ticks:
		}
		for id, reportedAt := range stored {
			n.relays.AddDeadRelay(id, time.Since(time.Unix(reportedAt, 0)))
		}
		current := relayList{}
		for _, relay := range n.relays.ListRelays() {
			// The truncation limits the writes to about one a minute.
			current[relay.RelayID] = time.Now().Add(-relay.ReportAge).Truncate(time.Minute).Unix()
		}
		if err = nil; !maps.Equal(current, stored) {
			stored, err = current, writeRelayList(files, path, current)
		}
	}
}

func readRelayList(files vfs.FS, path string) (list relayList, err error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	err = errors.Join(json.NewDecoder(file).Decode(&list), file.Close())
	return list, err
}

func writeRelayList(files vfs.FS, path string, list relayList) error {
	file, err := files.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(list), file.Sync(), file.Close()); err != nil {
		return err
	}
	return files.Rename(path+".tmp", path)
}
