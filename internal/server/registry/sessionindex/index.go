// Package sessionindex orders the sessions of one shard, so that a page of a
// listing costs about its own rows. It is not safe for concurrent use.
package sessionindex

import (
	"cmp"
	"math"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// treeDegree gives a node 31 to 63 rows.
	treeDegree = 32
	// maxRank exceeds any Unix time in milliseconds by more than any duration.
	maxRank = 1 << 60
)

// freezeClassBoundsMs holds the least duration in each class of freezes. It includes the console's filters.
var freezeClassBoundsMs = [...]uint32{0, 2000, 5000, 15_000, 60_000}

// Row is what a query needs of one session. It must not change while an index holds it.
type Row struct {
	ID, CallID, FieldSubject, ExpertSubject, Site string
	// InvitedSubjects has a line for each invited user who is neither peer.
	InvitedSubjects string
	// FreezeStartMs and FreezeMs describe the latest freeze, if HasFreeze.
	FreezeStartMs int64
	FreezeMs      uint32
	// LongestFreezeMs and FrozenMs cover the recorded freezes, and the latest one unless it grows.
	LongestFreezeMs, FrozenMs uint32
	Status                    uint8
	HasFreeze                 bool
	// IsFreezeGrowing means that the latest freeze lasts until the time of a query.
	IsFreezeGrowing bool
}

// getCallID returns the ID of the session's call, or its own if it has none.
func (r *Row) getCallID() string { return cmp.Or(r.CallID, r.ID) }

// SetFreeze records the latest freeze, which may be nil. It follows the setting of LongestFreezeMs and FrozenMs.
func (r *Row) SetFreeze(freeze *wire.Freeze, isGrowing bool) {
	r.HasFreeze, r.IsFreezeGrowing = freeze != nil, isGrowing
	r.FreezeStartMs, r.FreezeMs = max(freeze.GetWallStartMs(), 0), 0
	if !isGrowing {
		r.FreezeMs = freeze.GetDurationMs()
		r.LongestFreezeMs, r.FrozenMs = max(r.LongestFreezeMs, r.FreezeMs), max(r.FrozenMs, r.FreezeMs)
	}
}

// Order is a sequence of rows. All but ByID have only the rows with a freeze.
type Order uint8

// In the orders by duration, the sessions that are frozen now come first, the earliest before the others.
const (
	ByID Order = iota
	ByLatestFreeze
	ByLongestFreeze
	ByTotalFreeze
	orderCount
)

// getRank returns a number that is not negative. Rows of a higher rank come first, and equal ones in the order of their IDs.
func (r *Row) getRank(order Order) int64 {
	switch {
	case order == ByID:
		return 0
	case order == ByLatestFreeze:
		return r.FreezeStartMs
	case r.IsFreezeGrowing:
		return maxRank - r.FreezeStartMs
	case order == ByLongestFreeze:
		return int64(r.LongestFreezeMs)
	default:
		return int64(r.FrozenMs)
	}
}

// buildPosition returns a row with the given rank in order.
func buildPosition(order Order, rank int64, id string) *Row {
	if order != ByLatestFreeze && rank > math.MaxUint32 {
		return &Row{ID: id, IsFreezeGrowing: true, FreezeStartMs: maxRank - rank}
	}
	return &Row{ID: id, FreezeStartMs: rank, LongestFreezeMs: uint32(rank), FrozenMs: uint32(rank)}
}

// getFreezeClass returns 0 without a freeze, and otherwise the number of bounds that its longest one reaches, or may.
func (r *Row) getFreezeClass() (class int) {
	for r.HasFreeze && class < len(freezeClassBoundsMs) &&
		(r.IsFreezeGrowing || r.LongestFreezeMs >= freezeClassBoundsMs[class]) {
		class++
	}
	return class
}

type tree = btreemap.BTreeMap[*Row, struct{}]

func compareIDs(a, b *Row) int { return strings.Compare(a.ID, b.ID) }

func (o Order) compareRows(a, b *Row) int {
	if first, second := a.getRank(o), b.getRank(o); first != second {
		return cmp.Compare(second, first)
	}
	return compareIDs(a, b)
}

func compareFieldSubjects(a, b *Row) int {
	return cmp.Or(strings.Compare(a.FieldSubject, b.FieldSubject), compareIDs(a, b))
}

func compareExpertSubjects(a, b *Row) int {
	return cmp.Or(strings.Compare(a.ExpertSubject, b.ExpertSubject), compareIDs(a, b))
}

// partition holds the rows of one status and freeze class, so that those filters select whole trees.
type partition [orderCount]*tree

type partitionKey struct {
	status      uint8
	freezeClass int
}

// Index is a set of rows with distinct IDs.
type Index struct {
	partitions                      map[partitionKey]partition
	byFieldSubject, byExpertSubject *tree
}

func newTree(compare func(a, b *Row) int) *tree {
	return btreemap.New[*Row, struct{}](treeDegree, compare)
}

// New returns an empty index.
func New() *Index {
	return &Index{
		partitions:     map[partitionKey]partition{},
		byFieldSubject: newTree(compareFieldSubjects), byExpertSubject: newTree(compareExpertSubjects),
	}
}

// Add inserts row.
func (x *Index) Add(row *Row) {
	x.visitTrees(row, func(t *tree) { t.ReplaceOrInsert(row, struct{}{}) })
}

// Remove deletes row.
func (x *Index) Remove(row *Row) { x.visitTrees(row, func(t *tree) { t.Delete(row) }) }

func (x *Index) visitTrees(row *Row, visit func(*tree)) {
	key := partitionKey{row.Status, row.getFreezeClass()}
	trees, exists := x.partitions[key]
	if !exists {
		for order := range orderCount {
			trees[order] = newTree(order.compareRows)
		}
		x.partitions[key] = trees
	}
	for order := range orderCount {
		if order == ByID || row.HasFreeze {
			visit(trees[order])
		}
	}
	if row.FieldSubject != "" {
		visit(x.byFieldSubject)
	}
	if row.ExpertSubject != "" {
		visit(x.byExpertSubject)
	}
}
