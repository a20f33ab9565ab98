package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentRotationsAreAllKept(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	for _, phase := range []Phase{PhaseAdd, PhasePromote, PhaseRetire, PhaseAdd} {
		var commands errgroup.Group
		for _, kind := range Kinds {
			commands.Go(func() error {
				_, err := Rotate(clusterFile, phase, []Kind{kind})
				return err
			})
		}
		require.NoError(t, commands.Wait(), "the previous phase must have been stored")
	}
}

func TestRotationOfAKeyThatTheClusterFileReplacesFails(t *testing.T) {
	require.NoError(t, generateCluster(t, strings.Replace(sampleCluster, "max-sockets: 20", "admin-key: /etc/own.secret", 1)))
	_, err := Rotate(clusterFile, PhaseAdd, []Kind{kindAdminKey})
	require.ErrorContains(t, err, "signaling-1")
	_, err = Rotate(clusterFile, PhaseAdd, []Kind{kindTokenKey, kindRelayAdminKey})
	require.NoError(t, err)
}

func TestLinkedKeyringIsChangedAtItsTarget(t *testing.T) {
	require.NoError(t, generateCluster(t, sampleCluster))
	target := filepath.Join(t.TempDir(), keyringFile)
	require.NoError(t, os.Rename(keyringFile, target))
	require.NoError(t, os.Symlink(target, keyringFile))
	before := readFiles(t, target)
	_, err := Rotate(clusterFile, PhaseAdd, []Kind{kindTokenKey})
	require.NoError(t, err)
	require.NotEqual(t, before, readFiles(t, target))
}
