package config

import (
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// Encode returns value as a YAML document.
func Encode(value any) ([]byte, error) {
	document, err := yaml.ValueToNode(value)
	if err != nil {
		return nil, err
	}
	// The library does not quote a string that starts with the indicator of a mapping key.
	for _, node := range ast.Filter(ast.StringType, document) {
		if text := node.(*ast.StringNode); strings.HasPrefix(text.Value, "?") {
			text.Value = strconv.Quote(text.Value)
		}
	}
	return []byte(document.String() + "\n"), nil
}
