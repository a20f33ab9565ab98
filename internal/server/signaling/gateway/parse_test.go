package gateway

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/wire"
)

func TestInstanceWithLargeUnknownFieldIsRefused(t *testing.T) {
	instance := &wire.Instance{Id: 1, StoreId: strings.Repeat("s", maxStoreIDSize), StartCount: math.MaxUint64}
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Instance: instance}
	require.Nil(t, validateHello(hello))

	unknownField := protowire.AppendBytes(
		protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, maxInstanceSize),
	)
	require.NoError(t, instance.UnmarshalVT(unknownField))
	require.Equal(t, wire.ErrorCode_MESSAGE_MALFORMED, validateHello(hello).GetCode())
}
