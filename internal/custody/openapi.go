package custody

import (
	_ "embed" // For openAPIDocument.
	"net/http"

	"go.yaml.in/yaml/v3"
)

//go:embed openapi.yaml
var openAPIDocument []byte

func getOpenAPIDocument(*http.Request) (int, any, error) {
	var document map[string]any
	err := yaml.Unmarshal(openAPIDocument, &document)
	return http.StatusOK, document, err
}
