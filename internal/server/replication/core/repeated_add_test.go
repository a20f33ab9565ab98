package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

func TestRepeatedAddKeepsTheMembersLocation(t *testing.T) {
	f, isAdded := newRegionFixture(t, 1, 5, 1), false
	operator := f.Node(1)
	expected := operator.Core.ListMembers()[4]
	f.Node(5).Crash()
	f.commitRepeatedly(1)
	f.changeMembership(operator, func() *core.MembershipChange {
		return operator.Core.AddMember(core.Member{ID: 5, Address: expected.Address})
	}, func() { isAdded = true })
	f.waitUntil("the change", func() bool { return isAdded })
	require.Equal(t, expected, operator.Core.ListMembers()[4])
}
