package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

// forceStart restarts the node on its own disk, as with --assume-disk-intact.
func (c *restorableCall) forceStart() {
	c.isForced = true
	c.cluster.Load().RestartNode(1)
	c.nodeURL.Store(new(c.cluster.Load().GetURL(1)))
}

func (c *restorableCall) issueOldToken(role token.Role) string {
	return c.cluster.Load().IssueToken(c.id, role, time.Now().Add(-time.Minute))
}

func TestFixedTokenIsRefusedClearlyAfterAForcedStartAndANewOneContinues(t *testing.T) {
	t.Parallel()
	c := startRestorableCall(t)
	c.field.stopInstance()
	c.field.fixedToken = c.issueOldToken(token.RoleField)
	c.field.startInstance()
	c.waitUntilHealthy()
	c.forceStart()
	waitUntil(t, "the status names the token", func() bool { return c.field.GetStatus().Reason == client.ReasonUnauthorized })
	require.False(t, isClosed(c.field.Done()))

	c.field.stopInstance()
	c.field.startInstance()
	c.field.waitForEnd(client.ReasonUnauthorized)
	require.Contains(t, c.field.GetStatus().Detail, "before the cluster was restored")

	c.field.fixedToken = ""
	c.field.startInstance()
	c.waitUntilHealthy()
}
