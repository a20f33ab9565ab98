package client_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestGoDocShowsEveryTypeAndReason(t *testing.T) {
	documentation := string(mustSucceed(exec.CommandContext(t.Context(), "go", "doc", "-all", ".").Output()))
	require.Empty(t, regexp.MustCompile(`(?m)^type \w+ (= )?[a-z]+\.\w+`).FindAllString(documentation, -1))
	for value, name := range wire.Reason_name {
		require.True(
			t, value == 0 || strings.Contains(documentation, "wire.Reason_"+name+")"), "no constant for %s", name,
		)
	}
}
