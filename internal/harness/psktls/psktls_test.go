package psktls

import (
	"crypto/rand"
	"crypto/tls"
	"net"
	"testing"
)

// runHandshake returns the server's verdict on a client that accepts any server.
func runHandshake(t *testing.T, serverSecret, clientSecret string) error {
	t.Helper()
	serverConfig, serverErr := NewConfig(serverSecret)
	clientConfig, clientErr := NewConfig(clientSecret)
	if serverErr != nil || clientErr != nil {
		t.Fatal(serverErr, clientErr)
	}
	clientConfig.RootCAs = serverConfig.RootCAs
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	return tls.Server(conn, serverConfig).Handshake()
}

func TestOnlyEqualSecretsAuthenticate(t *testing.T) {
	secret := rand.Text()
	if err := runHandshake(t, secret, secret); err != nil {
		t.Errorf("equal secrets: %v", err)
	}
	if runHandshake(t, secret, rand.Text()) == nil {
		t.Error("the server accepted a client with a different secret")
	}
}

func TestShortSecretIsRejected(t *testing.T) {
	if _, err := NewConfig("password"); err == nil {
		t.Error("NewConfig accepted a secret of 8 bytes")
	}
}
