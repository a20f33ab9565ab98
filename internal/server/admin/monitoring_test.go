package admin_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/galewright/galewright/internal/server/admin/metrics"
)

var (
	// selectorPattern captures a metric's name and its label matchers.
	selectorPattern = regexp.MustCompile(`\b((?:galewright|process|go)_\w+)(\{[^}]*\})?`)
	matcherPattern  = regexp.MustCompile(`(\w+)(?:=|!=|=~|!~)"([^"]*)"`)
)

// listExpressions returns the value of every "expr" key in a YAML or JSON document.
func listExpressions(node *yaml.Node) (expressions []string) {
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 && child.Value == "expr" {
			expressions = append(expressions, node.Content[index+1].Value)
		}
		expressions = append(expressions, listExpressions(child)...)
	}
	return expressions
}

func TestDashboardAndAlertsNameOnlyExistingSeries(t *testing.T) {
	t.Parallel()
	config := startReceiver(t).buildConfig()
	config.WriteMetrics = func(w metrics.Writer) {
		w.WriteReloadResult(true)
		w.WriteCertificateExpiry("node-cert", time.Now())
	}
	f := startFixture(t, 1, config)
	var exposition string
	for _, url := range []string{f.adminURLs[1], f.startRelay("relay-1"), f.startSFU("sfu-1")} {
		body := sendRequest(t, "GET", url+"/metrics", "", "").body
		problems, err := promlint.New(strings.NewReader(body)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
		exposition += body
	}
	for _, name := range []string{"alerts.yaml", "dashboard.json"} {
		content, err := os.ReadFile("../../../deploy/monitoring/" + name)
		require.NoError(t, err)
		var document yaml.Node
		require.NoError(t, yaml.Unmarshal(content, &document))
		selectors := selectorPattern.FindAllStringSubmatch(strings.Join(listExpressions(&document), " "), -1)
		require.NotEmpty(t, selectors)
		for _, selector := range selectors {
			isExposed := regexp.MustCompile(`(?m)^` + selector[1] + `[ {]`).MatchString(exposition)
			require.True(t, isExposed, "%s names the unknown metric %s", name, selector[1])
			for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[2], "|") {
					series := selector[1] + "{" + matcher[1] + `="` + value + `"}`
					require.True(
						t, strings.Contains(exposition, series), "%s names the unknown series %s", name, series,
					)
				}
			}
		}
	}
}
