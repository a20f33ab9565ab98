package daemon

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/server/tenant"
)

func loadTenants(t *testing.T, arguments ...string) (map[tenant.Name]admin.Tenant, error) {
	var set settings.Set
	var tenants tenantSettings
	var flags pflag.FlagSet
	tenants.defineSettings(&set)
	set.AddFlags(&flags)
	require.NoError(t, flags.Parse(arguments))
	if err := set.Load(&flags); err != nil {
		return nil, err
	}
	return tenants.readTenants()
}

func TestTenantSettingsAreMergedByName(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), strings.Repeat("k", 32)
	writeFile(t, path, key+"\r\n")
	tenants, err := loadTenants(t, "--tenant-key", "Acme="+path, "--tenant-read-only-key", "globex="+path, "--tenant-call-limit", "acme = 20")
	require.NoError(t, err)
	require.Equal(t, map[tenant.Name]admin.Tenant{"acme": {APIKeys: []string{key}, CallLimit: 20}, "globex": {ReadOnlyKeys: []string{key}}}, tenants)

	for argument, expected := range map[string]string{
		"--tenant-key=" + path:              "expected a tenant, '=' and a value",
		"--tenant-key==" + path:             `the tenant is ""`,
		"--tenant-call-limit=acme=0":        "expected an integer from 1 to 10000",
		"--tenant-call-limit=acme=1,acme=2": "listed twice",
	} {
		_, err := loadTenants(t, argument)
		require.ErrorContains(t, err, expected)
	}
}
