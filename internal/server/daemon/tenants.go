package daemon

import (
	"errors"
	"fmt"
	"strings"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/settings"
	"github.com/galewright/galewright/internal/server/tenant"
)

// maxTenantCallLimit bounds the IDs that the shards list for each new call.
const maxTenantCallLimit = 10_000

// tenantValue is one element of a setting of the form TENANT=VALUE.
type tenantValue[Value any] struct {
	owner tenant.Name
	value Value
}

// tenantSettings are the settings of a signaling node that name tenants.
type tenantSettings struct {
	keyPaths, readOnlyKeyPaths []tenantValue[string]
	callLimits                 []tenantValue[int]
}

func (t *tenantSettings) defineSettings(set *settings.Set) {
	settings.AddList(set, &t.keyPaths, "tenant-key", "", newTenantValueParser(set.ParsePath),
		"`TENANT=FILE` of each API key for the sessions, calls and files of one tenant").MarkReloadable()
	settings.AddList(set, &t.readOnlyKeyPaths, "tenant-read-only-key", "", newTenantValueParser(set.ParsePath),
		"`TENANT=FILE` of each such key for GET requests and the console").MarkReloadable()
	settings.AddList(set, &t.callLimits, "tenant-call-limit", "", newTenantValueParser(settings.NewIntegerParser(maxTenantCallLimit)),
		"`TENANT=COUNT` of concurrent calls, from which a tenant's new calls are refused (default: no limit)").MarkReloadable()
}

func newTenantValueParser[Value any](parseValue func(string) (Value, error)) func(string) (tenantValue[Value], error) {
	return func(text string) (parsed tenantValue[Value], err error) {
		name, value, _ := strings.Cut(text, "=")
		if value = strings.TrimSpace(value); value == "" {
			return parsed, errors.New("expected a tenant, '=' and a value")
		}
		if parsed.owner, err = tenant.ParseName(name); err == nil {
			parsed.value, err = parseValue(value)
		}
		return parsed, err
	}
}

// readTenants reads the key files.
func (t *tenantSettings) readTenants() (tenants map[tenant.Name]admin.Tenant, err error) {
	tenants = map[tenant.Name]admin.Tenant{}
	for _, path := range t.keyPaths {
		entry := tenants[path.owner]
		err = errors.Join(err, readSecrets("tenant-key", []string{path.value}, &entry.APIKeys))
		tenants[path.owner] = entry
	}
	for _, path := range t.readOnlyKeyPaths {
		entry := tenants[path.owner]
		err = errors.Join(err, readSecrets("tenant-read-only-key", []string{path.value}, &entry.ReadOnlyKeys))
		tenants[path.owner] = entry
	}
	for _, limit := range t.callLimits {
		entry := tenants[limit.owner]
		if entry.CallLimit != 0 {
			return nil, fmt.Errorf("tenant-call-limit: the tenant %q is listed twice", limit.owner)
		}
		entry.CallLimit = limit.value
		tenants[limit.owner] = entry
	}
	return tenants, err
}
