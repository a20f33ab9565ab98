package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/galewright/galewright/internal/harness/subprocess"
)

// grantLogSuffix follows a node's data directory in the path of its grant log.
// The log is a file so that it survives the node's process.
const grantLogSuffix = ".grants.jsonl"

// Grant is one spent admission.
type Grant struct {
	At time.Time
	// WaitingCount is the number of sessions left in the queue.
	WaitingCount int
}

// GrantLog has the grants of all processes of one node. Times are on the node's wall clock.
type GrantLog struct {
	ReadAt time.Time
	Grants []Grant
}

// openGrantLog returns a callback for admission.Config.OnGrant. The file stays open until the process exits.
func openGrantLog(directory string) (func(time.Time, int), error) {
	file, err := os.OpenFile(directory+grantLogSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	encoder := json.NewEncoder(file)
	return func(now time.Time, waitingCount int) {
		if err := encoder.Encode(Grant{now, waitingCount}); err != nil {
			panic(err) // An incomplete log would understate the peak.
		}
	}, err
}

// ReadGrantLog also works while the node is killed or paused.
func (s *supervisor) ReadGrantLog(_ subprocess.Empty, log *GrantLog) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log.ReadAt = time.Now()
	file, err := os.Open(s.directory + grantLogSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var grant Grant
		// The node may be writing the last line.
		if err := decoder.Decode(&grant); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		log.Grants = append(log.Grants, grant)
	}
}

// ListGrants returns every admission that the node has granted. Times are
// on this machine's clock, and all early by the one-way latency of the call.
func (n *Node) ListGrants(ctx context.Context) ([]Grant, error) {
	calledAt := time.Now()
	log, err := subprocess.Call[GrantLog](ctx, n.supervisor, "ReadGrantLog", subprocess.Empty{})
	for index, grant := range log.Grants {
		log.Grants[index].At = calledAt.Add(grant.At.Sub(log.ReadAt))
	}
	return log.Grants, n.wrapError(err)
}
