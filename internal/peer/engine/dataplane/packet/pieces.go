package packet

// PieceOverhead bounds what a piece adds to an equal part of its record: its header and rounding.
const PieceOverhead = 4

// StartPiece appends the start of the last record of a packet that holds piece index of count, which is at most 15.
func StartPiece(buffer []byte, index, count int) []byte {
	return append(StartLastRecord(buffer, KindPiece), byte(index<<4|count))
}

// Joiner restores the records that one route has carried in pieces. The zero value is usable.
type Joiner struct {
	record       []byte
	elidedSize   int
	nextSequence uint64
	nextIndex    byte
}

// AddPiece takes the body of a KindPiece record. With the last piece it returns the
// joined record, which the caller owns, or nil if an earlier piece is missing.
func (j *Joiner) AddPiece(sequence uint64, body []byte, elidedSize int) (record []byte, totalElided int, isLast bool) {
	if len(body) == 0 {
		return nil, 0, true
	}
	index, count := body[0]>>4, body[0]&15
	if index == 0 {
		*j = Joiner{nextSequence: sequence}
	}
	if index != j.nextIndex || sequence != j.nextSequence {
		return nil, 0, index+1 >= count
	}
	j.record = append(j.record, body[1:]...)
	j.elidedSize += elidedSize
	j.nextSequence++
	if j.nextIndex++; j.nextIndex < count {
		return nil, 0, false
	}
	record, totalElided = j.record, j.elidedSize
	*j = Joiner{}
	return record, totalElided, true
}
