// Package parity is a sliding-window random linear code over GF(256), in the manner of RFC 8681.
// A parity symbol combines a window of consecutive source symbols. Any n parity symbols almost
// always restore n missing source symbols that their windows cover.
package parity

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// MaxWindowCount is the most source symbols that one parity symbol covers: 0.7 s at 1.5 Mbit/s.
	MaxWindowCount = 128
	// LengthSize is the number of bytes by which a parity symbol exceeds its longest source symbol.
	LengthSize = 2
	// maxEquationCount bounds the memory and the time of a Decoder.
	maxEquationCount = 64
)

// Window identifies a parity symbol.
type Window struct {
	// Start and End bound the indexes of the source symbols; End is exclusive.
	Start, End uint64
	// Seed selects the coefficients. Symbols with overlapping windows need different seeds.
	Seed uint64
}

// getCoefficient returns the nonzero factor of a source symbol.
func (w Window) getCoefficient(index uint64) byte {
	hash := (w.Seed<<32 + index) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return byte(hash>>32%255) + 1
}

// Encode returns the parity symbol of the window. getSymbol returns a source symbol of at most 65,535 bytes, which is not retained.
func (w Window) Encode(getSymbol func(index uint64) []byte) []byte {
	var sum []byte
	for index := w.Start; index < w.End; index++ {
		sum = addSymbol(sum, getSymbol(index), w.getCoefficient(index))
	}
	return sum
}

// addSymbol adds factor times a source symbol, preceded by its length, to sum.
func addSymbol(sum, symbol []byte, factor byte) []byte {
	var length [LengthSize]byte
	binary.BigEndian.PutUint16(length[:], uint16(len(symbol)))
	return addProduct(addProduct(sum, LengthSize, symbol, factor), 0, length[:], factor)
}

type term struct {
	index       uint64
	coefficient byte
}

// equation states the sum of some missing symbols. Its terms are sorted, and the first is its pivot.
type equation struct {
	terms []term
	sum   []byte
}

func (e *equation) findTerm(index uint64) (int, bool) {
	return slices.BinarySearchFunc(
		e.terms,
		index,
		func(t term, index uint64) int { return cmp.Compare(t.index, index) },
	)
}

func (e *equation) addEquation(other *equation, factor byte) {
	for _, added := range other.terms {
		position, isFound := e.findTerm(added.index)
		if !isFound {
			e.terms = slices.Insert(e.terms, position, term{index: added.index})
		}
		e.terms[position].coefficient ^= getProducts()[factor][added.coefficient]
	}
	e.terms = slices.DeleteFunc(e.terms, func(t term) bool { return t.coefficient == 0 })
	e.sum = addProduct(e.sum, 0, other.sum, factor)
}

// eliminatePivot removes the pivot of other, whose coefficient is 1, from e.
func (e *equation) eliminatePivot(other *equation) {
	if position, isFound := e.findTerm(other.terms[0].index); isFound {
		e.addEquation(other, e.terms[position].coefficient)
	}
}

// Decoder restores missing source symbols by Gauss-Jordan elimination. The zero value is usable.
type Decoder struct {
	// The pivot of each equation has the coefficient 1, and appears in no other.
	equations []*equation
}

// AddParity takes a parity symbol. findSymbol returns a source symbol, or nil if it is missing.
func (d *Decoder) AddParity(window Window, sum []byte, findSymbol func(index uint64) []byte) {
	var terms []term
	for index := window.Start; index < window.End; index++ {
		if findSymbol(index) == nil {
			terms = append(terms, term{index, window.getCoefficient(index)})
		}
	}
	if len(terms) == 0 || len(d.equations) >= maxEquationCount {
		return
	}
	sum = slices.Clone(sum)
	for index := window.Start; index < window.End; index++ {
		if symbol := findSymbol(index); symbol != nil {
			sum = addSymbol(sum, symbol, window.getCoefficient(index))
		}
	}
	d.insertEquation(equation{terms, sum})
}

// AddSource takes a source symbol that was missing until now.
func (d *Decoder) AddSource(index uint64, symbol []byte) {
	for _, existing := range d.equations {
		if _, isFound := existing.findTerm(index); isFound {
			d.insertEquation(equation{[]term{{index, 1}}, addSymbol(nil, symbol, 1)})
			return
		}
	}
}

func (d *Decoder) insertEquation(added equation) {
	for _, existing := range d.equations {
		added.eliminatePivot(existing)
	}
	if len(added.terms) == 0 {
		return
	}
	normalized := &equation{}
	normalized.addEquation(&added, invertElement(added.terms[0].coefficient))
	for _, existing := range d.equations {
		existing.eliminatePivot(normalized)
	}
	d.equations = append(d.equations, normalized)
}

// TakeRestored returns a restored source symbol, or nil. It may repeat one that was passed to AddSource.
func (d *Decoder) TakeRestored() (index uint64, symbol []byte) {
	position := slices.IndexFunc(d.equations, func(e *equation) bool { return len(e.terms) == 1 })
	if position < 0 {
		return 0, nil
	}
	solved := d.equations[position]
	d.equations = slices.Delete(d.equations, position, position+1)
	if len(solved.sum) < LengthSize || int(binary.BigEndian.Uint16(solved.sum)) > len(solved.sum)-LengthSize {
		return d.TakeRestored()
	}
	return solved.terms[0].index, solved.sum[LengthSize:][:binary.BigEndian.Uint16(solved.sum)]
}

// DiscardBefore forgets the equations that need a source symbol below index.
func (d *Decoder) DiscardBefore(index uint64) {
	d.equations = slices.DeleteFunc(d.equations, func(e *equation) bool { return e.terms[0].index < index })
}
