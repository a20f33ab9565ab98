package api_test

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

func TestStoredFreezeOfAnyDateIsEncoded(t *testing.T) {
	for _, startedAtMs := range []int64{math.MinInt64, 1 << 50, math.MaxInt64} {
		response, stored := httptest.NewRecorder(), &wire.Freeze{StartedAtMs: startedAtMs, DurationMs: 2000}
		api.WriteJSON(response, http.StatusOK, []any{api.ConvertFreeze(stored), api.ConvertAbsence(stored)})
		require.Equal(t, http.StatusOK, response.Code)
		require.Contains(t, response.Body.String(), `"duration_ms":2000`)
	}
}

func TestBodyThatCannotBeEncodedIsAnError(t *testing.T) {
	response := httptest.NewRecorder()
	api.WriteJSON(response, http.StatusOK, math.NaN())
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "encode the response")
}
