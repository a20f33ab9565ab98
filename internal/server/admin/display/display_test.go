package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestControlCharactersFromPeersAreQuoted(t *testing.T) {
	var output strings.Builder
	transfer := api.Transfer{
		ID:        "7",
		Sender:    "field",
		State:     "failed",
		SizeBytes: 2000,
		Name:      "Flügel 1.jpg",
		Failure:   "\x1b[1mdisk\n\tfull",
	}
	require.NoError(t, WriteTransfers(&output, api.TransferList{Transfers: []api.Transfer{transfer}}))
	require.Equal(t, `TRANSFER  SENDER  STATE   SAVED  SIZE    NAME          FAILURE
7         field   failed  0 B    2.0 kB  Flügel 1.jpg  "\x1b[1mdisk\n\tfull"
`, output.String())
}
