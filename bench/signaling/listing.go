package main

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/keys"
)

var (
	adminURLs  = flag.String("admin-url", "", "comma-separated admin URLs of the cluster, for -ended-sessions")
	apiKeyFile = flag.String("api-key-file", "", "`FILE` of its API key")
	endedCount = flag.Int("ended-sessions", 0, "sessions to create and end, and then to list while commits are timed")
)

const (
	fillConcurrency = 96
	probeInterval   = 10 * time.Millisecond
	// consoleRefreshInterval is 20 times the console's rate, so that four tabs stand for many.
	consoleRefreshInterval = 100 * time.Millisecond
)

// consoleQueries are four views of the console. No session matches the last three.
var consoleQueries = []string{"", "status=degraded", "order=latest_freeze&min_freeze_ms=5000", "search=nobody"}

// listingBenchmark times commits while the sessions are listed.
type listingBenchmark struct {
	client  *api.Client
	results *results
}

func buildListingPhases(ctx context.Context, d *driver) ([]phase, error) {
	key, err := keys.ReadSecret(*apiKeyFile)
	if err != nil {
		return nil, err
	}
	client, err := api.NewClient(strings.Split(*adminURLs, ","), key, d.tlsConfig.Clone())
	b := listingBenchmark{client, d.results}
	return []phase{
		{"fill", func() error { return b.addEndedSessions(ctx) }},
		{"unlisted", func() error { return b.probeCommits(ctx) }},
		{"listing", func() error { return b.probeCommits(ctx, b.listAllSessions) }},
		{"console", func() error {
			var tabs []func(context.Context) error
			for _, query := range consoleQueries {
				tabs = append(tabs, func(ctx context.Context) error { return b.fetchConsolePage(ctx, query) })
			}
			return b.probeCommits(ctx, tabs...)
		}},
	}, err
}

func (b listingBenchmark) addEndedSessions(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillConcurrency)
	for range *endedCount {
		group.Go(func() error {
			id := api.GenerateSessionID()
			if _, err := b.client.CreateSession(ctx, id, time.Hour); err != nil {
				return err
			}
			_, err := api.CallSession[api.Session](ctx, b.client, http.MethodDelete, id, "", nil)
			return err
		})
	}
	return group.Wait()
}

// probeCommits creates sessions for -steady, and meanwhile repeats each of loads.
func (b listingBenchmark) probeCommits(ctx context.Context, loads ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	deadline := time.Now().Add(*steadyTime)
	for _, load := range loads {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(deadline) {
				err = load(ctx)
			}
			return err
		})
	}
	for ; time.Now().Before(deadline); time.Sleep(probeInterval) {
		group.Go(func() error {
			defer b.results.recordSample("commit", time.Now())
			_, err := b.client.CreateSession(ctx, api.GenerateSessionID(), time.Hour)
			return err
		})
	}
	return group.Wait()
}

func (b listingBenchmark) listAllSessions(ctx context.Context) error {
	defer b.results.recordSample("whole list", time.Now())
	page, err := b.client.ListAllSessions(ctx, nil)
	if err == nil && len(page.Sessions) < *endedCount {
		return fmt.Errorf("the list has %d sessions, expected at least %d", len(page.Sessions), *endedCount)
	}
	return err
}

func (b listingBenchmark) fetchConsolePage(ctx context.Context, query string) error {
	time.Sleep(consoleRefreshInterval)
	defer b.results.recordSample("page ?"+query, time.Now())
	_, err := api.Call[api.SessionPage](ctx, b.client, http.MethodGet, "/v1/sessions?"+query, nil)
	return err
}
