package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/wire"
)

func TestOperationsAndProfilesRequireAKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, admin.Config{})
	for path, item := range loadSpecification(t).Paths.Map() {
		url := f.adminURLs[1] + strings.ReplaceAll(path, "{id}", "1")
		for method := range item.Operations() {
			for _, key := range []string{"", apiKey[1:], apiKey + "0"} {
				require.Equal(t, 401, sendRequest(t, method, url, key, "").status, "%s %s", method, path)
			}
			require.Equal(
				t, method != "GET", sendRequest(t, method, url, readOnlyKey, "").status == 403, "%s %s", method, path,
			)
		}
	}
	for _, url := range []string{f.adminURLs[1], f.startRelay("relay-1")} {
		for key, expectedStatus := range map[string]int{"": 401, readOnlyKey: 403, apiKey: 200} {
			require.Equal(t, expectedStatus, sendRequest(t, "GET", url+"/debug/pprof/heap", key, "").status)
		}
	}
	clientRoot := "http" + strings.TrimSuffix(strings.TrimPrefix(f.GetURL(1), "ws"), wire.SocketPath)
	require.Equal(t, 404, sendRequest(t, "GET", clientRoot+"/debug/pprof/heap", apiKey, "").status)
	for _, path := range []string{"/", "/assets/main.js", "/openapi.yaml", "/livez", "/metrics"} {
		require.Equal(t, 200, sendRequest(t, "GET", f.adminURLs[1]+path, "", "").status, path)
	}
}

func TestReplaceSecretsIsAtomic(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, admin.Config{})
	newKey := "new-" + apiKey
	listStatuses := func() []int {
		url := f.adminURLs[1] + "/v1/cluster"
		return []int{sendRequest(t, "GET", url, apiKey, "").status, sendRequest(t, "GET", url, newKey, "").status}
	}
	require.ErrorIs(
		t, f.servers[1].ReplaceSecrets(admin.Secrets{APIKeys: []string{newKey, ""}}), admin.ErrInvalidConfig,
	)
	require.Equal(t, []int{200, 401}, listStatuses())
	require.NoError(t, f.servers[1].ReplaceSecrets(admin.Secrets{APIKeys: []string{newKey}}))
	require.Equal(t, []int{401, 200}, listStatuses())
}

func TestInvalidConfigurationNamesItsCause(t *testing.T) {
	for expected, config := range map[string]admin.Config{
		"the minimum is 32": {Secrets: admin.Secrets{APIKeys: []string{"short"}}},
		"also listed": {
			Secrets: admin.Secrets{APIKeys: []string{apiKey}, ReadOnlyKeys: []string{apiKey}},
		},
		"at least 24 bytes":         {Secrets: admin.Secrets{WebhookSecrets: []string{"whsec_c2hvcnQ="}}},
		"requires a webhook secret": {WebhookURL: startReceiver(t).url},
		"must start with http": {
			WebhookURL: "/events", Secrets: admin.Secrets{WebhookSecrets: []string{webhook.GenerateSecret()}},
		},
	} {
		config.Listener = testsupport.Listen(t)
		_, err := admin.NewServer(config)
		require.ErrorIs(t, err, admin.ErrInvalidConfig)
		require.ErrorContains(t, err, expected)
	}
}
