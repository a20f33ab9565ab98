package sites

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	resolverIPv4, resolverIPv6 = "11.0.0.53", "2a00:aaaa::53"
	// resolverDNS64 synthesizes IPv6 addresses under nat64Prefix, a /96.
	resolverDNS64, nat64Prefix = "2a00:aaaa::64", "2a00:aaaa:64::"
	proxyHost                  = "11.0.0.80"
	proxyURL                   = "http://user:secret@" + proxyHost + ":3128"

	// namespaceSettings give a namespace the reverse-path filter of Debian and Ubuntu.
	namespaceSettings = `ip link set lo up; cd /proc/sys/net
		echo 2 > ipv4/conf/default/rp_filter; echo 0 > ipv4/conf/all/rp_filter; echo 0 > ipv6/conf/default/accept_dad
	`
	routerSettings = "cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding\n"
)

// addressesByName maps a fully qualified name to its []netip.Addr.
var addressesByName sync.Map

func startCore() error {
	script := "mount --make-rprivate /; mount -t proc proc /proc\n" +
		"mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns\n" +
		namespaceSettings + routerSettings + "ip route add blackhole default; ip -6 route add blackhole default\n"
	for _, address := range []string{resolverIPv4, resolverIPv6, resolverDNS64, proxyHost} {
		script += "ip address add " + address + " dev lo\n"
	}
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	registerName("ipv4only.arpa", "192.0.0.170")
	for _, address := range []string{resolverIPv4, resolverIPv6, resolverDNS64} {
		socket, err := net.ListenPacket("udp", net.JoinHostPort(address, "53"))
		if err != nil {
			return err
		}
		go serveDNS(socket, lookupName, address == resolverDNS64)
	}
	listener, err := net.Listen("tcp", proxyHost+":3128")
	if err == nil {
		go func() { _ = http.Serve(listener, http.HandlerFunc(serveConnect)) }()
	}
	return err
}

func registerName(name string, addresses ...string) {
	var parsed []netip.Addr
	for _, address := range addresses {
		parsed = append(parsed, netip.MustParseAddr(address))
	}
	addressesByName.Store(name+".", parsed)
}

func lookupName(name string) []netip.Addr {
	value, _ := addressesByName.Load(name)
	addresses, _ := value.([]netip.Addr)
	return addresses
}

func serveDNS(socket net.PacketConn, lookupAddresses func(name string) []netip.Addr, synthesizesIPv6 bool) {
	for buffer := make([]byte, 1500); ; {
		length, source, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var message dnsmessage.Message
		if err != nil || message.Unpack(buffer[:length]) != nil || len(message.Questions) != 1 {
			continue
		}
		question := message.Questions[0]
		addresses := lookupAddresses(question.Name.String())
		message.Header = dnsmessage.Header{ID: message.ID, Response: true, RecursionAvailable: true}
		if addresses == nil {
			message.RCode = dnsmessage.RCodeNameError
		} else if synthesizesIPv6 && !slices.ContainsFunc(addresses, netip.Addr.Is6) {
			addresses = []netip.Addr{addresses[0], netip.MustParseAddr(nat64Prefix + addresses[0].String())}
		}
		for _, address := range addresses {
			answer := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}}
			switch {
			case question.Type == dnsmessage.TypeA && address.Is4():
				answer.Body = &dnsmessage.AResource{A: address.As4()}
			case question.Type == dnsmessage.TypeAAAA && address.Is6():
				answer.Body = &dnsmessage.AAAAResource{AAAA: address.As16()}
			default:
				continue
			}
			message.Answers = append(message.Answers, answer)
		}
		if response, err := message.Pack(); err == nil {
			_, _ = socket.WriteTo(response, source)
		}
	}
}

// serveConnect is a corporate proxy: it needs a password, and tunnels only to names and only to port 443.
func serveConnect(writer http.ResponseWriter, request *http.Request) {
	addresses := lookupName(request.URL.Hostname() + ".")
	if request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
		writer.WriteHeader(http.StatusProxyAuthRequired)
		return
	}
	if request.Method != http.MethodConnect || request.URL.Port() != "443" || addresses == nil {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	server, err := net.Dial("tcp", netip.AddrPortFrom(addresses[0], 443).String())
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer server.Close()
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(client, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), server))
		_ = client.Close()
	}()
	_, _ = io.Copy(server, client)
}
