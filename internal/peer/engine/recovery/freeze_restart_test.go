package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

func TestEarlierPictureDatesARestartAfterTheFirstPicture(t *testing.T) {
	const start = time.Hour
	meter := recovery.NewFreezeMeter(start, recovery.NewFreezeQueue(start, 2, nil, 0), false)
	meter.HandlePicture(start+time.Second, time.Second, recovery.Route{}, &wire.Grant{ExpertGeneration: 2})
	_, isAnnounced := meter.GetPictureAge(start + time.Second)
	require.False(t, isAnnounced)

	meter.SetEarlierPicture(start - 11*time.Second)
	meter.Flush()
	freezes := meter.GetUnreported(nil)
	require.Len(t, freezes, 1)
	require.EqualValues(t, 12_000, freezes[0].DurationMs)
	require.False(t, freezes[0].IsStartUnknown)
}
