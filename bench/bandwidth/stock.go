package main

import (
	"net"
	"sync/atomic"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/platform/network"
)

// Sizes, in bytes, as applications commonly choose them.
const (
	stockMessageSize = 16 << 10
	stockBufferSize  = 2 << 20
)

// stockChannel is a flow on a reliable, ordered data channel with pion's default settings.
// Its receiver only counts bytes: it neither hashes nor stores them.
type stockChannel struct {
	channel      *pion.DataChannel
	closed       <-chan struct{}
	receivedSize atomic.Int64
}

func (b *testbed) connectStockChannel() (*stockChannel, error) {
	fieldNetwork, expertNetwork := b.addPeers()
	sender, err := b.newPeerConnection(fieldNetwork)
	if err != nil {
		return nil, err
	}
	receiver, err := b.newPeerConnection(expertNetwork)
	if err != nil {
		return nil, err
	}
	s := &stockChannel{closed: b.ctx.Done()}
	receiver.OnDataChannel(func(channel *pion.DataChannel) {
		channel.OnMessage(func(message pion.DataChannelMessage) { s.receivedSize.Add(int64(len(message.Data))) })
	})
	if s.channel, err = sender.CreateDataChannel("file", nil); err != nil {
		return nil, err
	}
	if err := negotiateConnection(sender, receiver); err != nil {
		return nil, err
	}
	return s, b.waitUntil(
		"the data channel is open",
		func() bool { return s.channel.ReadyState() == pion.DataChannelStateOpen },
	)
}

func (b *testbed) newPeerConnection(sockets network.Network) (*pion.PeerConnection, error) {
	var conn net.PacketConn
	var err error
	if b.shaper == nil {
		conn, err = listenOnLoopback()
	} else {
		conn, err = listenBehindShaper(sockets)
	}
	if err != nil {
		return nil, err
	}
	settings := pion.SettingEngine{LoggerFactory: &logging.DefaultLoggerFactory{}}
	settings.SetIncludeLoopbackCandidate(true)
	mux := pion.NewICEUDPMux(settings.LoggerFactory.NewLogger("mux"), conn)
	settings.SetICEUDPMux(mux)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	connection, err := pion.NewAPI(pion.WithSettingEngine(settings)).NewPeerConnection(pion.Configuration{})
	if b.cleanups = append(b.cleanups, mux.Close); err == nil {
		b.cleanups = append(b.cleanups, connection.Close)
	}
	return connection, err
}

func negotiateConnection(offerer, answerer *pion.PeerConnection) error {
	offer, err := offerer.CreateOffer(nil)
	if err != nil {
		return err
	}
	if err := passDescription(offer, offerer, answerer); err != nil {
		return err
	}
	answer, err := answerer.CreateAnswer(nil)
	if err != nil {
		return err
	}
	return passDescription(answer, answerer, offerer)
}

func passDescription(description pion.SessionDescription, from, to *pion.PeerConnection) error {
	gathered := pion.GatheringCompletePromise(from)
	if err := from.SetLocalDescription(description); err != nil {
		return err
	}
	<-gathered
	return to.SetRemoteDescription(*from.LocalDescription())
}

// sendFiles sends the files as one stream of messages, which is the best case for small files.
func (s *stockChannel) sendFiles(count int, size int64) error {
	drained := make(chan struct{}, 1)
	s.channel.SetBufferedAmountLowThreshold(stockBufferSize * 3 / 4)
	s.channel.OnBufferedAmountLow(func() {
		select {
		case drained <- struct{}{}:
		default:
		}
	})
	go s.sendMessages(int64(count)*size, drained)
	return nil
}

func (s *stockChannel) sendMessages(remainingSize int64, drained <-chan struct{}) {
	message := make([]byte, stockMessageSize)
	for remainingSize > 0 && s.channel.Send(message[:min(remainingSize, stockMessageSize)]) == nil {
		remainingSize -= stockMessageSize
		for s.channel.BufferedAmount() > stockBufferSize {
			select {
			case <-drained:
			case <-s.closed:
				return
			}
		}
	}
}

func (s *stockChannel) getReceivedSize() int64  { return s.receivedSize.Load() }
func (s *stockChannel) getSavedSize() int64     { return s.receivedSize.Load() }
func (s *stockChannel) getCompletedSize() int64 { return s.receivedSize.Load() }
