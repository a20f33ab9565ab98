package api

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
)

const manifestName = "manifest.json"

// BackupManifest describes a backup: a ZIP archive of this manifest and of each shard's snapshot.
type BackupManifest struct {
	ClusterID  string    `json:"cluster_id"`
	ShardCount int       `json:"shard_count"`
	StartedAt  time.Time `json:"started_at"`
	// Incarnation is [Cluster.Incarnation].
	Incarnation string `json:"incarnation,omitempty"`
}

func formatShardName(shard int) string { return fmt.Sprint("shard-", shard) }

func formatShardPath(shard int) string { return fmt.Sprintf("/v1/cluster/shards/%d/backup", shard) }

// WriteBackup reads one shard after another. The backup holds every commit that preceded the call.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer) (BackupManifest, error) {
	cluster, err := c.inspectThroughMember(ctx)
	if err != nil {
		return BackupManifest{}, err
	}
	manifest, archive := BackupManifest{cluster.ID, len(cluster.Shards), time.Now().UTC(), cluster.Incarnation}, zip.NewWriter(output)
	encoded, _ := json.Marshal(manifest) // Its fields have no failure case.
	if err := writeEntry(archive, manifestName, encoded); err != nil {
		return manifest, err
	}
	for shard := range manifest.ShardCount {
		backup, err := Call[ShardBackup](ctx, c, http.MethodPost, formatShardPath(shard), nil)
		if err != nil {
			return manifest, err
		}
		if err := writeEntry(archive, formatShardName(shard), backup.Snapshot); err != nil {
			return manifest, err
		}
	}
	return manifest, archive.Close()
}

// CheckBackupReplacement returns an error if later is from a new cluster, into which earlier may have yet to be restored.
func CheckBackupReplacement(earlier, later fs.FS) error {
	manifest, err := verifyBackup(later)
	earlierManifest, _ := verifyBackup(earlier) // The readable shards of a damaged file are still protected.
	isOtherCluster := earlierManifest.Incarnation != "" && manifest.Incarnation != "" && earlierManifest.Incarnation != manifest.Incarnation
	for shard := range max(manifest.ShardCount, earlierManifest.ShardCount) {
		state, cause := loadShard(later, shard), ""
		if _, isRestored := state.GetRestoreProgress(); !hasHeldSessions(state) {
			cause = "has never held a session in this cluster, unlike in the existing backup"
		} else if isOtherCluster && !isRestored {
			cause = "has not been restored, and the existing backup is of another cluster"
		}
		if cause != "" && hasHeldSessions(loadShard(earlier, shard)) {
			return NewError(CodeConflict, "shard %d %s; restore that file first, or move it away", shard, cause)
		}
	}
	return err
}

// loadShard returns an empty registry for an unreadable shard.
func loadShard(archive fs.FS, shard int) *registry.Registry {
	state := registry.New()
	if snapshot, err := fs.ReadFile(archive, formatShardName(shard)); err != nil || state.Restore(snapshot) != nil {
		return registry.New()
	}
	return state
}

// hasHeldSessions relies on a registry's clock advancing only while it has sessions.
func hasHeldSessions(state *registry.Registry) bool {
	return state.GetClockMs() > 0 || len(state.ListSessionIDs()) > 0
}

func writeEntry(archive *zip.Writer, name string, content []byte) error {
	entry, err := archive.Create(name)
	if err == nil {
		_, err = entry.Write(content)
	}
	return err
}

// RestoreBackup loads a backup into a cluster without sessions. It verifies the whole archive before any change.
func (c *Client) RestoreBackup(ctx context.Context, archive fs.FS) (BackupManifest, error) {
	manifest, err := verifyBackup(archive)
	if err != nil {
		return manifest, NewError(CodeInvalidArgument, "the backup is damaged or is not a Galewright backup: %v", err)
	}
	if err := c.checkRestoreTarget(ctx, manifest); err != nil {
		return manifest, err
	}
	for shard := range manifest.ShardCount {
		snapshot, err := fs.ReadFile(archive, formatShardName(shard))
		if err == nil {
			err = retryRequest(ctx, func() error {
				_, err := Call[struct{}](ctx, c, http.MethodPut, formatShardPath(shard), ShardBackup{snapshot})
				return err
			})
		}
		if err != nil {
			return manifest, fmt.Errorf("restored only %d of %d shards; start again on empty data directories: %w",
				shard, manifest.ShardCount, err)
		}
	}
	return manifest, nil
}

// verifyBackup reads every entry, which verifies its checksum.
func verifyBackup(archive fs.FS) (manifest BackupManifest, err error) {
	encoded, err := fs.ReadFile(archive, manifestName)
	if err == nil {
		err = json.Unmarshal(encoded, &manifest)
	}
	for shard := 0; err == nil && shard < max(manifest.ShardCount, 1); shard++ {
		_, err = fs.ReadFile(archive, formatShardName(shard))
	}
	return manifest, err
}

func (c *Client) checkRestoreTarget(ctx context.Context, manifest BackupManifest) error {
	cluster, err := c.inspectThroughMember(ctx)
	if err != nil {
		return err
	}
	if len(cluster.Shards) != manifest.ShardCount {
		return NewError(CodeConflict, "the cluster has %d shards, but the backup has %d; create it with --shards %[2]d",
			len(cluster.Shards), manifest.ShardCount)
	}
	page, err := Call[SessionPage](ctx, c, http.MethodGet, "/v1/sessions?limit=1", nil)
	if err == nil && len(page.Sessions) > 0 {
		return NewError(CodeConflict, "the cluster already holds the session %q; restore into a new cluster",
			page.Sessions[0].ID)
	}
	return err
}
