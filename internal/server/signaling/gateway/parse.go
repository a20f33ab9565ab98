package gateway

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	maxStoreIDSize = 128
	// maxInstanceSize limits encoded bytes, because the registry also stores unknown fields.
	maxInstanceSize = 2 * maxStoreIDSize
	// maxFixedPartSize limits the encoded bytes, with unknown fields, of a report or of a request without lists. The
	// gateway repeats those to the leader for as long as the socket lasts. Real ones have under 64 bytes.
	maxFixedPartSize = 256
	// maxCredentialSize is the limit of RFC 8839 for ice-ufrag and ice-pwd.
	maxCredentialSize = 256
	// maxDescriptionCount limits the descriptions and acknowledgements of one
	// signal. A session has at most five paths.
	maxDescriptionCount = 32
	// maxChangesPerTransfer limits the changes to one transfer in one request, since each visits all its ranges.
	maxChangesPerTransfer = 4
)

func newMalformedError(format string, arguments ...any) *wire.SocketError {
	return &wire.SocketError{Code: wire.ErrorCode_MESSAGE_MALFORMED, Message: fmt.Sprintf(format, arguments...)}
}

// parseMessage decodes a peer's message and checks everything that does not depend on the session.
func parseMessage(payload []byte, isFirst bool) (*wire.ClientMessage, *wire.SocketError) {
	if len(payload) > wire.MaxClientMessageSize {
		return nil, &wire.SocketError{
			Code:    wire.ErrorCode_MESSAGE_TOO_LARGE,
			Message: fmt.Sprintf("the message exceeds %d bytes", wire.MaxClientMessageSize),
		}
	}
	message := new(wire.ClientMessage)
	if err := message.UnmarshalVT(payload); err != nil {
		return nil, newMalformedError("the message is not a binary ClientMessage: %v", err)
	}
	if isFirst != (message.Hello != nil) {
		return nil, newMalformedError("the first message of a socket, and no other, must have a hello")
	}
	if len(message.Requests) > maxPendingRequestCount {
		return nil, newMalformedError(
			"the message has %d requests, limit %d", len(message.Requests), maxPendingRequestCount,
		)
	}
	if size := message.Report.SizeVT(); size > maxFixedPartSize {
		return nil, newMalformedError("report has %d encoded bytes, limit %d", size, maxFixedPartSize)
	}
	if isFirst {
		if socketError := validateHello(message.Hello); socketError != nil {
			return nil, socketError
		}
	}
	return message, validateSignal(message.Signal)
}

func validateHello(hello *wire.Hello) *wire.SocketError {
	if hello.ProtocolVersion != wire.ProtocolVersion {
		return &wire.SocketError{
			Code: wire.ErrorCode_VERSION_UNSUPPORTED,
			Message: fmt.Sprintf("protocol_version is %d, expected %d: use the SDK of the cluster's Galewright release",
				hello.ProtocolVersion, wire.ProtocolVersion),
		}
	}
	if hello.Instance.GetId() == 0 {
		return newMalformedError("instance.id is 0")
	}
	assignProvisionalStore(hello.Instance)
	if size := len(hello.Instance.StoreId); size == 0 || size > maxStoreIDSize {
		return newMalformedError("instance.store_id has %d bytes, expected 1 to %d", size, maxStoreIDSize)
	}
	if size := hello.Instance.SizeVT(); size > maxInstanceSize {
		return newMalformedError("instance has %d encoded bytes, limit %d", size, maxInstanceSize)
	}
	if count, limit := len(hello.UnfinishedTransfers), 2*wire.MaxUnfinishedTransferCount; count > limit {
		return newMalformedError("unfinished_transfers has %d IDs, limit %d", count, limit)
	}
	return nil
}

// checkRequestSize limits the requests that have no lists.
func checkRequestSize(request *wire.Request) error {
	switch request.Operation.(type) {
	case *wire.Request_BeginAttempt, *wire.Request_CompleteAttempt, *wire.Request_AddPath, *wire.Request_DropPath:
		if size := request.SizeVT(); size > maxFixedPartSize {
			return fmt.Errorf("the request has %d encoded bytes, limit %d", size, maxFixedPartSize)
		}
	}
	return nil
}

// checkRepeatedChanges is not a rule of the state machine, whose earlier logs may hold such requests.
func checkRepeatedChanges(request *wire.Request) error {
	counts := map[uint64]int{}
	for _, change := range request.GetChangeTransfers().GetChanges() {
		if counts[change.Id]++; counts[change.Id] > maxChangesPerTransfer {
			return fmt.Errorf("the request has more than %d changes to transfer %d; put its ranges in one change",
				maxChangesPerTransfer, change.Id)
		}
	}
	return nil
}

func validateSignal(signal *wire.Signal) *wire.SocketError {
	descriptions := slices.Concat(signal.GetDescriptions(), signal.GetAcknowledgements())
	if len(descriptions) > maxDescriptionCount {
		return newMalformedError(
			"the signal has %d descriptions and acknowledgements, limit %d", len(descriptions), maxDescriptionCount,
		)
	}
	for _, description := range descriptions {
		if size := len(description.Payload); size > wire.MaxDescriptionSize {
			return &wire.SocketError{
				Code:    wire.ErrorCode_MESSAGE_TOO_LARGE,
				Message: fmt.Sprintf("a description has %d bytes, limit %d", size, wire.MaxDescriptionSize),
			}
		}
		if max(len(description.IceUfrag), len(description.IcePassword)) > maxCredentialSize {
			return newMalformedError("an ICE credential exceeds %d bytes", maxCredentialSize)
		}
	}
	return nil
}
