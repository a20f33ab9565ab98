package history

import (
	"time"
)

// Stamp says when a record was taken and, as an index into Session.Roles, at which instance.
type Stamp struct {
	At       time.Duration `json:"at"`
	Instance int           `json:"instance"`
}

// GetTime returns At, for code that is generic over records.
func (s Stamp) GetTime() time.Duration { return s.At }

func (s *Stamp) getStamp() *Stamp { return s }

// visitStamps calls visit with the stamps of each list of stamped records.
func (s *Session) visitStamps(visit func(stamps []*Stamp)) {
	for _, stamps := range [][]*Stamp{
		listStamps(s.Events), listStamps(s.Actions), listStamps(s.Statuses), listStamps(s.Settings), listStamps(s.Messages),
		listStamps(s.Traffic), listStamps(s.Offers), listStamps(s.Transfers), listStamps(s.StoreOperations),
	} {
		visit(stamps)
	}
}

func listStamps[Record any, Pointer interface {
	*Record
	getStamp() *Stamp
}](records []Record) []*Stamp {
	stamps := make([]*Stamp, len(records))
	for index := range records {
		stamps[index] = Pointer(&records[index]).getStamp()
	}
	return stamps
}
