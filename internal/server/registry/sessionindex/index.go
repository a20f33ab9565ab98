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

// treeDegree gives a node 31 to 63 rows.
const treeDegree = 32

// freezeClassBoundsMs holds the least duration in each class of freezes. It includes the console's filters.
var freezeClassBoundsMs = [...]uint32{0, 2000, 5000, 15_000, 60_000}

// Row is what a query needs of one session. It must not change while an index holds it.
type Row struct {
	ID, FieldSubject, ExpertSubject string
	// FreezeStartMs and FreezeMs describe the latest freeze, if HasFreeze.
	FreezeStartMs int64
	FreezeMs      uint32
	Status        uint8
	HasFreeze     bool
	// IsFreezeGrowing means that the freeze lasts until the time of a query.
	IsFreezeGrowing bool
}

// SetFreeze records the latest freeze, which may be nil.
func (r *Row) SetFreeze(freeze *wire.Freeze, isGrowing bool) {
	r.HasFreeze, r.IsFreezeGrowing = freeze != nil, isGrowing
	r.FreezeStartMs, r.FreezeMs = max(freeze.GetStartedAtMs(), 0), freeze.GetDurationMs()
	if isGrowing {
		r.FreezeMs = math.MaxUint32
	}
}

// getFreezeClass returns 0 without a freeze, and otherwise the number of bounds that its duration reaches.
func (r *Row) getFreezeClass() (class int) {
	for r.HasFreeze && class < len(freezeClassBoundsMs) && r.FreezeMs >= freezeClassBoundsMs[class] {
		class++
	}
	return class
}

type tree = btreemap.BTreeMap[*Row, struct{}]

func compareIDs(a, b *Row) int { return strings.Compare(a.ID, b.ID) }

func compareFreezes(a, b *Row) int {
	if a.FreezeStartMs != b.FreezeStartMs {
		return cmp.Compare(b.FreezeStartMs, a.FreezeStartMs)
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
type partition struct{ byID, byFreeze *tree }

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
		trees = partition{newTree(compareIDs), newTree(compareFreezes)}
		x.partitions[key] = trees
	}
	visit(trees.byID)
	if row.HasFreeze {
		visit(trees.byFreeze)
	}
	if row.FieldSubject != "" {
		visit(x.byFieldSubject)
	}
	if row.ExpertSubject != "" {
		visit(x.byExpertSubject)
	}
}
