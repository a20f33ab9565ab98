package acceptance

import (
	"crypto/sha256"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// runBesideTransfer checks that sendBadInput disturbs neither the call nor its transfer.
func runBesideTransfer(t *testing.T, sendBadInput func(c *call)) {
	t.Parallel()
	c := startCall(t, callOptions{})
	report := c.field.sendFile("report.bin", mediumFileSize)
	report.waitForSave()
	epoch, since := c.getEpoch(), time.Now()
	sendBadInput(c)
	report.waitForCompletion()
	c.requireStatuses(since, client.Healthy)
	require.Empty(t, c.listAttemptsAfter(epoch))
	require.Len(t, c.inspectSession().State.Transfers, 1)
	require.Equal(t, []string{report.name}, listVisibleFiles(t, c.expert.directory))
}

func listVisibleFiles(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, found := range entries {
		if !strings.HasPrefix(found.Name(), ".") {
			names = append(names, found.Name())
		}
	}
	return names
}

// issueForeignToken signs a token with the cluster's key ID and another secret.
func issueForeignToken(t *testing.T, sessionID string) string {
	keys, err := token.NewKeySet(
		token.Key{ID: sharedCluster.GetTokenKey().ID, Secret: []byte(strings.Repeat("x", token.MinSecretBytes))},
	)
	require.NoError(t, err)
	issued, err := keys.Issue(sessionID, token.RoleField, time.Now(), time.Hour)
	require.NoError(t, err)
	return issued
}

func issueExpiredToken(t *testing.T, sessionID string) string {
	keys, err := token.NewKeySet(sharedCluster.GetTokenKey())
	require.NoError(t, err)
	expired, err := keys.Issue(sessionID, token.RoleField, time.Now().Add(-2*time.Hour), time.Hour)
	require.NoError(t, err)
	return expired
}

// requireRefusal sends payload as the first message of a socket, which must get an error and be closed.
func requireRefusal(t *testing.T, payload []byte, expectedCode wire.ErrorCode, expectedText string) {
	t.Helper()
	dialer := client.NewWebSocketDialer(nil, nil)
	socket, err := dialer.DialSocket(t.Context(), sharedCluster.ListURLs()[0], netip.Addr{})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.WriteMessage(payload))
	message, err := readServerMessage(socket)
	require.NoError(t, err)
	require.Equal(t, expectedCode, message.Error.GetCode())
	require.Contains(t, message.Error.Message, expectedText)
	_, err = socket.ReadMessage()
	require.Error(t, err)
}

func encodeHello(t *testing.T, protocolVersion uint32, peerToken string) []byte {
	encoded, err := (&wire.ClientMessage{Hello: &wire.Hello{
		ProtocolVersion: protocolVersion, Token: peerToken,
		Instance: &wire.Instance{Id: 1, StoreId: "other", StartCount: 1},
	}}).MarshalVT()
	require.NoError(t, err)
	return encoded
}

func TestBadTokenIsRefused(t *testing.T) {
	runBesideTransfer(t, func(c *call) {
		session, err := client.Connect(t.Context(), client.Config{
			URLs:  c.cluster.ListURLs(),
			Token: client.StaticToken(issueForeignToken(t, c.id)),
			Store: client.NewDirectoryStore(t.TempDir()),
		})
		require.NoError(t, err)
		defer session.Close()
		waitUntil(t, "the session ends", func() bool { return isClosed(session.Done()) })
		require.Equal(t, client.ReasonUnauthorized, session.GetStatus().Reason)
		require.Contains(t, session.GetStatus().Detail, "signature")

		requireRefusal(
			t, encodeHello(t, wire.ProtocolVersion, issueExpiredToken(t, c.id)), wire.ErrorCode_TOKEN_EXPIRED,
			"expired",
		)
		requireRefusal(
			t, encodeHello(t, wire.ProtocolVersion, "not a token"), wire.ErrorCode_TOKEN_INVALID, "invalid token",
		)
	})
}

func TestBadMessageIsRefused(t *testing.T) {
	runBesideTransfer(t, func(c *call) {
		requireRefusal(t, []byte("\xff\xff\xff"), wire.ErrorCode_MESSAGE_MALFORMED, "not a binary ClientMessage")
		requireRefusal(t, nil, wire.ErrorCode_MESSAGE_MALFORMED, "hello")
		requireRefusal(t, make([]byte, wire.MaxClientMessageSize+1), wire.ErrorCode_MESSAGE_TOO_LARGE, "131072 bytes")
		requireRefusal(t, encodeHello(t, 99, ""), wire.ErrorCode_VERSION_UNSUPPORTED, "protocol_version is 99")

		// A datagram has no reply, so a malformed one is dropped.
		header := packet.Header{Route: 1}.AppendTo(wire.AppendDatagramHeader(nil, wire.Epoch(c.getEpoch()), nil))
		for kind := range packet.KindSegment + 2 {
			for _, p := range c.listPeers() {
				for _, path := range p.paths.listAll() {
					path.injectBytes(nil)
					path.injectBytes(append(packet.StartLastRecord(header, kind), 0xff))
				}
			}
		}
	})
}

func TestBadFileIsRefused(t *testing.T) {
	runBesideTransfer(t, func(c *call) {
		_, err := c.field.SendSource(client.Source{Name: "large.bin", Size: wire.MaxFileSize + 1})
		require.ErrorIs(t, err, client.ErrFileTooLarge)
		_, err = c.field.SendSource(client.Source{Name: "a", Metadata: strings.Repeat("m", wire.MaxMetadataSize+1)})
		require.ErrorContains(t, err, "metadata has 1025 bytes, limit 1024")

		// The registry checks offers too, for a client that neither refuses them nor makes their names safe.
		for offer, expected := range map[*wire.FileInfo]error{
			{Name: "large.bin", Size: wire.MaxFileSize + 1}:       client.ErrFileTooLarge,
			{Name: "../outside.bin"}:                              client.ErrUnsafeFileName,
			{Name: "outside.bin", Directory: ".."}:                client.ErrUnsafeFileName,
			{Name: filepath.Join(c.expert.directory, "absolute")}: client.ErrUnsafeFileName,
			{Name: `..\outside.bin`}:                              client.ErrUnsafeFileName,
			{Name: ".galewright"}:                                 client.ErrUnsafeFileName,
			{Name: "two\nlines"}:                                  client.ErrUnsafeFileName,
			{Name: ""}:                                            client.ErrUnsafeFileName,
		} {
			offer.Digest, offer.ChunkSize = make([]byte, sha256.Size), wire.ChunkSize
			sentAt, change := time.Now(), &wire.ChangeTransfers{Changes: []*wire.TransferChange{{Id: 2, Offer: offer}}}
			require.NoError(t, c.field.sockets.getLast().sendRequest(&wire.Request{
				Id: uint64(sentAt.UnixNano()), Epoch: c.getEpoch(),
				Operation: &wire.Request_ChangeTransfers{ChangeTransfers: change},
			}))
			waitUntil(t, "the registry answers "+expected.Error(), func() bool {
				return c.field.messages.contains(sentAt, func(message *wire.ServerMessage) bool {
					reply := message.Reply
					return reply.GetResult() == wire.Result_INVALID && strings.Contains(reply.Message, expected.Error())
				})
			})
		}
	})
}
