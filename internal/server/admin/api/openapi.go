package api

import _ "embed" // For OpenAPI.

// OpenAPI is the description of the API, in YAML.
//
//go:embed openapi.yaml
var OpenAPI []byte
