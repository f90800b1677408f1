package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

// Problem is one invalid field, named by its YAML path.
type Problem struct{ Field, Message string }

// Problems collects the mistakes in one file, each once.
type Problems []Problem

// Require adds a problem unless condition holds.
func (p *Problems) Require(condition bool, field, format string, arguments ...any) {
	if condition {
		return
	}
	if problem := (Problem{field, fmt.Sprintf(format, arguments...)}); !slices.Contains(*p, problem) {
		*p = append(*p, problem)
	}
}

// RequireSuccess adds a problem unless err is nil.
func (p *Problems) RequireSuccess(field string, err error) { p.Require(err == nil, field, "%v", err) }

// Locate returns an error with the path, line and field of each problem in content, or nil.
func (p Problems) Locate(path string, content []byte) error {
	var errs []error
	for _, problem := range p {
		errs = append(errs, fmt.Errorf("%s:%d: %s: %s", path, findLine(content, problem.Field), problem.Field, problem.Message))
	}
	return errors.Join(errs...)
}

// findLine returns the line of field, or of its nearest ancestor that is present.
func findLine(content []byte, field string) int {
	for query := "$." + field; query != "$"; query = query[:len(query)-len(filepath.Ext(query))] {
		path, err := yaml.PathString(query)
		if err != nil {
			break
		}
		if node, err := path.ReadNode(bytes.NewReader(content)); err == nil && node != nil {
			return node.GetToken().Position.Line
		}
	}
	return 1
}

var kindNames = map[reflect.Kind]string{
	reflect.Bool: "true or false", reflect.Int: "an integer", reflect.String: "a string",
}

// decodeExplanations replaces the YAML library's messages for common mistakes.
var decodeExplanations = map[string]string{
	"found character '\t' that cannot start any token": "the line is indented with a tab, but YAML permits only spaces",
	"non-map value is specified":                       `expected "field: value", with a space after the colon`,
	"string was used where sequence is expected":       "must be a list, such as [a] or [a, b]",
	`unknown field "nodes"`:                            `unknown field "nodes"; this command needs a node's config.yaml, which "tilelog init" writes from the cluster file`,
	`unknown field "advertise"`:                        `unknown field "advertise"; only a node's config.yaml has it, and not the cluster file`,
}

// formatDecodeError gives an error of the YAML library the format of Locate. It has no
// source excerpt, because path may be a key file given by mistake.
func formatDecodeError(path string, content []byte, err error) string {
	located, isLocated := errors.AsType[yaml.Error](err)
	if !isLocated || located.GetToken() == nil {
		return path + ": " + yaml.FormatError(err, false, false)
	}
	message := located.GetMessage()
	if mismatch, isMismatch := errors.AsType[*yaml.TypeError](err); isMismatch {
		message = "must be " + cmp.Or(kindNames[mismatch.DstType.Kind()], "of another type")
	}
	message = cmp.Or(decodeExplanations[message], message)
	finder := fieldFinder{position: *located.GetToken().Position}
	if file, err := parser.ParseBytes(content, 0); err == nil && len(file.Docs) > 0 {
		ast.Walk(&finder, file.Docs[0].Body)
	}
	if field, isField := strings.CutPrefix(finder.path, "$."); isField {
		message = field + ": " + message
	}
	return fmt.Sprintf("%s:%d: %s", path, finder.position.Line, message)
}

// fieldFinder finds the YAML path of the innermost node at a position.
type fieldFinder struct {
	position token.Position
	path     string
}

// Visit implements ast.Visitor.
func (f *fieldFinder) Visit(node ast.Node) ast.Visitor {
	if node != nil && node.GetToken() != nil && *node.GetToken().Position == f.position {
		f.path = node.GetPath()
	}
	return f
}
