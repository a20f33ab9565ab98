package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type sample struct {
	directory string
	count     int
	members   []string
	isEnabled bool
}

func loadSample(t *testing.T, content string, arguments ...string) (values sample, directory string, err error) {
	var set Set
	Add(&set, &values.directory, "data-dir", "", set.ParsePath, "").MarkRequired()
	Add(&set, &values.count, "count", "1", ParseCount, "")
	AddList(&set, &values.members, "member", ":1", ParseAddress, "")
	Add(&set, &values.isEnabled, "enabled", "", ParseBool, "")
	directory = t.TempDir()
	path := filepath.Join(directory, "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	set.AddFlags(flags)
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	err = set.Load(flags)
	return values, directory, err
}

func TestFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("GALEWRIGHT_COUNT", "3")
	t.Setenv("GALEWRIGHT_MEMBER", "environment:1")
	values, directory, err := loadSample(t, "{data-dir: data, count: 2, member: ['file:1'], enabled: true}",
		"--member=a:1,b:1", "--member=c:1", "--enabled=false")
	require.NoError(t, err)
	require.Equal(t, sample{filepath.Join(directory, "data"), 3, []string{"a:1", "b:1", "c:1"}, false}, values)
}

func TestEquivalentFilesGiveEqualValues(t *testing.T) {
	const clean = "data-dir: data\nmember:\n  - a:1\n  - b:1\nenabled: true\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, content := range []string{
		clean, utf16, "\ufeff" + strings.ReplaceAll(clean, "\n", " \r\n\r\n"), "---\n" + clean + "---\n",
		"DATA_DIR: data\nMember: a:1, b:1\nenabled: Yes",
		"{<<: {data-dir: data}, member: ['a:1', 'b:1'], count: &one 1, enabled: *one}",
	} {
		values, directory, err := loadSample(t, content)
		require.NoError(t, err, content)
		require.Equal(t, sample{filepath.Join(directory, "data"), 1, []string{"a:1", "b:1"}, true}, values, content)
	}
}

func TestErrorsNameTheKeyAndItsSource(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                  "data-dir is required: set --data-dir, GALEWRIGHT_DATA_DIR",
		"data-dir: null":                    "data-dir is required",
		"data-dir=a":                        `line 1: expected "key: value" pairs`,
		"data-dir: [a, b]":                  "node.yaml:1: data-dir: expected a scalar",
		"data-dir: a\ncounts: 2":            "node.yaml:2: counts: unknown key",
		"data-dir: a\ncount: 1,000":         `node.yaml:2: count: invalid value "1,000"`,
		"data-dir: a\ncount:":               `count: invalid value ""`,
		"data-dir: a\ndata-dir: b":          `"data-dir" already defined`,
		"data-dir: a\ndata_dir: b":          "lines 1 and 2 both set data-dir",
		"data-dir: a\n---\ncount: 2":        "expected one YAML document",
		strings.Repeat("#", maxFileBytes+1): "exceeds the limit",
	} {
		_, _, err := loadSample(t, content)
		require.ErrorContains(t, err, expected)
	}
	_, _, err := loadSample(t, "data-dir: a", "--count=0")
	require.ErrorContains(t, err, `--count: invalid value "0"`)
	t.Setenv("GALEWRIGHT_MEMBER", "a")
	_, _, err = loadSample(t, "data-dir: a")
	require.ErrorContains(t, err, `GALEWRIGHT_MEMBER: invalid value "a"`)
}

func FuzzLoad(f *testing.F) {
	f.Add("{data-dir: a, count: 2, member: ['a:1']}")
	f.Add("member: &cycle [*cycle]")
	f.Fuzz(func(t *testing.T, content string) {
		if values, _, err := loadSample(t, content); err == nil {
			require.Positive(t, values.count)
			require.True(t, filepath.IsAbs(values.directory))
		}
	})
}
