package report

import (
	"compress/gzip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values are those that each release reported for its own run of testdata/stored-history.yaml.
func TestHistoriesOfEarlierReleasesGiveTheirOwnResults(t *testing.T) {
	for commit, expected := range map[string]struct {
		coverage Coverage
		values   []float64
	}{
		"c525ea2":  {Coverage{144, 2, 4, 35, 5, 3, 1, 2}, []float64{3.206, 414.513, 0.308}},
		"a457f88":  {Coverage{155, 2, 4, 48, 7, 5, 1, 2}, []float64{3.114, 770.417, 0.110}},
		"cea17701": {Coverage{153, 2, 4, 46, 6, 4, 1, 2}, []float64{3.133, 714.259, 0.222}},
	} {
		file, err := os.Open("testdata/" + commit + ".jsonl.gz")
		require.NoError(t, err)
		defer file.Close()
		reader, err := gzip.NewReader(file)
		require.NoError(t, err)
		report, err := EvaluateHistory(reader)
		require.NoError(t, err, commit)
		require.True(t, report.Passed, commit)
		require.Equal(t, expected.coverage, report.Coverage, commit)
		for index, value := range expected.values {
			require.InDelta(t, value, float64(report.Expectations[index].Value), 0.001, commit)
		}
	}
}
