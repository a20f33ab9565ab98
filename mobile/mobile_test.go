package mobile

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

type fakeApplication struct {
	Listener
	descriptor int32
	address    string
}

func (*fakeApplication) FetchToken() (string, error) { return "", syscall.ENETDOWN }

func (a *fakeApplication) BindSocket(descriptor int32, address string) error {
	a.descriptor, a.address = descriptor, address
	return syscall.EPERM
}

func newTestConfig(t *testing.T) *Config {
	application := &fakeApplication{}
	return &Config{URLs: "ws://127.0.0.1:1", Tokens: application, Listener: application, Directory: t.TempDir()}
}

func TestInvalidConfigNamesItsField(t *testing.T) {
	for field, change := range map[string]func(*Config){
		"Tokens":                 func(c *Config) { c.Tokens = nil },
		"Directory":              func(c *Config) { c.Directory = "" },
		"Listener":               func(c *Config) { c.Listener = nil },
		"Codec":                  func(c *Config) { c.Codec = "vp9" },
		"CertificateAuthorities": func(c *Config) { c.CertificateAuthorities = "ca.pem" },
	} {
		config := newTestConfig(t)
		change(config)
		_, err := Connect(config)
		require.ErrorIs(t, err, client.ErrInvalidConfig)
		require.ErrorContains(t, err, field)
	}
	_, err := Connect(nil)
	require.ErrorIs(t, err, client.ErrInvalidConfig)
}

func TestConfigReachesTheClient(t *testing.T) {
	config, binder := newTestConfig(t), &fakeApplication{}
	config.Codec, config.URLs, config.SocketBinder = "H264", " wss://a\r\nwss://b ", binder
	converted, err := config.convert()
	require.NoError(t, err)
	require.Equal(t, client.CodecH264, converted.Video.Codec)
	require.Equal(t, []string{"wss://a", "wss://b"}, converted.URLs)
	require.Nil(t, converted.ThumbnailDecoder, "a decoder that is not nil would request thumbnails")
	require.ErrorIs(t, converted.BindSocket(7, netip.MustParseAddr("192.0.2.1")), syscall.EPERM)
	require.Equal(t, &fakeApplication{descriptor: 7, address: "192.0.2.1"}, binder)
}

func TestUplinkListKeepsOnlyValidUplinks(t *testing.T) {
	list := NewUplinkList()
	require.ErrorContains(t, list.AddUplink("wlan0", "192.0.2.1/24", "", "unmetered"), "192.0.2.1/24")
	require.ErrorContains(t, list.AddUplink("wlan0", "192.0.2.1", "", "free"), `"free"`)
	require.NoError(t, list.AddUplink("rmnet0", "192.0.2.1 2001:db8::1", "192.0.2.53", "Metered"))
	require.Equal(t, []client.Uplink{{
		Name: "rmnet0", Cost: client.CostMetered, Resolvers: []netip.Addr{netip.MustParseAddr("192.0.2.53")},
		Addresses: []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")},
	}}, *list.copyUplinks())
}
