package transporttest

import (
	"sync"
	"testing"

	"github.com/galewright/galewright/internal/wire"
)

// RunSuite runs every conformance test on the transport that factory returns.
// The tests mostly wait for the network, so all of them run at once.
func RunSuite(t *testing.T, factory Factory) {
	var running sync.WaitGroup
	for name, test := range map[string]func(*testing.T, Factory, wire.PathKind){
		"CarriesDatagramsOfEverySize":       testCarriesDatagramsOfEverySize,
		"ReportsExactOverheadAtSmallestMTU": testReportsExactOverheadAtSmallestMTU,
		"FollowsUplinks":                    testFollowsUplinks,
		"FollowsNewAddresses":               testFollowsNewAddresses,
		"RoutesOutliveSilence":              testRoutesOutliveSilence,
		"ConnectsOnSlowLink":                testConnectsOnSlowLink,
		"ConnectsOnLossyLink":               testConnectsOnLossyLink,
	} {
		for _, kind := range []wire.PathKind{wire.PathKind_DIRECT, wire.PathKind_RELAY} {
			running.Go(func() { t.Run(name+"_"+kind.String(), func(t *testing.T) { test(t, factory, kind) }) })
		}
	}
	for name, test := range map[string]func(*testing.T, Factory){
		"RejectsInvalidInput":                testRejectsInvalidInput,
		"DirectPathOpensOnceUnblocked":       testDirectPathOpensOnceUnblocked,
		"ConnectsWithOnlyTURNPortOpen":       testConnectsWithOnlyTURNPortOpen,
		"ConnectsOverTLSAndRedials":          testConnectsOverTLSAndRedials,
		"ConnectsOverTLSOnSlowLink":          testConnectsOverTLSOnSlowLink,
		"ConnectsOverTLSAtSmallestMTU":       testConnectsOverTLSAtSmallestMTU,
		"ConnectsAcrossFamilies":             testConnectsAcrossFamilies,
		"SurvivesRelayedPortsBlockedMidCall": testSurvivesRelayedPortsBlockedMidCall,
		"SurvivesUDPBlockedMidCall":          testSurvivesUDPBlockedMidCall,
		"SurvivesRelayRestart":               testSurvivesRelayRestart,
		"UsesStreamIfFirewallPassesOnlySTUN": testUsesStreamIfFirewallPassesOnlySTUN,
		"ReportsWhyEachProtocolFails":        testReportsWhyEachProtocolFails,
		"CloseDeletesAllocation":             testCloseDeletesAllocation,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { test(t, factory) }) })
	}
	running.Wait()
}
