package demo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	m.Run()
}

func TestEveryExpertOfTheGroupCallRecovers(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runGroupCall(t.Context(), &output))
	t.Log(output.String())
	require.Equal(t, 3, strings.Count(output.String(), "is healthy on the other SFU"))
}
