package forwarding

import (
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// maxOwnedIDCount bounds the IDs that stay reserved for one participant. Beyond it, their oldest is released.
const maxOwnedIDCount = 64

// trackOwners reserves each track ID for its first publisher until that participant leaves, because a
// viewer's subscription outlasts the track. It holds the IDs of each participant, oldest first. The zero value is usable.
type trackOwners map[string][]wire.TrackID

// claimID reports whether id belongs to publisher, who gets it unless it has an owner.
func (o *trackOwners) claimID(id wire.TrackID, publisher string) bool {
	for owner, ids := range *o {
		if slices.Contains(ids, id) {
			return owner == publisher
		}
	}
	if *o == nil {
		*o = trackOwners{}
	}
	ids := slices.Concat((*o)[publisher], []wire.TrackID{id})
	(*o)[publisher] = ids[max(len(ids)-maxOwnedIDCount, 0):]
	return true
}

func (o *trackOwners) releaseDeparted(members []Member) {
	maps.DeleteFunc(*o, func(owner string, _ []wire.TrackID) bool { return findMember(members, owner) == nil })
}
