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
	if err == nil && manifest.Incarnation != "" && manifest.Incarnation == cluster.Incarnation {
		return NewError(CodeConflict, "the backup was taken from this cluster at %s, not from the lost one; restore an earlier, dated file",
			manifest.StartedAt.Format(time.RFC3339))
	}
	return err
}
