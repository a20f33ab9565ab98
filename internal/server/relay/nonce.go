package relay

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"
)

const (
	// nonceLifetime is the longest that RFC 8656 section 5 recommends.
	nonceLifetime = time.Hour
	nonceTimeSize = 8
	nonceMACSize  = 10
)

// nonceIssuer issues stateless nonces that are bound to a client address and to
// this run of the relay. A nonce carries its unique issue time, which orders the
// requests of successive clients on one address.
type nonceIssuer struct {
	macs         sync.Pool // of keyed hash.Hash
	lastIssuedAt atomic.Int64
}

func newNonceIssuer() *nonceIssuer {
	secret := []byte(rand.Text())
	return &nonceIssuer{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, secret) }}}
}

func (n *nonceIssuer) issue(now time.Duration, client netip.AddrPort) stun.Nonce {
	for {
		last := n.lastIssuedAt.Load()
		if issuedAt := max(int64(now), last+1); n.lastIssuedAt.CompareAndSwap(last, issuedAt) {
			timestamp := binary.BigEndian.AppendUint64(nil, uint64(issuedAt))
			return base64.RawURLEncoding.AppendEncode(nil, append(timestamp, n.computeMAC(timestamp, client)...))
		}
	}
}

// verify returns the issue time of a nonce that is authentic and has not expired.
func (n *nonceIssuer) verify(now time.Duration, client netip.AddrPort, nonce []byte) (issuedAt time.Duration, ok bool) {
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, nonce)
	if err != nil || len(decoded) != nonceTimeSize+nonceMACSize {
		return 0, false
	}
	issuedAt = time.Duration(binary.BigEndian.Uint64(decoded))
	authentic := hmac.Equal(decoded[nonceTimeSize:], n.computeMAC(decoded[:nonceTimeSize], client))
	return issuedAt, authentic && now-issuedAt < nonceLifetime
}

func (n *nonceIssuer) computeMAC(timestamp []byte, client netip.AddrPort) []byte {
	mac := n.macs.Get().(hash.Hash)
	defer n.macs.Put(mac)
	mac.Reset()
	mac.Write(timestamp)
	mac.Write(client.AppendTo(nil))
	return mac.Sum(nil)[:nonceMACSize]
}
