package signaling

import (
	"context"
	"errors"

	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire/token"
)

// GetFiles returns the node's view of the stored files.
func (n *Node) GetFiles() *files.Service { return n.files }

// filesCluster implements [files.Cluster].
type filesCluster struct{ *Node }

func (c filesCluster) VerifyToken(text string) (token.Claims, error) {
	return c.config.Keys.Verify(text, c.GetClusterTime())
}

func (c filesCluster) FindSession(ctx context.Context, id string) (*registry.Session, error) {
	detail, err := c.InspectSession(ctx, id)
	if errors.Is(err, ErrSessionNotFound) {
		return nil, nil
	}
	return detail.GetState(), err
}

func (c filesCluster) FindCall(ctx context.Context, id string) (*registry.Call, error) {
	detail, err := c.InspectCall(ctx, id)
	if errors.Is(err, ErrCallNotFound) && !errors.Is(err, errRestorePossible) {
		return nil, nil
	}
	return detail.GetCall(), err
}

func (c filesCluster) ListSFUStorageIDs() (ids []string) {
	for _, status := range c.sfus.ListSFUs() {
		if status.IsAlive {
			ids = append(ids, status.StorageId)
		}
	}
	return ids
}
