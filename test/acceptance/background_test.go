package acceptance

import (
	"testing"

	"github.com/galewright/galewright/client"
)

func TestExpertLearnsThatTheCameraStoppedInTheBackground(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.field.SetInBackground(true)
	c.field.devices.cameraHung.Store(true)
	waitUntil(t, "the expert's status has InBackground", func() bool { return c.expert.GetStatus().InBackground })
	c.field.SetInBackground(false)
	waitUntil(t, "the expert's status has only the camera's fault", func() bool {
		status := c.expert.GetStatus()
		return status.Reason == client.ReasonCaptureFrozen && !status.InBackground
	})
}
