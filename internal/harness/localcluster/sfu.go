package localcluster

import (
	"crypto/tls"
	"log/slog"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/gctuning"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/tcp"
)

func (h *harness) startSFU(spec NodeSpec, nodeTLS *tls.Config, dial tcp.DialFunc) error {
	gctuning.KeepHeapSmall()
	endpoint := spec.Manifest.SFUs[spec.Index]
	config := sfu.Config{
		ID: formatNodeName(spec.Kind, spec.Index), Region: FormatRegionName(endpoint.Region),
		Dial: dial, ControlTLS: nodeTLS, Logger: slog.Default(),
	}
	for _, node := range spec.Manifest.Signaling {
		config.SignalingAddresses = append(config.SignalingAddresses, node.getAddress(sfuControlPort).String())
	}
	if err := h.applyLoadSettings(spec, &config); err != nil {
		return err
	}
	peerTLS, err := NewPeerTLS(spec.Manifest.derivePeerTLSSecret())
	if err != nil {
		return err
	}
	config.GetPeerTLS = network.NewStaticTLSSource(peerTLS)
	if config.Bucket, err = spec.openBucket(); err != nil {
		return err
	}
	server, err := spec.Manifest.newAdminServer(endpoint, spec.Settings)
	if err == nil {
		h.sfu, err = server.StartSFU(config)
	}
	return err
}
