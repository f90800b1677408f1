package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestOutsideEvidenceRoundTrip(t *testing.T) {
	for text, expected := range map[string]OutsideEvidence{
		"version: 1":             {},
		"outside_evidence: none": {IsNone: true},
		"outside_evidence: {witnesses: [{url: u, verifier_key: k}]}": {Witnesses: []Witness{{URL: "u", VerifierKey: "k"}}},
		"outside_evidence: {witnesses: [{url: u}], mirror: none}":    {Witnesses: []Witness{{URL: "u"}}, Mirror: Mirror{scalar: noEvidence}},
		"outside_evidence:\n  mirror:\n    bucket: b":                {Mirror: Mirror{Bucket: "b"}},
	} {
		for content, pass := []byte(text), 0; pass < 2; pass++ {
			var node Node
			err := yaml.UnmarshalWithOptions(content, &node, yaml.Strict())
			if err != nil || !reflect.DeepEqual(node.OutsideEvidence, expected) {
				t.Fatalf("%s\ngives %+v, %v; expected %+v", content, node.OutsideEvidence, err, expected)
			}
			if content, err = yaml.Marshal(&node); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestOutsideEvidenceMistakes(t *testing.T) {
	for text, expected := range map[string]string{
		"nome":           `must be "none"`,
		"{mirror: nome}": `mirror: must be "none"`,
		"{mirror: {endpoint: 'https://s3.example', mode: sync}}": `mirror.mode: is "sync"`,
		"{mirrors: {}}":                                     "unknown field",
		"{witnesses: [{url: witness.example}]}":             "witnesses[0].url",
		"{mirror: {endpoint: 'https://s3.example/bucket'}}": "mirror.endpoint",
	} {
		var node Node
		var found Problems
		if err := yaml.UnmarshalWithOptions([]byte("outside_evidence: "+text), &node, yaml.Strict()); err != nil {
			found = Problems{{Field: err.Error()}}
		}
		node.OutsideEvidence.validate(&found)
		if len(found) == 0 || !strings.Contains(found[0].Field+": "+found[0].Message, expected) {
			t.Errorf("%s gives %v, expected %q", text, found, expected)
		}
	}
}

func TestNodesThatProposeSettingsKnowTheMirrorMode(t *testing.T) {
	for text, expected := range map[string]bool{
		"none": false, "{mirror: {bucket: b}}": true, "{mirror: {bucket: b, mode: synchronous}}": true, "{mirror: {bucket: b, mode: asynchronous}}": false,
	} {
		for _, role := range []topology.Role{topology.RoleStorage, topology.RoleSequencer} {
			node := Node{Roles: []topology.Role{role}}
			require.NoError(t, yaml.UnmarshalWithOptions([]byte("outside_evidence: "+text), &node, yaml.Strict()))
			require.Equal(t, expected, node.SelectShared().OutsideEvidence.WaitsForMirror(), "%s on a %s node", text, role)
		}
	}
}
