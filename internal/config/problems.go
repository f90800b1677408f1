package config

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/goccy/go-yaml"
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
