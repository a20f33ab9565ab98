package registry

// formatRules lists how the commands of an earlier format apply differently. The zero value is the latest format, so
// today's logic is what remains when every field is false.
type formatRules struct {
	// Before format 2.
	completesOnlyOnPathInUse, keepsOneStandby, omitsRegisteredVersion bool
	hasNoOfferSizeLimit, leavesAbandonedTransferConfirmed             bool

	// Before format 3.
	omitsSite, omitsOfferEvent, hasNoTransferConfirmation bool

	// In formats 2 and 3.
	dropsEventsOverShare bool

	// Before format 4.
	ignoresClosure, ignoresStartOrder, ignoresTokenAge, ignoresIdleTimeoutChange, ignoresClocks bool
	allowsOneSparePathPerKind, dropsRelayPathOfEvidence, evictsOldestEvent                      bool
	forgetsPrunedTransfers, forgetsDeletedSessions, forgetsLostCancellations                    bool
	leavesPeerFailureConfirmed                                                                  bool

	// Before format 5, in restores and in the outbox.
	trustsRestoredSessions, revokesTokensNearEndOnly, evictsEvents bool
	// Before format 5, in the sums of freezes.
	forgetsFreezeLosses bool
	// Before format 5.
	omitsRequiredGeneration bool
	// Before format 5, between devices.
	ordersStartsByWallClock bool
	// Before format 5, in freezes.
	arbitratesFreezes bool
	// Before format 5.
	hasNoCalls bool
	// Before format 5, in attempts.
	rejectsTicketPaths bool
	// Before format 5, in webhooks.
	omitsUsage bool
}

var rulesByFormat = func() (table [FormatVersion + 1]formatRules) {
	for index := range table {
		table[index] = buildRules(format(index))
	}
	return table
}()

func (f format) getRules() *formatRules { return &rulesByFormat[f] }

func buildRules(f format) formatRules {
	return formatRules{
		completesOnlyOnPathInUse:         f < format2,
		keepsOneStandby:                  f < format2,
		omitsRegisteredVersion:           f < format2,
		hasNoOfferSizeLimit:              f < format2,
		leavesAbandonedTransferConfirmed: f < format2,

		omitsSite:                 f < format3,
		omitsOfferEvent:           f < format3,
		hasNoTransferConfirmation: f < format3,

		dropsEventsOverShare: f == format2 || f == format3,

		ignoresClosure:             f < format4,
		ignoresStartOrder:          f < format4,
		ignoresTokenAge:            f < format4,
		ignoresIdleTimeoutChange:   f < format4,
		ignoresClocks:              f < format4,
		allowsOneSparePathPerKind:  f < format4,
		dropsRelayPathOfEvidence:   f < format4,
		evictsOldestEvent:          f < format4,
		forgetsPrunedTransfers:     f < format4,
		forgetsDeletedSessions:     f < format4,
		forgetsLostCancellations:   f < format4,
		leavesPeerFailureConfirmed: f < format4,

		trustsRestoredSessions:   f < format5,
		revokesTokensNearEndOnly: f < format5,
		evictsEvents:             f < format5,
		forgetsFreezeLosses:      f < format5,
		omitsRequiredGeneration:  f < format5,
		hasNoCalls:               f < format5,
		omitsUsage:               f < format5,
		rejectsTicketPaths:       f < format5,
		ordersStartsByWallClock:  f < format5,
		arbitratesFreezes:        f < format5,
	}
}
