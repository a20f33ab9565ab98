package rendezvous

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// loanDuration is how long a report lets the admission leader spend the share. It survives five lost reports.
	loanDuration = 6 * control.ReportInterval
	// window is the second in which the budget holds, with a margin for the clocks of its observers.
	window = 1010 * time.Millisecond
	// handoverDelay separates the grants of a relay and of the leader, so that no window has both.
	// Its margin is the delay of the fastest report, by which a node overestimates a loan.
	handoverDelay = window + 250*time.Millisecond
	// leaderTimeout is the time without a shard's renewal after which no leader is assumed to exist.
	leaderTimeout = control.RenewalInterval + time.Second
)

// loan lets the admission leader spend all of the share but keptShare, until expiresAt.
type loan struct {
	keptShare uint32
	expiresAt time.Duration
}

// budget is a relay's share of the cluster's admissions. The relay owns it, and with each report lends the admission
// leader the part that it does not need. So whichever messages are lost, no part is spent twice.
type budget struct {
	// share is that of the nodes if isAssigned, and otherwise the least that a ticket has named.
	share                 uint32
	isAssigned, isClaimed bool
	// loans has those that may still limit the relay's grants.
	loans []loan
	// Loans are offered from lendableAt. A shard leader was last heard at leaderHeardAt, if hasHeardLeader.
	lendableAt, leaderHeardAt time.Duration
	hasHeardLeader            bool
	// grantTimes has the grants of the last window, oldest first.
	grantTimes []time.Duration
}

// newBudget assumes that the relay's previous process has just lent the share, or spent it.
func newBudget(now time.Duration) budget {
	return budget{loans: []loan{{expiresAt: now + loanDuration}}, lendableAt: now + window}
}

func (b *budget) handleClaim(share uint32) {
	if !b.isAssigned && (!b.isClaimed || share < b.share) {
		b.share, b.isClaimed = share, true
	}
}

// getRemainingShare returns the most that the admission leader expects this relay to spend.
func (b *budget) getRemainingShare(now time.Duration) uint32 {
	switch {
	case !b.isAssigned:
		return b.share
	case !b.hasHeardLeader:
		return min(b.share, 1)
	}
	return control.GetRemainingShare(b.share, now-b.leaderHeardAt)
}

// recordLeader restores the whole share. The admission leader has been spending the restored part, as if it were lent.
func (b *budget) recordLeader(now time.Duration) {
	if remaining := b.getRemainingShare(now); remaining < b.share {
		b.addLoan(now, remaining)
	}
	b.leaderHeardAt, b.hasHeardLeader = now, true
}

func (b *budget) hasLeader(now time.Duration) bool {
	return b.hasHeardLeader && now < b.leaderHeardAt+leaderTimeout
}

func (b *budget) canLend(now time.Duration) bool { return now >= b.lendableAt && b.hasLeader(now) }

// renewLoan returns the loan that a report announces. It excludes what waitingCount stalled calls need, and the grants of the last window.
func (b *budget) renewLoan(now time.Duration, waitingCount int) loan {
	return b.addLoan(now, uint32(max(min(waitingCount, int(b.share)), b.countRecentGrants(now))))
}

func (b *budget) addLoan(now time.Duration, keptShare uint32) loan {
	added := loan{keptShare, now + loanDuration}
	b.loans = slices.DeleteFunc(b.loans, func(l loan) bool { return l.keptShare >= keptShare || now >= l.expiresAt+handoverDelay })
	b.loans = append(b.loans, added)
	return added
}

func (b *budget) countRecentGrants(now time.Duration) int {
	expiredCount, _ := slices.BinarySearchFunc(b.grantTimes, now-window, cmp.Compare)
	b.grantTimes = b.grantTimes[expiredCount:]
	return len(b.grantTimes)
}

// acceptsNeed reports whether a path for need can expect a grant. While a leader exists, only a stalled
// call takes a part of the share from it, since the leader's own queue has more urgent requests than a standby.
func (b *budget) acceptsNeed(now time.Duration, need wire.PathNeed) bool {
	return b.share > 0 && (need == wire.PathNeed_RECOVERY_PATH || !b.hasLeader(now))
}

// takeGrant spends one admission. Standbys leave half of the share to the calls that stall next.
func (b *budget) takeGrant(now time.Duration, need wire.PathNeed) bool {
	limit := b.getRemainingShare(now)
	if need != wire.PathNeed_RECOVERY_PATH {
		limit -= limit / 2
	}
	for _, l := range b.loans {
		if now < l.expiresAt+handoverDelay {
			limit = min(limit, l.keptShare)
		}
	}
	if b.countRecentGrants(now) >= int(limit) {
		return false
	}
	b.grantTimes = append(b.grantTimes, now)
	return true
}
