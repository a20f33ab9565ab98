package wire

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// web/test/unit/early-hello.test.ts compares the browser's encoder with the same file.
func TestEarlyHelloMatchesBrowserEncoding(t *testing.T) {
	header, err := os.ReadFile("testdata/early_hello.txt")
	require.NoError(t, err)
	hello := &Hello{ProtocolVersion: ProtocolVersion, Token: "token", SocketSequence: 1, Instance: &Instance{
		Id: 0x0100beeffbfeffff, StoreId: "store", StartCount: 1_800_000_000_000, IsBrowser: true, SwitchesLegs: true,
	}, MeasuresRegions: true}
	require.Equal(t, string(header), strings.Join(FormatSubprotocols(hello), ", "))
	require.True(t, hello.EqualVT(ParseEarlyHello(string(header))))

	hello.UnfinishedTransfers = make([]uint64, MaxUnfinishedTransferCount)
	require.Empty(t, FormatSubprotocols(hello))
	for _, unreadable := range []string{Subprotocol, "hello.!", "hello._w"} {
		require.Nil(t, ParseEarlyHello(unreadable))
	}
}
