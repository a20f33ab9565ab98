package signaling_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func encodeMessage(t *testing.T, message *wire.ClientMessage) []byte {
	payload, err := message.MarshalVT()
	require.NoError(t, err)
	return payload
}

func TestBadFirstMessageGetsClearErrorAndDisturbsNoSession(t *testing.T) {
	cluster := signalingtest.Start(t, 1)
	field, _ := cluster.JoinSession("bystander", 1, 1)
	encodeHello := func(change func(*wire.Hello)) []byte {
		hello := cluster.NewHello("other", token.RoleField)
		change(hello)
		return encodeMessage(t, &wire.ClientMessage{Hello: hello})
	}
	encodeTokenOfAge := func(age time.Duration) []byte {
		return encodeHello(
			func(h *wire.Hello) { h.Token = cluster.IssueToken("other", token.RoleField, time.Now().Add(-age)) },
		)
	}
	for name, test := range map[string]struct {
		payload  []byte
		expected wire.ErrorCode
	}{
		"wrong signature": {encodeHello(func(h *wire.Hello) { h.Token += "AAAA" }), wire.ErrorCode_TOKEN_INVALID},
		"no token":        {encodeHello(func(h *wire.Hello) { h.Token = "" }), wire.ErrorCode_TOKEN_INVALID},
		"expired token":   {encodeTokenOfAge(25 * time.Hour), wire.ErrorCode_TOKEN_EXPIRED},
		"token too old":   {encodeTokenOfAge(2 * time.Hour), wire.ErrorCode_TOKEN_EXPIRED},
		"session is gone": {
			encodeHello(func(h *wire.Hello) { h.SessionKnown = true }), wire.ErrorCode_SESSION_NOT_FOUND,
		},
		"version 1": {
			encodeHello(func(h *wire.Hello) { h.ProtocolVersion = 1 }), wire.ErrorCode_VERSION_UNSUPPORTED,
		},
		"future version": {
			encodeHello(func(h *wire.Hello) { h.ProtocolVersion++ }), wire.ErrorCode_VERSION_UNSUPPORTED,
		},
		"no instance":      {encodeHello(func(h *wire.Hello) { h.Instance = nil }), wire.ErrorCode_MESSAGE_MALFORMED},
		"no hello":         {encodeMessage(t, &wire.ClientMessage{Ping: 1}), wire.ErrorCode_MESSAGE_MALFORMED},
		"not protobuf":     {[]byte(`{"hello": true}`), wire.ErrorCode_MESSAGE_MALFORMED},
		"one byte too big": {make([]byte, wire.MaxClientMessageSize+1), wire.ErrorCode_MESSAGE_TOO_LARGE},
		"far too big":      {make([]byte, 8*wire.MaxClientMessageSize), wire.ErrorCode_MESSAGE_TOO_LARGE},
	} {
		peer := cluster.OpenSocket(1)
		require.NoError(t, peer.Conn.Write(t.Context(), websocket.MessageBinary, test.payload), name)
		socketError := peer.ReceiveError()
		require.Equal(t, test.expected, socketError.Code, name)
		require.NotEmpty(t, socketError.Message, name)
		_, _, err := peer.Conn.Read(t.Context())
		require.Error(t, err, "%s: the socket is still open", name)
	}

	_, err := cluster.GetNode(1).InspectSession(t.Context(), "other")
	require.ErrorIs(t, err, signaling.ErrSessionNotFound)
	require.Equal(t, wire.Result_APPLIED, field.Call(registrytest.NewChanges(registrytest.NewOffer(1))).Result)
}

func TestBadOfferIsInvalidAndKeepsSocket(t *testing.T) {
	field, _ := signalingtest.Start(t, 1).JoinSession("session", 1, 1)
	oversized, unsafe := registrytest.NewOffer(1), registrytest.NewOffer(2)
	oversized.Offer.Size, unsafe.Offer.Name = wire.MaxFileSize+1, "../blade.jpg"
	for cause, offer := range map[error]*wire.TransferChange{
		wire.ErrFileTooLarge: oversized, wire.ErrUnsafeFileName: unsafe,
	} {
		reply := field.Call(registrytest.NewChanges(offer))
		require.Equal(t, wire.Result_INVALID, reply.Result)
		require.Contains(t, reply.Message, cause.Error())
	}
	require.Equal(t, wire.Result_APPLIED, field.Call(registrytest.NewChanges(registrytest.NewOffer(3))).Result)
}

func TestShutdownTellsPeersToMove(t *testing.T) {
	cluster := signalingtest.Start(t, 3)
	field, expert := cluster.JoinSession("session", 1, 2)
	shutdownErr := make(chan error)
	go func() { shutdownErr <- cluster.GetNode(1).Shutdown(t.Context()) }()

	socketError := field.ReceiveError()
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, socketError.Code)
	require.Positive(t, socketError.RetryAfterMs)
	require.NoError(t, field.Conn.CloseNow())
	require.NoError(t, <-shutdownErr)
	expert.Call(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_WAIT, 0))
	require.EqualValues(t, 2, expert.Grant.Epoch)
}

func TestPeerConnectsOverTLS(t *testing.T) {
	serverTLS, clientTLS := testsupport.NewTLSConfigs(t)
	cluster := signalingtest.Start(t, 1, func(config *signaling.Config) {
		config.ClientTLS = serverTLS
		config.ClientURL = strings.Replace(config.ClientURL, "ws:", "wss:", 1)
	})
	cluster.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
	field, _ := cluster.JoinSession("session", 1, 1)
	require.EqualValues(t, 1, field.Grant.Epoch)
}
