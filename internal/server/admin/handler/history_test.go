package handler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication"
)

func TestSamplesStayInOrderAfterTheClockIsSetBack(t *testing.T) {
	var h history
	for _, second := range []int64{100, 700, 701, 102, 103} {
		h.addSample(time.Unix(second, 0), replication.Status{}, nil)
	}
	var seconds []int64
	for _, sample := range h.listSamplesAfter(time.Time{}) {
		seconds = append(seconds, sample.Time.Unix())
	}
	require.Equal(t, []int64{100, 102, 103}, seconds)
}
