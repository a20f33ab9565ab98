package main

import (
	"context"
	"sync"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

type load struct {
	name string
	run  func(context.Context, *session)
}

var loads = []load{
	{"idle", func(context.Context, *session) {}},
	{"ranges", func(ctx context.Context, s *session) { saveAlternatingChunks(ctx, s, false) }},
	{"offers", offerFiles},
	{"sockets", openSockets},
	{"stale-version", ignoreUpdates},
	{"split-ranges", func(ctx context.Context, s *session) { saveAlternatingChunks(ctx, s, true) }},
}

// repeatOnSockets repeats step on each of 20 sockets, spread over the nodes, until ctx ends.
func repeatOnSockets(ctx context.Context, s *session, role token.Role, step func(opened *socket, index int)) {
	var group sync.WaitGroup
	for index := range 20 {
		group.Go(func() {
			for opened := s.openSocket(ctx, role, index); ctx.Err() == nil; {
				step(opened, index)
			}
		})
	}
	group.Wait()
}

// saveAlternatingChunks saves every second chunk of the largest file, in one change or in a change for each.
func saveAlternatingChunks(ctx context.Context, s *session, isSplit bool) {
	const rangeCount = 4096
	offer := registrytest.NewOffer(1)
	offer.Offer.Size = wire.MaxFileSize
	s.openSocket(ctx, token.RoleField, 0).callRequests(registrytest.NewChanges(offer))
	repeatOnSockets(ctx, s, token.RoleExpert, func(opened *socket, socketIndex int) {
		var changes []*wire.TransferChange
		for index := range rangeCount {
			start := uint32(2 * (socketIndex%4*rangeCount + index))
			if save := registrytest.NewSave(1, start, start+1); isSplit || index == 0 {
				changes = append(changes, save)
			} else {
				changes[0].Saved = append(changes[0].Saved, save.Saved...)
			}
		}
		opened.callRequests(registrytest.NewChanges(changes...))
	})
}

func buildOffers() *wire.Request {
	changes := make([]*wire.TransferChange, 1000)
	for index := range changes {
		changes[index] = registrytest.NewOffer(wire.GenerateID())
	}
	return registrytest.NewChanges(changes...)
}

func offerFiles(ctx context.Context, s *session) {
	repeatOnSockets(ctx, s, token.RoleField, func(opened *socket, _ int) { opened.callRequests(buildOffers()) })
}

// openSockets keeps opening sockets, each of which gets the state of a large session.
func openSockets(ctx context.Context, s *session) {
	s.openSocket(ctx, token.RoleField, 0).callRequests(buildOffers())
	repeatOnSockets(ctx, s, token.RoleField, func(_ *socket, index int) {
		s.openSocket(ctx, token.RoleField, index).callRequests(registrytest.NewChanges())
	})
}

func ignoreUpdates(ctx context.Context, s *session) {
	sender := s.openSocket(ctx, token.RoleField, 0)
	sender.callRequests(buildOffers())
	sender.callRequests(buildOffers())
	repeatOnSockets(ctx, s, token.RoleField, func(opened *socket, _ int) {
		requests := make([]*wire.Request, 16)
		for index := range requests {
			requests[index] = registrytest.NewChanges()
		}
		opened.ignoresUpdates = true
		opened.callRequests(requests...)
	})
}
