package admin_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

func loadSpecification(t testing.TB) *openapi3.T {
	specification, err := openapi3.NewLoader().LoadFromData(api.OpenAPI)
	require.NoError(t, err)
	require.NoError(t, specification.Validate(t.Context()))
	return specification
}

// validatingClient checks each response, and each successful request, against the OpenAPI file.
type validatingClient struct {
	t      *testing.T
	url    string
	router routers.Router
	// untestedOperations holds the IDs of the operations that have not succeeded yet.
	untestedOperations map[string]bool
}

func newValidatingClient(t *testing.T, url string) *validatingClient {
	specification := loadSpecification(t)
	router, err := legacy.NewRouter(specification)
	require.NoError(t, err)
	client := &validatingClient{t, url, router, map[string]bool{}}
	for _, path := range specification.Paths.Map() {
		for _, operation := range path.Operations() {
			client.untestedOperations[operation.OperationID] = true
		}
	}
	return client
}

// callOperation sends "METHOD path" and decodes the response, which must have expectedStatus.
func callOperation[Result any](c *validatingClient, operation, body string, expectedStatus int) (result Result) {
	c.t.Helper()
	method, path, _ := strings.Cut(operation, " ")
	response := sendRequest(c.t, method, c.url+path, apiKey, body)
	require.Equal(c.t, expectedStatus, response.status, "%s: %s", operation, response.body)

	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	route, parameters, err := c.router.FindRoute(request)
	require.NoError(c.t, err, operation)
	input := &openapi3filter.RequestValidationInput{
		Request:    request,
		Route:      route,
		PathParams: parameters,
		Options:    &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if response.status < http.StatusBadRequest {
		require.NoError(c.t, openapi3filter.ValidateRequest(c.t.Context(), input))
		require.NotNil(c.t, route.Operation.Responses.Status(response.status), operation)
		delete(c.untestedOperations, route.Operation.OperationID)
	}
	require.NoError(c.t, openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input,
		Status:                 response.status,
		Header:                 response.header,
		Body:                   io.NopCloser(strings.NewReader(response.body)),
	}))
	if response.body != "" {
		require.NoError(c.t, json.Unmarshal([]byte(response.body), &result))
	}
	return result
}

// listProperties maps each property of schema to whether it is required.
func listProperties(schema *openapi3.Schema) map[string]bool {
	properties := map[string]bool{}
	for name := range schema.Properties {
		properties[name] = slices.Contains(schema.Required, name)
	}
	for _, part := range schema.AllOf {
		maps.Copy(properties, listProperties(part.Value))
	}
	return properties
}

func TestSchemasHaveExactlyTheFieldsOfTheGoTypes(t *testing.T) {
	schemas := loadSpecification(t).Components.Schemas
	for _, value := range []any{
		api.Error{}, api.Token{}, api.CreatedSession{}, api.SessionSummary{}, api.SessionPage{}, api.Session{},
		api.Record{}, api.Peer{}, api.Path{},
		api.Attempt{}, api.Transfer{}, api.Cluster{}, api.SignalingNode{}, api.Shard{}, api.Relay{}, api.History{},
		api.Sample{}, api.Event{}, api.EventData{}, api.Usage{}, api.RelayedBytes{},
		api.Freeze{}, api.FreezeRoute{}, api.FreezeSummary{}, api.FreezeMinute{}, api.FreezeGroup{}, api.ShardBackup{},
		api.FreezeFigures{}, api.FrozenCall{}, api.CallRecord{}, api.CallPage{}, api.Participant{}, api.NewParticipant{}, api.Invitations{}, api.SFU{},
		api.StoredFile{}, catalog.Sender{}, api.FilePage{}, api.FileDeletion{},
		api.RecordingManifest{}, catalog.RecordedParticipant{}, catalog.ChatMessage{}, catalog.RecordedTrack{}, catalog.RecordingMedia{},
		catalog.RecordingInterval{},
	} {
		goType, fields := reflect.TypeOf(value), map[string]bool{}
		for _, field := range reflect.VisibleFields(goType) {
			if name, _, isOptional := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous {
				fields[name] = !isOptional
			}
		}
		require.Equal(t, fields, listProperties(schemas[goType.Name()].Value), goType.Name())
	}
}

func TestSchemasListEveryValueOfTheWireEnums(t *testing.T) {
	schemas := loadSpecification(t).Components.Schemas
	for schema, values := range map[string]map[string]int32{
		"Role": wire.Role_value, "Status": wire.Status_value, "Step": wire.Step_value, "Outcome": wire.Outcome_value,
		"PathKind": wire.PathKind_value, "Reason": wire.Reason_value, "Evidence": wire.Evidence_value,
	} {
		var expected []any
		for name := range values {
			if !strings.HasPrefix(name, "NO_") {
				expected = append(expected, strings.ToLower(name))
			}
		}
		require.ElementsMatch(t, expected, schemas[schema].Value.Enum, "schema %s in api/openapi.yaml", schema)
	}
}
