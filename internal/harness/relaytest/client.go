package relaytest

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// UDPTransport is the REQUESTED-TRANSPORT attribute of a valid Allocate request.
var UDPTransport = turnwire.Uint32{Type: stun.AttrRequestedTransport, Value: turnwire.ProtocolUDP << 24}

// Client is a synchronous TURN client on a connected UDP socket. It never
// retransmits or refreshes, so its caller controls every packet.
type Client struct {
	Conn               *net.UDPConn
	Username, Password string
	// Realm and Nonce are those of the last challenge. Without a Nonce, requests
	// are unauthenticated.
	Realm stun.Realm
	Nonce stun.Nonce
}

// BuildRequest returns a request with a new transaction ID.
func (c *Client) BuildRequest(method stun.Method, attributes ...stun.Setter) *stun.Message {
	setters := append([]stun.Setter{stun.TransactionID, stun.NewType(method, stun.ClassRequest)}, attributes...)
	if c.Nonce != nil {
		setters = append(setters, stun.NewUsername(c.Username), c.Realm, c.Nonce, c.GetKey())
	}
	return stun.MustBuild(append(setters, stun.Fingerprint)...)
}

// GetKey returns the long-term key.
func (c *Client) GetKey() stun.MessageIntegrity {
	return stun.NewLongTermIntegrity(c.Username, c.Realm.String(), c.Password)
}

// Exchange sends request and returns the next message. It stores any challenge.
func (c *Client) Exchange(request *stun.Message) (*stun.Message, error) {
	if _, err := c.Conn.Write(request.Raw); err != nil {
		return nil, err
	}
	return c.ReadMessage()
}

// ReadMessage returns the next datagram as a STUN message. It stores any challenge.
func (c *Client) ReadMessage() (*stun.Message, error) {
	packet, _, err := ReadPacket(c.Conn)
	if err != nil {
		return nil, err
	}
	message := new(stun.Message)
	if err := turnwire.DecodeMessage(packet, message); err != nil {
		return nil, err
	}
	if message.Contains(stun.AttrNonce) {
		err = message.Parse(&c.Realm, &c.Nonce)
	}
	return message, err
}

// FetchNonce sends an unauthenticated request, as a newly started client does.
func (c *Client) FetchNonce() error {
	c.Nonce = nil
	_, err := c.Exchange(c.BuildRequest(stun.MethodAllocate, UDPTransport))
	return err
}

// Call performs one transaction, and returns an error unless it succeeds.
func (c *Client) Call(method stun.Method, attributes ...stun.Setter) (*stun.Message, error) {
	response, err := c.Exchange(c.BuildRequest(method, attributes...))
	if err == nil && response.Type.Class != stun.ClassSuccessResponse {
		err = fmt.Errorf("relaytest: %s failed with code %d", method, GetErrorCode(response))
	}
	return response, err
}

// Allocate fetches a nonce, creates an allocation and returns its relayed address.
func (c *Client) Allocate() (netip.AddrPort, error) {
	if err := c.FetchNonce(); err != nil {
		return netip.AddrPort{}, err
	}
	response, err := c.Call(stun.MethodAllocate, UDPTransport)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return turnwire.GetAddress(response, stun.AttrXORRelayedAddress)
}

// BindChannel binds channel to peer.
func (c *Client) BindChannel(channel turnwire.Channel, peer netip.AddrPort) error {
	_, err := c.Call(stun.MethodChannelBind, EncodeChannel(channel), EncodePeer(peer))
	return err
}

// EncodeChannel returns a CHANNEL-NUMBER attribute.
func EncodeChannel(channel turnwire.Channel) stun.Setter {
	return turnwire.Uint32{Type: stun.AttrChannelNumber, Value: uint32(channel) << 16}
}

// EncodePeer returns an XOR-PEER-ADDRESS attribute.
func EncodePeer(peer netip.AddrPort) stun.Setter {
	return turnwire.Address{Type: stun.AttrXORPeerAddress, Value: peer}
}

// EncodeLifetime returns a LIFETIME attribute.
func EncodeLifetime(seconds uint32) stun.Setter {
	return turnwire.Uint32{Type: stun.AttrLifetime, Value: seconds}
}

// GetErrorCode returns the ERROR-CODE of response, or 0 if it has none.
func GetErrorCode(response *stun.Message) stun.ErrorCode {
	var attribute stun.ErrorCodeAttribute
	if attribute.GetFrom(response) != nil {
		return 0
	}
	return attribute.Code
}

// ReadPacket returns the next datagram, or fails after [testsupport.Timeout].
func ReadPacket(conn *net.UDPConn) ([]byte, netip.AddrPort, error) {
	if err := conn.SetReadDeadline(time.Now().Add(testsupport.Timeout)); err != nil {
		return nil, netip.AddrPort{}, err
	}
	var buffer [8192]byte
	size, source, err := conn.ReadFromUDPAddrPort(buffer[:])
	if err != nil {
		return nil, source, err
	}
	return slices.Clone(buffer[:size]), source, nil
}
